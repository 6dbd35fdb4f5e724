package repair

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"context"
	"math/big"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// maxSurveyedHolders bounds the requests that false lists of holders can cause.
const maxSurveyedHolders = 128

// surveyDepth says how much a survey spends on each holder.
type surveyDepth int

const (
	// claimDepth takes a holder's word for its replica, at a few hundred bytes each. Such a holder is Busy.
	claimDepth surveyDepth = iota
	// proofDepth requires a block, and searches thoroughly for routes.
	proofDepth
	// fullDepth also has holders read their whole replicas, and waits for those whose last probe failed.
	fullDepth
)

// examination is what one node has said and shown of its replica.
type examination struct {
	status HolderStatus
	// size is the chunk's size according to a Verified holder.
	size int
	// hasDenied means that the node says it has no replica, so that it can take one.
	hasDenied bool
	coholders wire.Contacts
	isCopying bool
	// claimsReplica means that the node says it has a replica, whether or not it has proved that.
	claimsReplica bool
	// isWithheld means that a takedown or the holder's denylist forbids a proof. It can still make copies.
	isWithheld bool
	// denylistedBlocks is wire.Holding.DenylistedBlocks, for which only fullDepth asks.
	denylistedBlocks []byte
	// unpromisedBlocks is wire.Holding.UnpromisedBlocks, likewise.
	unpromisedBlocks []byte
	// hasTimedOut means that a request of this survey got no answer.
	hasTimedOut bool
}

// surveyedHolder is one node's part of a survey.
type surveyedHolder struct {
	contact wire.Contact
	// isRecorded means that a provider table names the node.
	isRecorded bool
	examination
}

// survey is the state of a chunk's holders. Callers add those that they know of, and runSurvey adds
// those that the holders name.
type survey struct {
	key     chunk.Key
	holders []surveyedHolder
	// closest are the nodes nearest to key.
	closest []wire.Contact
}

func (v *survey) findHolder(key identity.PublicKey) int {
	return slices.IndexFunc(v.holders, func(holder surveyedHolder) bool { return holder.contact.Key == key })
}

// addRecorded must precede addNamed.
func (v *survey) addRecorded(contacts []wire.Contact) {
	for _, contact := range contacts {
		if len(v.holders) < maxSurveyedHolders-2*maxCoholders && v.findHolder(contact.Key) < 0 {
			v.holders = append(v.holders, surveyedHolder{contact: contact, isRecorded: true})
		}
	}
}

// addNamed adds holders that are known from other holders.
func (v *survey) addNamed(keys ...identity.PublicKey) {
	for _, key := range keys {
		if len(v.holders) < maxSurveyedHolders && v.findHolder(key) < 0 {
			v.holders = append(v.holders, surveyedHolder{contact: newContact(key)})
		}
	}
}

// surveyor finds the holders of a chunk and examines them.
type surveyor struct {
	endpoint *rpc.Endpoint
	router   *lookup.Router
	locator  holderLocator
	prover   *replicaProver
	// absences has the time at which a check confirmed that a holder does not answer.
	absences *lru.Cache[identity.NodeID, time.Time]

	// These are nil in a client, whose surveys all have fullDepth.
	local *localHolder
	// isKnownAbsent reports whether holder has failed its probes, and the routing table does not contradict that.
	isKnownAbsent func(holder wire.Contact) bool
}

func newSurveyor(router *lookup.Router, locator holderLocator, prover *replicaProver) *surveyor {
	s := &surveyor{endpoint: locator.endpoint, router: router, locator: locator, prover: prover}
	s.absences, _ = lru.New[identity.NodeID, time.Time](maxAbsenceCount) // Only a size below 1 is an error.
	return s
}

// runSurvey adds this node and its co-holders to v, if it has the chunk, and asks every holder.
func (s *surveyor) runSurvey(ctx context.Context, v *survey, depth surveyDepth) {
	if s.local != nil && hasReplica(s.local.store, v.key) {
		coholders, _ := s.local.coholders.appendCoholders([]identity.PublicKey{s.endpoint.Self.KeyPair.Public()}, v.key)
		v.addNamed(coholders...)
	}
	results := make(chan surveyedHolder)
	for startedCount, finishedCount := 0, 0; finishedCount < len(v.holders); finishedCount++ {
		for _, holder := range v.holders[startedCount:] {
			go func() { results <- s.examineHolder(ctx, v.key, holder, depth) }()
		}
		startedCount = len(v.holders)
		result := <-results
		v.holders[v.findHolder(result.contact.Key)] = result
		for _, coholder := range result.coholders[:min(len(result.coholders), maxCoholders)] {
			v.addNamed(coholder.Key)
		}
	}
	slices.SortFunc(v.holders, func(a, b surveyedHolder) int {
		return routing.CompareDistance(identity.NodeID(v.key), a.contact.ID, b.contact.ID)
	})
}

// discountDenylistedReplicas gives such holders the status that they have if the proof asks for a withheld block.
func (v *survey) discountDenylistedReplicas() {
	for index := range v.holders {
		if holder := &v.holders[index]; len(holder.denylistedBlocks) > 0 && holder.status == Verified {
			holder.status, holder.isWithheld = Unreachable, true
		}
	}
}

// listServedBlocks returns the indexes of the blocks that any denylisted replica has, and its holder does not withhold.
func (v *survey) listServedBlocks() (indexes []int) {
	for _, holder := range v.holders {
		if len(holder.denylistedBlocks) == 0 || !holder.isWithheld {
			continue
		}
		denylisted := new(big.Int).SetBytes(holder.denylistedBlocks)
		for index := range chunk.CountBlocks(holder.size) {
			if denylisted.Bit(index) == 0 {
				indexes = append(indexes, index)
			}
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (v *survey) listContacts(statuses ...HolderStatus) (contacts []wire.Contact) {
	for _, holder := range v.holders {
		if slices.Contains(statuses, holder.status) {
			contacts = append(contacts, holder.contact)
		}
	}
	return contacts
}

// listSources returns the holders that can copy the chunk.
func (v *survey) listSources() (contacts []wire.Contact) {
	for _, holder := range v.holders {
		if holder.status == Verified || holder.isWithheld {
			contacts = append(contacts, holder.contact)
		}
	}
	return contacts
}

// listHolders returns the survey as the planner's input.
func (v *survey) listHolders() (holders []placement.Holder) {
	for _, holder := range v.holders {
		if !holder.hasDenied {
			holders = append(holders, placement.Holder{Contact: holder.contact, State: holder.status.getState()})
		}
	}
	return holders
}

func (v *survey) countCopies(goal placement.Goal) int {
	return placement.PlanCopies(placement.Input{Key: v.key, Goal: goal, Holders: v.listHolders(), Reachable: v.closest}).CopyCount
}
