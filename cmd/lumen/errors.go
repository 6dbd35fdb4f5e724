package main

import (
	"errors"
	"fmt"

	"github.com/lumen-archive/lumen"
)

var (
	errUsage           = errors.New("usage")
	errInterrupted     = errors.New("interrupted")
	errUnderReplicated = errors.New("under-replicated")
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
	{errInterrupted, "interrupted", 130},
	{errUsage, "usage", 2},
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
	{lumen.ErrNoNode, "no_node", 1},
	{errUnderReplicated, "under_replicated", 1},
}

type errorReport struct {
	Code     string `json:"code"`
	Message  string `json:"message"`
	ExitCode int    `json:"exit_code"`
}

func classifyError(err error) errorReport {
	for _, class := range errorClasses {
		if errors.Is(err, class.err) {
			return errorReport{Code: class.code, Message: err.Error(), ExitCode: class.exitCode}
		}
	}
	return errorReport{Code: "failure", Message: err.Error(), ExitCode: 1}
}
