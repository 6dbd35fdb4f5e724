package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/lumen-archive/lumen"
)

const interruptedExitCode = 130

var (
	errUsage           = errors.New("usage")
	errInterrupted     = errors.New("interrupted")
	errUnderReplicated = errors.New("under-replicated")
	// errOutage means that files are unreadable until their holders return.
	errOutage = fmt.Errorf("%w", errUnderReplicated)
)

func newUsageError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", errUsage, fmt.Errorf(format, arguments...))
}

// errorClasses maps errors to their JSON code and exit code. The first match applies.
var errorClasses = []struct {
	err      error
	code     string
	exitCode int
}{
	{errInterrupted, "interrupted", interruptedExitCode},
	{errUsage, "usage", 2},
	{lumen.ErrInvalidName, "usage", 2},
	{lumen.ErrInvalidPattern, "usage", 2},
	{lumen.ErrLost, "lost", 7},
	{lumen.ErrInvalidMetadata, "usage", 2},
	{lumen.ErrInvalidCursor, "usage", 2},
	{lumen.ErrBlocked, "blocked", 6},
	{lumen.ErrRefused, "refused", 5},
	{lumen.ErrTimeout, "timeout", 4},
	{lumen.ErrNotFound, "not_found", 3},
	{lumen.ErrPathNotFound, "not_found", 3},
	{lumen.ErrInvalidManifest, "invalid_manifest", 1},
	{lumen.ErrInvalidReceipts, "invalid_receipts", 1},
	{lumen.ErrPrivateKey, "private_key", 1},
	{lumen.ErrLikelySecret, "likely_secret", 1},
	{lumen.ErrExternalLink, "external_link", 1},
	{lumen.ErrUnsupportedEntry, "unsupported_entry", 1},
	{lumen.ErrConflict, "conflict", 1},
	{lumen.ErrNoNode, "no_node", 1},
	{errUnderReplicated, "under_replicated", 1},
}

type errorReport struct {
	Code     string `json:"code"`
	Message  string `json:"message"`
	ExitCode int    `json:"exit_code"`
	// Cause classifies a refusal.
	Cause       string `json:"cause,omitempty"`
	IsRetryable bool   `json:"retryable"`
}

func classifyError(err error) errorReport {
	report := errorReport{Code: "failure", Message: err.Error(), ExitCode: 1, IsRetryable: lumen.IsRetryable(err) || errors.Is(err, errOutage)}
	if refused, isRefused := errors.AsType[*lumen.RefusedError](err); isRefused {
		report.Cause = cmp.Or(string(refused.Cause), "unavailable")
	}
	for _, class := range errorClasses {
		if errors.Is(err, class.err) {
			report.Code = class.code
			report.ExitCode = class.exitCode
			break
		}
	}
	return report
}
