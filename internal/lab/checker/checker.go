// Package checker tests a history against the promises of the system. It shares no logic with the
// code under test.
package checker

import (
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// requiredSignerCount is the number of receipts behind an acknowledgement.
const requiredSignerCount = 5

// Kinds of violation.
const (
	WrongData           = "wrong_data"
	FalseNotFound       = "false_not_found"
	UnderReceipted      = "under_receipted"
	LostAfterAck        = "lost_after_ack"
	UnadvertisedMessage = string(history.UnadvertisedMessage)
	UnansweredRequest   = string(history.UnansweredRequest)
)

// Kinds lists every kind of violation.
var Kinds = []string{WrongData, FalseNotFound, UnderReceipted, LostAfterAck, UnadvertisedMessage, UnansweredRequest}

// Violation is Count breaches of one promise.
type Violation struct {
	Kind   string        `json:"kind"`
	Time   trace.Seconds `json:"time"`
	Count  int           `json:"count"`
	Detail string        `json:"detail"`
}

// Checker holds what a history says about uploads and faults.
type Checker struct {
	history *history.History
	faults  faultIndex
	// uploads holds the first acknowledged upload of each file.
	uploads map[int]*history.Operation
}

// New indexes h.
func New(h *history.History) *Checker {
	c := &Checker{history: h, faults: newFaultIndex(h), uploads: map[int]*history.Operation{}}
	parts := map[int][]*history.Operation{}
	for _, upload := range h.Operations {
		if upload.Kind != trace.Upload || upload.Outcome != history.Success {
			continue
		}
		if upload.PartCount > 0 {
			if parts[upload.File] = append(parts[upload.File], upload); len(parts[upload.File]) < upload.PartCount {
				continue
			}
			upload = joinParts(parts[upload.File])
		}
		if first := c.uploads[upload.File]; first == nil || upload.GetEnd() < first.GetEnd() {
			c.uploads[upload.File] = upload
		}
	}
	return c
}

// joinParts returns the upload of a whole preloaded file. Its parts have the same start.
func joinParts(parts []*history.Operation) *history.Operation {
	whole := *parts[0]
	whole.SavedChunks = nil
	for _, part := range parts {
		whole.Elapsed = max(whole.Elapsed, part.Elapsed)
		whole.SavedChunks = append(whole.SavedChunks, part.SavedChunks...)
	}
	return &whole
}

// FindViolations returns every breach of a promise.
func (c *Checker) FindViolations() []Violation {
	var violations []Violation
	for _, operation := range c.history.Operations {
		add := func(kind string, count int, detail string) {
			if count > 0 {
				violations = append(violations, Violation{Kind: kind, Time: operation.Start, Count: count, Detail: fmt.Sprintf(
					"%s %d of file %d by node %d (version %d, NAT %q): %s", operation.Kind, operation.ID, operation.File,
					operation.Client.Node, operation.Client.Version, operation.Client.NAT, detail)})
			}
		}
		if operation.Kind == trace.Upload {
			checkUpload(operation, add)
		} else {
			c.checkFetch(operation, add)
		}
	}
	for _, incident := range c.history.Incidents {
		if slices.Contains(Kinds, string(incident.Kind)) {
			violations = append(violations, Violation{
				Kind: string(incident.Kind), Time: incident.Time, Count: incident.Count,
				Detail: fmt.Sprintf("node %d: %s", incident.Node, incident.Detail),
			})
		}
	}
	return violations
}

type addViolation func(kind string, count int, detail string)

func checkUpload(upload *history.Operation, add addViolation) {
	for _, chunk := range upload.SavedChunks {
		if len(chunk.Signers) < requiredSignerCount {
			add(UnderReceipted, 1, fmt.Sprintf("a chunk has valid receipts only from nodes %v", chunk.Signers))
		}
	}
	if upload.Outcome == history.Success && len(upload.SavedChunks) == 0 {
		add(UnderReceipted, 1, "success without any acknowledged chunk")
	}
}

func (c *Checker) checkFetch(fetch *history.Operation, add addViolation) {
	outcomes := map[history.Outcome]int{fetch.Outcome: 1}
	if fetch.Stream != nil {
		outcomes = fetch.Stream.Outcomes
	}
	add(WrongData, outcomes[history.WrongData], fetch.Error)

	upload := c.findUpload(fetch)
	if upload == nil {
		return
	}
	if c.hasSignerOfEveryChunk(upload, fetch, func(int) bool { return true }) {
		add(FalseNotFound, outcomes[history.NotFound], fetch.Error)
	}
	// A stream overloads the signers of its own chunk, so it may time out.
	hasFailed := slices.Contains([]history.Outcome{history.NotFound, history.Timeout, history.Refused, history.Failure}, fetch.Outcome)
	mayTimeOut := fetch.Kind == trace.Stream || fetch.Kind.IsArchiveOperation()
	if hasFailed && !mayTimeOut && c.IsPromised(fetch) {
		add(LostAfterAck, 1, fmt.Sprintf("%s after %.1f s; the first chunk's signers are %v: %s",
			fetch.Outcome, fetch.Elapsed, upload.SavedChunks[0].Signers, fetch.Error))
	}
}

// findUpload returns the upload of fetch's file, if it was acknowledged before fetch started.
func (c *Checker) findUpload(fetch *history.Operation) *history.Operation {
	upload := c.uploads[fetch.File]
	if upload == nil || upload.GetEnd() > fetch.Start || len(upload.SavedChunks) == 0 {
		return nil
	}
	return upload
}

// IsSaved reports whether fetch's file was acknowledged before fetch started.
func (c *Checker) IsSaved(fetch *history.Operation) bool { return c.findUpload(fetch) != nil }

// IsAvailable reports whether, throughout fetch, every chunk had a signer that kept its disk and
// was reachable from the reader.
func (c *Checker) IsAvailable(fetch *history.Operation) bool {
	upload := c.findUpload(fetch)
	return upload != nil && c.hasSignerOfEveryChunk(upload, fetch, func(signer int) bool { return c.isConnected(signer, fetch) })
}

// IsPromised reports whether fetch had to succeed: it is available from signers that were not
// overloaded, to a reader whose own link had no fault. A reader with no state reaches nobody
// without a bootstrap peer.
func (c *Checker) IsPromised(fetch *history.Operation) bool {
	upload, during := c.findUpload(fetch), getInterval(fetch)
	canJoin := !fetch.Client.IsNew || slices.ContainsFunc(c.history.Runs[0].Bootstrap, func(peer int) bool {
		return c.faults.isRecorded[peer] && c.isConnected(peer, fetch)
	})
	return upload != nil && canJoin && !c.faults.isOverloaded(fetch.Client.Node, during) &&
		c.hasSignerOfEveryChunk(upload, fetch, func(signer int) bool {
			return c.isConnected(signer, fetch) && !c.faults.isOverloaded(signer, during)
		})
}

func (c *Checker) isConnected(signer int, fetch *history.Operation) bool {
	reader, during := fetch.Client.Node, getInterval(fetch)
	return !c.faults.isDisconnected(signer, reader, during) && !c.faults.isDisconnected(reader, signer, during)
}

// hasSignerOfEveryChunk considers the signers that cannot have lost the chunk by the end of fetch.
func (c *Checker) hasSignerOfEveryChunk(upload, fetch *history.Operation, isEligible func(signer int) bool) bool {
	for _, chunk := range upload.SavedChunks {
		stored := interval{upload.Start, upload.Start + chunk.Time}
		if !slices.ContainsFunc(chunk.Signers, func(signer int) bool {
			return !c.faults.mayHaveLost(signer, stored, fetch.GetEnd()) && isEligible(signer)
		}) {
			return false
		}
	}
	return true
}

func getInterval(operation *history.Operation) interval {
	return interval{operation.Start, operation.GetEnd()}
}
