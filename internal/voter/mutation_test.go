package voter

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var mutationSeedCount = flag.Int("mutation-seeds", 0, "number of seeds within which TestMutations expects each failure; 0 skips it")

const (
	falseNotFound = "false not-found"
	falseDenial   = "false denial"
	falseAnswer   = "false (not-found|denial)"
	deadlock      = "deadlock"
	writeRefused  = "write refused"
)

// mutation removes one rule of the protocol from its source.
type mutation struct{ name, fileName, original, replacement, expectedFailure string }

var mutations = []mutation{
	{"merge_adjacent", "list.go", "newer.Generation-older.Generation >= 2", "newer.Generation-older.Generation >= 1", falseNotFound},
	{"discard_old", "list.go", "newer.Generation-older.Generation >= 2", "false", falseNotFound},
	{"keep_removed", "list.go", "return s.State == seatObsolete })", "return s.State >= seatObsolete })", falseNotFound},
	{"same_list", "exchange.go", "case hasSameList || e.acceptsAnyList:", "case true:", falseNotFound},
	{"restart_round", "round.go", "return !r.acceptsAnyList && r.replica.list != r.list", "return r.replica.sendsLists && !r.acceptsAnyList && r.replica.list != r.list", falseNotFound},
	{"ignore_closed", "shard.go", "own.Nonce == s.openNonce && own.isActive()", "own.Nonce == s.openNonce && (own.isActive() || own.isListed() && !s.isActive())", falseNotFound},
	{"confirm", "round.go", ":= r.runRound(t, read)", ":= hasReadQuorum == nil || r.runRound(t, read)", falseNotFound},
	{"unanimous_write", "quorum.go", "r.hasOpenQuorum() || r.isUnanimous()", "r.hasOpenQuorum()", deadlock},
	{"unanimous_closed", "quorum.go", "len(r.answers) == len(r.targets)", "(len(r.answers) == len(r.targets) || len(r.answers) >= r.replica.quorumSize && r.countUnresponsive(seatActive) == 0)", falseNotFound},
	{"count_closed", "quorum.go", "(isMerged) > max(0, len(r.targets)-", "(isMerged) > max(0, len(r.list.listNodes(func(s seat) bool { return s.State < seatLeft }))-", falseNotFound},
	{"abstain", "shard.go", "answer.IsMerged = s.isMerged", "answer.IsMerged = true", falseNotFound},
	{"merged_only", "quorum.go", "return r.intersectsWrites() || r.hasIntactQuorum()", "return len(r.answers) > max(0, len(r.targets)-r.replica.quorumSize)", falseNotFound},
	{"unanimous_merge", "quorum.go", "|| r.isUnanimous() &&", "|| false &&", deadlock},
	{"durable_write", "round.go", "first.request.IsDurable = true", "", falseNotFound},
	{"join_write", "maintenance.go", "index >= 0 && s.writeList(t)", "index >= 0", falseNotFound},
	{"stop_accepting", "shard.go", "s.hasJoined() && !s.isLeaving", "s.hasJoined()", falseNotFound},
	{"handoff", "maintenance.go", "transfer: transferBoth, hasQuorum: (*round).hasHandoffQuorum", "hasQuorum: (*round).hasHandoffQuorum", falseNotFound},
	{"expiry_guard", "maintenance.go", " && probe.hasExpiryQuorum():", ":", writeRefused},
	{"compact_active", "quorum.go", "r.hasExpiryQuorum() && r.countUnresponsive(seatActive) == 0", "r.hasExpiryQuorum()", falseNotFound},
	{"compact_open", "quorum.go", "return r.hasExpiryQuorum() &&", "return len(r.list.listNodes(seat.isActive)) >= r.replica.quorumSize && r.countUnresponsive(seatExpired) < r.replica.quorumSize &&", falseNotFound},
	{"expired_limit", "quorum.go", "return r.hasExpiryQuorum() &&", "return r.countAnswers(isOpen) >= r.replica.quorumSize &&", falseNotFound},
	{"compact_copy", "maintenance.go", "transfer: transferBoth, hasQuorum: (*round).hasCompactionQuorum", "hasQuorum: (*round).hasCompactionQuorum", falseNotFound},
	{"durable_founder", "member.go", "m.origin.IsFounder || flags.IsFounder", "flags.IsFounder", deadlock},
	{"founding_once", "founding.go", "!m.founding.permit.Spend()", "false", falseNotFound},
	{"bootstrap_majority", "founding.go", " || !survey.hasBootstrapMajority()", "", falseNotFound},
	{"repair_confirmed", "reset.go", "r.dependsOnInventories() && !r.assumesStopped", "false", falseNotFound},
	{"repair_outdated", "reset.go", "outdatedCount > 0 &&", "false &&", falseNotFound},
	{"repair_fence", "reset.go", "return unfencedCount >= min(r.getDenialCount(), majorityCount) ||", "return majorityCount < 0 ||", falseDenial},
	{"repair_doubt", "reset.go", "(r.hasAllMarks() || r.probe.selectVoters(seatExpired).isUnanimous())", "true", falseNotFound},
	{"repair_left", "reset.go", "remaining.isUnanimous() && ", "", falseNotFound},
	{"repair_unconfirmed", "reset.go", "return !r.isHealthy && !r.assumesStopped && !r.canRecoverMarks()", "return false", falseDenial},
	{"repair_reservation", "shard.go", "s.receiveReservation(request.Reservation)", "", falseDenial},
	{"repair_repeated", "reset.go", "r.probe.list.isCompletable() && ", "", falseNotFound},
	{"derived_old_disks", "derived_mark.go", "votes.restartedCount-(r.replica.quorumSize-1)", "votes.restartedCount", falseDenial},
	{"intact_unchanged", "checkpoint.go", "isJournalUnchanged && last.IsMerged && s.list.digest == lastList.digest && s.marks.digest == last.MarkDigest", "last.IsMerged", falseAnswer},
	{"intact_merged", "checkpoint.go", " && last.IsMerged", "", falseAnswer},
	{"repair_backfill", "reset.go", "return r.runRound(t, &round{transfer: transferBoth}) &&", "return true ||", falseNotFound},
	{"repair_founding", "reset.go", "!r.probe.hasBootstrapMajority()", "!r.census.hasBootstrapMajority()", falseNotFound},
	{"majority_count", "majority.go", "votes.yesCount > votes.noCount &&", "", missingEntry},
	{"majority_unmerged", "majority.go", "answer == nil || !isDerivedMerged(answer)", "answer == nil", missingEntry},
	{"majority_retiring", "majority.go", "s.getStanding() != standingRetired", "s.getStanding() == standingVoting", missingEntry},
	{"majority_copy", "majority.go", "transfer: transferBoth, hasQuorum", "hasQuorum", missingEntry},
	{"majority_term", "shard.go", "s.hasNewTerm(previous, s.list)", "false", missingEntry},
	{"majority_merge", "derived_mark.go", "votes.yesCount+intactCount >= votes.noCount-intactCount &&", "", missingEntry},
	{"recruit_retired", "recruit.go", "len(recruits) > max(s.getMergeCapacity(), s.majorityMargin)", "false", deadlock},
	{"certified_only", "trust.go", "case r.requiresCertificates():", "case false:", forgedChange},
	{"certificate_signatures", "certificate.go", " && r.verifyEndorsement(endorsement, value)", " && value != nil", forgedChange},
	{"certificate_subnet", "certificate.go", "count == signerCount &&", "count < 0 &&", forgedChange},
	{"endorse_justified", "endorsement.go", " || !s.isJustified(author, proposal)", "", forgedChange},
	{"endorse_budget", "endorsement.go", "b.paidUntil >= now+changeBurst*changeInterval", "false", writeRefused},
	{"first_list", "trust.go", "return r.now-r.firstReportTime >= firstListTimeout ||", "return true ||", writeRefused},
	{"unconfirmed_voter", "round.go", "len(r.unconfirmed) > 0 &&", "false &&", writeRefused},
	{"occasional_leader", "maintenance.go", "s.random.IntN(2*len(s.list.Seats)) == 0", "false", deadlock},
	{"repair_bootstrap", "reset.go", "old == noList && !r.probe.hasBootstrapMajority()", "false", falseNotFound},
}

// scriptedMutations need sequences of faults that random runs seldom produce.
var scriptedMutations = []string{
	"majority_copy", "majority_merge", "recruit_retired", "certified_only", "certificate_signatures", "certificate_subnet", "endorse_justified", "endorse_budget", "first_list", "unconfirmed_voter", "occasional_leader",
	"keep_removed", "expiry_guard", "compact_open", "founding_once", "bootstrap_majority", "repair_confirmed", "repair_outdated", "repair_fence", "repair_doubt", "repair_left", "repair_unconfirmed", "repair_reservation", "repair_repeated", "repair_founding", "repair_bootstrap",
}

// unconfirmedRepairMutations need derived marks, or repairs in partitions.
var unconfirmedRepairMutations = []string{"derived_old_disks"}

// statementMutations fail in TestScriptedStatementFaults if isScripted, and otherwise in TestStatementsUnderRandomFaults.
var statementMutations = []struct {
	mutation
	isScripted bool
}{
	{mutation{"write_back", "statement_client.go", "if read.needsNoWriteBack(r) {", "if true {", missingEntry}, false},
	{mutation{"stored_duration", "statement_client.go", "time.Millisecond > n.answerDelays[answer]", "time.Millisecond >= 0", missingEntry}, true},
	{mutation{"statement_confirm", "round.go", "if answer.BootID == first.answers[key].BootID", "if answer != nil", missingEntry}, true},
	{mutation{"commit_of_entry", "statement_voter.go", "s.log.contains(new(createCommit(query.Subject, answer.Entry.ID)))", "true", missingEntry}, false},
	{mutation{"edition_conflict", "statement_client.go", "isGranted: !hasConflict &&", "isGranted: (true || hasConflict) &&", sharedEdition}, false},
	{mutation{"edition_order", "statement_client.go", " && lastEdition <= claim.Edition", "", sharedEdition}, false},
	{mutation{"edition_after_write", "statement_client.go", "lastEdition: max(lastEdition, claim.Edition)", "lastEdition: claim.Edition", hiddenEntry}, false},
	{mutation{"complete_logs", "statement_client.go", "complete := r.selectAnswers(hasCompleteLog)", "complete := r.selectAnswers(storesStatements)", missingEntry}, true},
	{mutation{"upgraded_writes", "statement_client.go", "return storesStatements(answer) && answer.Log.Refusal ==", "return !storesStatements(answer) || answer.Log.Refusal ==", missingEntry}, false},
	{mutation{"revoked_signer", "statement_voter.go", "case statement.IsRevoked:", "case false:", injectedStatement}, false},
	{mutation{"statement_pull", "statement_transfer.go", "e.transfer == transferNone ||", "e.transfer <= transferPull ||", missingEntry}, false},
	{mutation{"statement_push", "statement_transfer.go", "e.transfer != transferPull {", "e.transfer == transferStatements {", missingEntry}, false},
	{mutation{"statement_sync", "journal.go", " || j.hasStatements", "", "(" + missingEntry + "|" + oldEdition + ")"}, false},
	{mutation{"required_statements", "statement_voter.go", "if !s.isVoter() || s.log.hasPrefix(expected) {", "if true {", oldEdition}, true},
	{mutation{"statement_inheritance", "statement_rebuild.go", "case hasAll && keepers.countAnswers(isDerivedMerged) > 0:", "case true || hasAll && keepers != nil:", missingEntry}, true},
	{mutation{"listing_union", "statement_listing.go", "return head == source.answer.Log.Head ||", "return true ||", missingEntry}, false},
	{mutation{"listing_boot_id", "statement_listing.go", " || answer.BootID != source.answer.BootID", "", missingEntry}, true},
}

func TestStatementMutations(t *testing.T) {
	for _, m := range statementMutations {
		testName := "TestStatementsUnderRandomFaults"
		if m.isScripted {
			testName = "TestScriptedStatementFaults"
		}
		t.Run(m.name, func(t *testing.T) { m.expectFailure(t, testName) })
	}
}

func TestMutations(t *testing.T) {
	for _, m := range mutations {
		testName := "TestRandomFaults"
		if slices.Contains(scriptedMutations, m.name) {
			testName = "TestScriptedFaults"
		} else if strings.HasPrefix(m.name, "majority_") {
			testName = "TestMajoritiesUnderRandomFaults"
		} else if strings.HasPrefix(m.name, "intact_") {
			testName = "TestCheckpointsUnderRandomFaults"
		} else if slices.Contains(unconfirmedRepairMutations, m.name) {
			testName = "TestUnconfirmedRepairsUnderRandomFaults"
		}
		t.Run(m.name, func(t *testing.T) { m.expectFailure(t, testName) })
	}
}

// expectFailure compiles the mutation through an overlay, so the product has no switch for it.
func (m mutation) expectFailure(t *testing.T, testName string) {
	source, err := os.ReadFile(m.fileName)
	if count := strings.Count(string(source), m.original); err != nil || count != 1 {
		t.Fatalf("%s has %q %d times, expected once (error: %v)", m.fileName, m.original, count, err)
	}
	if *mutationSeedCount == 0 {
		return
	}
	overlayPath := writeOverlay(t, m.fileName, strings.Replace(string(source), m.original, m.replacement, 1))
	command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-timeout=0", "-overlay", overlayPath,
		"-run="+testName, ".", fmt.Sprintf("-seeds=%d", *mutationSeedCount))
	output, _ := command.CombinedOutput() // The output has the outcome.
	failure := regexp.MustCompile(`(seed \d+|script \w+): at \S+ ` + m.expectedFailure).Find(output)
	if failure == nil {
		t.Fatalf("expected the failure %q, but the output is:\n%s", m.expectedFailure, output)
	}
	t.Logf("%s", failure)
}

func writeOverlay(t *testing.T, fileName, source string) (overlayPath string) {
	directory := t.TempDir()
	sourcePath, overlayPath := filepath.Join(directory, fileName), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{fileName: sourcePath}})
	if err := errors.Join(err, os.WriteFile(sourcePath, []byte(source), 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		t.Fatal(err)
	}
	return overlayPath
}
