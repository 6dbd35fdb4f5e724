package main

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	hoursPerYear = 8766
	// recoveryHours is how long the survivors of a correlated failure must outlive it.
	recoveryHours = 6
	// A fifth of the nodes are rented, and 30% are behind NAT.
	rentedShareOfReachable = 0.2 / 0.7
)

var policy = repair.Config{}.GetPolicy()

func getMeanLifetimeHours(isRented bool) float64 {
	if isRented {
		return *rentedDays * 24 / math.Ln2
	}
	return *homeDays * 24 / math.Ln2
}

// holder is rented if its contact is always-on. Its times are in hours.
type holder struct {
	contact                      wire.Contact
	isOnline                     bool
	changesAt, offlineAt, diesAt float64
}

type survivorCounts struct{ rented, home int }

// steadyState describes a chunk that should have replicaCount replicas.
type steadyState struct {
	replicaCount                                     int
	copiesPerYear, meanReplicaCount, meanRentedCount float64
	stateRatios                                      map[survivorCounts]float64
}

// simulation follows the holders of one chunk.
type simulation struct {
	replicaCount int
	keepsMix     bool
	random       *rand.Rand
	now          float64
	holders      []holder
	states       []repair.HolderState
	copyCount    int
}

// drawPhaseHours gives home nodes 80% availability, and rented nodes 99% with outages of 2 h.
func (s *simulation) drawPhaseHours(h *holder) float64 {
	onlineHours, offlineHours := 4**outageHours, *outageHours
	if h.contact.AlwaysOn {
		onlineHours, offlineHours = 198, 2
	}
	if h.isOnline {
		return onlineHours * s.random.ExpFloat64()
	}
	return offlineHours * s.random.ExpFloat64()
}

func (s *simulation) drawContact(isRented bool) wire.Contact {
	contact := wire.Contact{AlwaysOn: isRented, Weight: placement.GetWeight(100 << 30)}
	if isRented {
		contact.Weight = placement.GetWeight(500 << 30)
	}
	if *isFilled {
		contact.Space = identity.NewSpace(100<<30, 20<<30)
	}
	binary.BigEndian.PutUint64(contact.ID[24:], s.random.Uint64())
	return contact
}

// planTargets offers the planner new nodes each time.
func (s *simulation) planTargets(goal placement.Goal) []wire.Contact {
	input := placement.Input{Size: chunk.MaxSize, Goal: goal}
	rentedCount := 0
	for _, h := range s.holders {
		if h.isOnline {
			input.Holders = append(input.Holders, placement.Holder{Contact: h.contact, State: placement.Verified})
			if h.contact.AlwaysOn {
				rentedCount++
			}
		}
	}
	if !s.keepsMix {
		targets := make([]wire.Contact, goal.Count-len(input.Holders))
		for index := range targets {
			targets[index] = s.drawContact(rentedCount+index < placement.PrimaryCount)
		}
		return targets
	}
	for range routing.NeighborhoodSize {
		input.Reachable = append(input.Reachable, s.drawContact(s.random.Float64() < rentedShareOfReachable))
	}
	for range placement.PrimaryCount {
		input.Farther = append(input.Farther, s.drawContact(true))
	}
	input.Attached = []wire.Contact{s.drawContact(false)}
	input.Attached[0].Via = &input.Reachable[0]
	plan := placement.PlanCopies(input)
	return plan.Targets[:plan.CopyCount]
}

func (s *simulation) addHolders(goal placement.Goal) (addedCount int) {
	for _, target := range s.planTargets(goal) {
		h := holder{contact: target, isOnline: true, diesAt: s.now + getMeanLifetimeHours(target.AlwaysOn)*s.random.ExpFloat64()}
		h.changesAt = s.now + s.drawPhaseHours(&h)
		s.holders = append(s.holders, h)
		addedCount++
	}
	s.copyCount += addedCount
	return addedCount
}

// updateHolders applies outages and departures up to s.now, and fills s.states.
func (s *simulation) updateHolders() (survivors survivorCounts, onlineCount int) {
	s.states = s.states[:0]
	for index := range s.holders {
		h := &s.holders[index]
		for h.changesAt <= min(s.now, h.diesAt) {
			h.isOnline = !h.isOnline
			h.offlineAt = h.changesAt
			h.changesAt += s.drawPhaseHours(h)
		}
		switch {
		case h.diesAt <= s.now && h.isOnline:
			h.isOnline = false
			h.offlineAt = h.diesAt
		case h.diesAt > s.now && h.contact.AlwaysOn:
			survivors.rented++
		case h.diesAt > s.now:
			survivors.home++
		}
		// As in a node, the kind of an absent holder is unknown.
		state := repair.HolderState{IsAlwaysOn: h.isOnline && h.contact.AlwaysOn}
		if h.isOnline {
			onlineCount++
		} else {
			state.Absence = time.Duration((s.now - h.offlineAt) * float64(time.Hour))
		}
		s.states = append(s.states, state)
	}
	s.holders = slices.DeleteFunc(s.holders, func(h holder) bool { return h.diesAt < s.now-policy.AbsenceTimeout.Hours() })
	return survivors, onlineCount
}

func (s *simulation) repairChunk(onlineCount int) {
	targetCount := onlineCount + policy.CountMissing(s.replicaCount, s.states)
	if targetCount == onlineCount && s.keepsMix && policy.LacksHomeNode(s.states) {
		s.addHolders(placement.Goal{Count: placement.ReplicaCount, RequiresHomeNode: true})
	}
	for onlineCount < targetCount {
		onlineCount += s.addHolders(placement.Goal{Count: placement.GetNextStage(onlineCount, targetCount).ReplicaCount})
	}
}

// removeReplicas applies the moves of the rebalancer and of fast nodes.
func (s *simulation) removeReplicas(onlineCount int) {
	removeHolder := func(isRented bool) (isRemoved bool) {
		index := slices.IndexFunc(s.holders, func(h holder) bool { return h.isOnline && h.contact.AlwaysOn == isRented })
		if index >= 0 {
			s.holders = slices.Delete(s.holders, index, index+1)
		}
		return index >= 0
	}
	// A rebalancer takes about a day to reach the chunk.
	if *isFilled && onlineCount > s.replicaCount+placement.MaxSurplusCount && s.random.Float64() < 1.0/24 {
		removeHolder(false)
	} else if *evictionDays > 0 && onlineCount >= s.replicaCount && s.random.Float64() < 1/(24**evictionDays) && removeHolder(true) {
		s.addHolders(placement.Goal{Count: s.replicaCount, Demand: placement.LowDemand})
	}
}

func simulateChunk(replicaCount int, keepsMix bool) steadyState {
	s := &simulation{replicaCount: replicaCount, keepsMix: keepsMix, random: rand.New(rand.NewPCG(*seed, 2))}
	stepCount := *yearCount * hoursPerYear
	var stateCounts [64][64]int
	for step := range stepCount {
		s.now = float64(step)
		switch survivors, onlineCount := s.updateHolders(); {
		case survivors == survivorCounts{}: // The first step, or a loss, which computeChurnLoss estimates.
			s.holders = nil
			s.addHolders(placement.Goal{Count: placement.ReplicaCount})
		case onlineCount > 0:
			s.repairChunk(onlineCount)
			s.removeReplicas(onlineCount)
			fallthrough
		default:
			stateCounts[survivors.rented][survivors.home]++
		}
	}
	result := steadyState{replicaCount: replicaCount, copiesPerYear: float64(s.copyCount) / float64(*yearCount), stateRatios: map[survivorCounts]float64{}}
	for rented := range stateCounts {
		for home, count := range stateCounts[rented] {
			if count == 0 {
				continue
			}
			ratio := float64(count) / float64(stepCount)
			result.stateRatios[survivorCounts{rented, home}] = ratio
			result.meanReplicaCount += ratio * float64(rented+home)
			result.meanRentedCount += ratio * float64(rented)
		}
	}
	return result
}

// computeLoss returns the probability that f leaves no replica of the chunk.
func (s steadyState) computeLoss(f failure) (loss float64) {
	rentedLoss := 1 - (1-f.rentedRatio)*math.Exp(-recoveryHours/getMeanLifetimeHours(true))
	homeLoss := 1 - (1-f.homeRatio)*math.Exp(-recoveryHours/getMeanLifetimeHours(false))
	for state, ratio := range s.stateRatios {
		loss += ratio * math.Pow(rentedLoss, float64(state.rented)) * math.Pow(homeLoss, float64(state.home))
	}
	return loss
}

// computeChurnLoss bounds the chunk's yearly loss to independent departures. It assumes only home holders, no urgent
// repair and no surplus replica, so the chunk is lost when its last holder leaves while all others await replacement.
func (s steadyState) computeChurnLoss() float64 {
	windowHours := policy.AbsenceTimeout.Hours() + recoveryHours
	vacancy := math.Pow(windowHours/getMeanLifetimeHours(false), float64(s.replicaCount))
	return vacancy * float64(s.replicaCount) * hoursPerYear / windowHours
}
