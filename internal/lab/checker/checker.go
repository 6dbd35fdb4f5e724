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
	SendRatio           = "send_ratio"
	UnadvertisedMessage = string(history.UnadvertisedMessage)
	UnansweredRequest   = string(history.UnansweredRequest)
)

// Kinds lists every kind of violation.
var Kinds = []string{WrongData, FalseNotFound, UnderReceipted, LostAfterAck, UnadvertisedMessage, UnansweredRequest, SendRatio}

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
	// publications holds the acknowledged publication of each name, by file.
	publications map[int]*history.Operation
}

// New indexes h.
func New(h *history.History) *Checker {
	c := &Checker{history: h, faults: newFaultIndex(h), uploads: map[int]*history.Operation{}, publications: map[int]*history.Operation{}}
	parts := map[int][]*history.Operation{}
	for _, upload := range h.Operations {
		if upload.Kind == trace.Publish && upload.Outcome == history.Success {
			c.publications[upload.File] = upload
		}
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
	return append(violations, checkSendRatio(c.history)...)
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

	if fetch.Kind == trace.Survey {
		if countFailures(outcomes) > 0 && c.canReachNetwork(fetch) {
			add(UnansweredRequest, 1, fmt.Sprintf("%s after %.1f s: %s", fetch.Outcome, fetch.Elapsed, fetch.Error))
		}
		return
	}
	upload := c.findUpload(fetch)
	if upload == nil {
		return
	}
	add(FalseNotFound, outcomes[history.NotFound], fetch.Error)

	failureCount := countFailures(outcomes)
	if failureCount == 0 {
		return
	}
	excusedCount := c.countExcusedFailures(fetch)
	add(LostAfterAck, failureCount-excusedCount, fmt.Sprintf("%s after %.1f s; the first chunk's signers are %v: %s",
		fetch.Outcome, fetch.Elapsed, upload.SavedChunks[0].Signers, fetch.Error))
	if fetch.Stream != nil {
		add(UnansweredRequest, fetch.Stream.UnansweredCount-excusedCount, "a timeout without data or a rejection")
	}
}

// countFailures counts the outcomes in which the product reported an error.
func countFailures(outcomes map[history.Outcome]int) int {
	return outcomes[history.NotFound] + outcomes[history.Timeout] + outcomes[history.Refused] + outcomes[history.Failure]
}

// countExcusedFailures returns how many of the failed requests of operation did not have to succeed.
func (c *Checker) countExcusedFailures(operation *history.Operation) (count int) {
	if operation.Stream == nil {
		if c.IsPromised(operation) {
			return 0
		}
		return 1
	}
	for index, latency := range operation.Stream.LatencyMilliseconds {
		if latency >= 0 {
			continue
		}
		// The end of a failed request is not recorded, so it is taken to last until its timeout.
		request, offset := *operation, trace.Seconds(operation.Stream.StartMilliseconds[index])/1000
		request.Start += offset
		request.Elapsed = min(operation.Elapsed-offset, trace.ComputeTimeout(operation.Ideal))
		if !c.IsPromised(&request) {
			count++
		}
	}
	return count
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

// IsAvailable reports whether, at every moment of fetch, every chunk had a signer that kept its disk and
// was reachable from the reader. An overloaded signer counts as reachable.
func (c *Checker) IsAvailable(fetch *history.Operation) bool {
	upload := c.findUpload(fetch)
	return upload != nil && !slices.ContainsFunc(upload.SavedChunks, func(chunk history.SavedChunk) bool {
		intactSigners := c.listIntact(chunk.Signers, interval{upload.Start, upload.Start + chunk.Time}, fetch)
		return !c.faults.hasReachableNode(intactSigners, fetch)
	})
}

// IsPromised reports whether fetch had to succeed. A publication is a write, which may be refused.
func (c *Checker) IsPromised(fetch *history.Operation) bool {
	switch fetch.Kind {
	case trace.Publish:
		return false
	case trace.Resolve:
		return c.canReachNetwork(fetch) && c.isNameAvailable(fetch)
	default:
		return c.canReachNetwork(fetch) && c.IsAvailable(fetch)
	}
}

// canReachNetwork reports whether the client could reach a storage node at every moment of operation. For
// a client with no state, that has to be a bootstrap peer.
func (c *Checker) canReachNetwork(operation *history.Operation) bool {
	peers := c.faults.storageNodes
	if operation.Client.IsNew {
		peers = slices.DeleteFunc(slices.Clone(c.history.Runs[0].Bootstrap), func(peer int) bool { return !c.faults.isRecorded[peer] })
	}
	return c.faults.hasReachableNode(peers, operation)
}

// isNameAvailable reports whether too few nodes failed after the publication to include all 5 signers of its
// entry. Those are not recorded, so the limit is 4 nodes, or a tenth of a larger network, which includes
// them with a probability below 1e-5.
func (c *Checker) isNameAvailable(resolution *history.Operation) bool {
	publication := c.publications[resolution.File]
	if publication == nil || publication.GetEnd() > resolution.Start || len(c.history.Runs) < c.history.Runs[0].MachineCount {
		return false
	}
	stored := getInterval(publication)
	candidates := slices.DeleteFunc(slices.Clone(c.faults.storageNodes), func(node int) bool {
		return slices.ContainsFunc(c.faults.listDisconnections(node, publication.Client.Node), stored.isWithin)
	})
	intactNodes := c.listIntact(candidates, stored, resolution)
	failedCount := len(candidates) - len(intactNodes) + c.faults.countMostUnreachable(intactNodes, resolution)
	return failedCount < max(requiredSignerCount, len(candidates)/10)
}

// listIntact returns the nodes that cannot have lost, by the end of fetch, a chunk that they got during stored.
func (c *Checker) listIntact(nodes []int, stored interval, fetch *history.Operation) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return c.faults.mayHaveLost(node, stored, fetch.GetEnd()) })
}

func getInterval(operation *history.Operation) interval {
	return interval{operation.Start, operation.GetEnd()}
}
