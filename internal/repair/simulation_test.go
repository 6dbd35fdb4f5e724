package repair

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

var simulatesYear = flag.Bool("simulate-year", false, "print the comparison of repair settings over a year of churn")

const (
	day            = 24 * time.Hour
	simulationStep = 5 * time.Minute
	// Each node starts with sampledChunksPerNode replicas, which stand for realChunksPerNode of 4 MiB.
	sampledChunksPerNode, realChunksPerNode = 100, 15_000
	// chunksPerFile is a file of 1 GB.
	chunksPerFile = 239
)

// churnProfile describes home nodes. A fifth of all nodes are rented instead: 99% available, with
// outages of 2 hours, five times the weight and twice the lifetime.
type churnProfile struct {
	name string
	// Each node's availability is uniform between the two bounds. Times are exponential means.
	minAvailability, maxAvailability float64
	outage, lifetime                 time.Duration
	// longOutageRatio of the outages have a mean of 5 days.
	longOutageRatio float64
	// massLossRatio of the nodes depart together, once a month.
	massLossRatio float64
}

var (
	peakChurn    = churnProfile{name: "peak", minAvailability: 0.8, maxAvailability: 0.8, outage: 450 * time.Second, lifetime: 365 * day}
	dailyChurn   = churnProfile{name: "daily", minAvailability: 0.4, maxAvailability: 0.97, outage: 8 * time.Hour, lifetime: 180 * day, longOutageRatio: 0.01}
	hostileChurn = churnProfile{name: "hostile", minAvailability: 0.4, maxAvailability: 0.97, outage: 8 * time.Hour, lifetime: 60 * day, longOutageRatio: 0.01, massLossRatio: 0.1}
)

type simulatedNode struct {
	contact              wire.Contact
	session, outage      time.Duration
	longOutageRatio      float64
	toggleAt, departAt   time.Duration
	offlineAt, busyAt    time.Duration
	isOnline, hasLeft    bool
	passedThresholdCount int
	chunks               []*simulatedChunk
}

type simulatedChunk struct {
	key chunk.Key
	// closestSlots index simulation.nodes, closest first.
	closestSlots []int
	holders      []*simulatedNode
	isSuspect    bool
}

// simulation runs Policy.CountMissing and placement.Rank on a network of constant size, in which a
// new node takes the position of each one that departs.
type simulation struct {
	config  Config
	profile churnProfile
	random  *rand.Rand
	now     time.Duration

	nodes []*simulatedNode
	// absent has the offline and departed nodes whose absence has a threshold still to pass.
	absent           []*simulatedNode
	chunks, suspects []*simulatedChunk
	createdCount     int
}

type simulationResult struct {
	lostCount, chunkCount int
	// fileUnavailability counts lost chunks too.
	fileUnavailability float64
	// repairRate is in bits per second and node, at realChunksPerNode.
	repairRate   float64
	meanReplicas float64
}

func (s *simulation) drawDuration(mean time.Duration) time.Duration {
	return time.Duration(min(s.random.ExpFloat64(), 20) * float64(mean))
}

func (s *simulation) createNode(slot int, position uint64) *simulatedNode {
	node := &simulatedNode{isOnline: true, contact: wire.Contact{Weight: placement.GetWeight(100 << 30), AlwaysOn: slot%5 == 0}}
	binary.BigEndian.PutUint64(node.contact.ID[:], position)
	binary.BigEndian.PutUint64(node.contact.ID[8:], s.random.Uint64())
	availability := s.profile.minAvailability + s.random.Float64()*(s.profile.maxAvailability-s.profile.minAvailability)
	lifetime := s.profile.lifetime
	node.outage, node.longOutageRatio = s.profile.outage, s.profile.longOutageRatio
	if node.contact.AlwaysOn {
		availability, lifetime, node.outage, node.longOutageRatio = 0.99, 2*lifetime, 2*time.Hour, 0
		node.contact.Weight = placement.GetWeight(500 << 30)
	}
	node.session = time.Duration(float64(node.outage) * availability / (1 - availability))
	node.toggleAt, node.departAt = s.now+s.drawDuration(node.session), s.now+s.drawDuration(lifetime)
	return node
}

func newSimulation(config Config, profile churnProfile, nodeCount int, seed uint64) *simulation {
	s := &simulation{config: config.WithDefaults(), profile: profile, random: rand.New(rand.NewPCG(seed, 0))}
	slots := make([]int, nodeCount)
	for slot := range slots {
		slots[slot], s.nodes = slot, append(s.nodes, s.createNode(slot, s.random.Uint64()))
	}
	for range nodeCount * sampledChunksPerNode / placement.ReplicaCount {
		c := &simulatedChunk{key: chunk.Sum(binary.BigEndian.AppendUint64(nil, s.random.Uint64()))}
		slices.SortFunc(slots, func(a, b int) int {
			return routing.CompareDistance(identity.NodeID(c.key), s.nodes[a].contact.ID, s.nodes[b].contact.ID)
		})
		c.closestSlots = slices.Clone(slots[:3*routing.NeighborhoodSize])
		s.placeReplicas(c, placement.ReplicaCount)
		s.chunks = append(s.chunks, c)
	}
	s.createdCount = 0
	return s
}

func (s *simulation) placeReplicas(c *simulatedChunk, count int) {
	var contacts []wire.Contact
	online := make(map[identity.NodeID]*simulatedNode)
	for _, slot := range c.closestSlots {
		if node := s.nodes[slot]; node.isOnline && len(contacts) < routing.NeighborhoodSize {
			contacts, online[node.contact.ID] = append(contacts, node.contact), node
		}
	}
	for _, contact := range placement.Rank(c.key, contacts) {
		if node := online[contact.ID]; count > 0 && !slices.Contains(c.holders, node) {
			c.holders, node.chunks = append(c.holders, node), append(node.chunks, c)
			count--
			s.createdCount++
		}
	}
}

func (s *simulation) setOffline(node *simulatedNode, at time.Duration) {
	if node.isOnline {
		node.isOnline, node.offlineAt, node.passedThresholdCount = false, at, 0
		if !slices.Contains(s.absent, node) {
			s.absent = append(s.absent, node)
		}
	}
}

func (s *simulation) stepChurn() {
	isMassLoss := s.now%(30*day) == 0
	for slot, node := range s.nodes {
		if node.departAt <= s.now || (isMassLoss && s.random.Float64() < s.profile.massLossRatio) {
			s.setOffline(node, s.now)
			node.hasLeft, s.nodes[slot] = true, s.createNode(slot, binary.BigEndian.Uint64(node.contact.ID[:]))
			continue
		}
		for node.toggleAt <= s.now {
			mean := node.session
			if node.isOnline {
				if s.setOffline(node, node.toggleAt); s.random.Float64() < node.longOutageRatio {
					mean = 5 * day
				} else {
					mean = node.outage
				}
			} else {
				node.isOnline = true
			}
			node.toggleAt += s.drawDuration(mean)
		}
	}
}

// findSuspects collects the chunks of nodes whose absence has just begun to matter to the policy.
func (s *simulation) findSuspects() {
	thresholds := [...]time.Duration{s.config.UrgentDelay, s.config.AbsenceTimeout}
	s.absent = slices.DeleteFunc(s.absent, func(node *simulatedNode) bool {
		if node.isOnline {
			return true
		}
		if s.now-node.offlineAt >= thresholds[node.passedThresholdCount] {
			node.passedThresholdCount++
			for _, c := range node.chunks {
				if !c.isSuspect && s.countMissing(c) > 0 {
					c.isSuspect, s.suspects = true, append(s.suspects, c)
				}
			}
		}
		return node.passedThresholdCount == len(thresholds)
	})
}

func (s *simulation) countMissing(c *simulatedChunk) int {
	var buffer [32]HolderState
	states := buffer[:0]
	for _, node := range c.holders {
		var state HolderState
		if !node.isOnline {
			state.Absence = s.now - node.offlineAt
		}
		states = append(states, state)
	}
	return s.config.GetPolicy().CountMissing(placement.ReplicaCount, states)
}

func (c *simulatedChunk) countHolders(isCounted func(*simulatedNode) bool) (count int) {
	for _, node := range c.holders {
		if isCounted(node) {
			count++
		}
	}
	return count
}

func isOnline(node *simulatedNode) bool { return node.isOnline }

func isSurviving(node *simulatedNode) bool { return !node.hasLeft }

// stepRepair has each holder work on its least-replicated chunk. A sampled chunk is one of many
// real ones, so it is repaired with the probability that the budget reaches it within the step.
func (s *simulation) stepRepair() {
	const sampleBytes = chunk.MaxSize * realChunksPerNode / sampledChunksPerNode
	var levels [placement.ReplicaCount][]*simulatedChunk
	s.suspects = slices.DeleteFunc(s.suspects, func(c *simulatedChunk) bool {
		if c.isSuspect = s.countMissing(c) > 0 && c.countHolders(isSurviving) > 0; c.isSuspect {
			level := &levels[c.countHolders(isOnline)]
			*level = append(*level, c)
		}
		return !c.isSuspect
	})
	for _, c := range slices.Concat(levels[1:]...) {
		source, missingCount := c.holders[slices.IndexFunc(c.holders, isOnline)], s.countMissing(c)
		if source.busyAt != s.now && s.random.Float64() < float64(cmp.Or(s.config.Rate, DefaultRate))*simulationStep.Seconds()/(sampleBytes*float64(missingCount)) {
			s.placeReplicas(c, missingCount)
		}
		source.busyAt = s.now
	}
}

func (s *simulation) run(duration time.Duration) simulationResult {
	sampleCount, unavailableCount := 0, 0
	for s.now = simulationStep; s.now <= duration; s.now += simulationStep {
		s.stepChurn()
		s.findSuspects()
		s.stepRepair()
		if s.now%(6*time.Hour) != 0 {
			continue
		}
		for _, c := range s.chunks {
			if sampleCount++; !slices.ContainsFunc(c.holders, isOnline) {
				unavailableCount++
			}
			// Holders that the policy has given up no longer affect it.
			c.holders = slices.DeleteFunc(c.holders, func(node *simulatedNode) bool {
				return node.hasLeft && node.passedThresholdCount == 2
			})
		}
	}
	result := simulationResult{
		chunkCount:         len(s.chunks),
		fileUnavailability: 1 - math.Pow(1-float64(unavailableCount)/float64(sampleCount), chunksPerFile),
		repairRate:         float64(s.createdCount) / sampledChunksPerNode * realChunksPerNode * chunk.MaxSize * 8 / float64(len(s.nodes)) / duration.Seconds(),
	}
	for _, c := range s.chunks {
		survivorCount := c.countHolders(isSurviving)
		if result.meanReplicas += float64(survivorCount) / float64(len(s.chunks)); survivorCount == 0 {
			result.lostCount++
		}
	}
	return result
}

const never = 100 * 365 * day

func TestDefaultsKeepChunksThatAreLostWithoutRepair(t *testing.T) {
	unrepaired := newSimulation(Config{AbsenceTimeout: never, UrgentDelay: never}, hostileChurn, 100, 1).run(150 * day)
	repaired := newSimulation(Config{}, hostileChurn, 100, 1).run(150 * day)
	if unrepaired.lostCount < unrepaired.chunkCount/10 || repaired.lostCount > 0 {
		t.Errorf("of %d chunks, %d are lost with repair and %d without", repaired.chunkCount, repaired.lostCount, unrepaired.lostCount)
	}
}

func TestDefaultsCauseNoRepairStormUnderPeakChurn(t *testing.T) {
	// Replacing every absent holder would take 70 Mbit/s.
	if result := newSimulation(Config{}, peakChurn, 100, 1).run(7 * day); result.repairRate > 100e3 {
		t.Errorf("repair takes %.0f bit/s per node, expected at most 100,000", result.repairRate)
	}
}

func TestYearOfChurn(t *testing.T) {
	if !*simulatesYear {
		t.Skip("takes several minutes; run with -simulate-year")
	}
	const nodeCount, seedCount = 500, 3
	settings := []struct {
		name   string
		config Config
	}{
		{"defaults", Config{}},
		{"no repair", Config{AbsenceTimeout: never, UrgentDelay: never}},
		{"absence 1 h", Config{AbsenceTimeout: time.Hour}},
		{"absence 7 d", Config{AbsenceTimeout: 7 * day}},
		{"urgent 1 h", Config{UrgentDelay: time.Hour}},
		{"no urgent repair", Config{UrgentDelay: never}},
		{"rate 128 KiB/s", Config{Rate: 128 << 10}},
		{"rate 2 MiB/s", Config{Rate: 2 << 20}},
	}
	fmt.Println("| Churn | Setting | Chunks lost, by seed | 1 GB file unavailable | Repair kbit/s per node | Replicas at the end |")
	for _, profile := range []churnProfile{peakChurn, dailyChurn, hostileChurn} {
		results := make([][seedCount]simulationResult, len(settings))
		var group errgroup.Group
		group.SetLimit(4)
		for index := range len(settings) * seedCount {
			group.Go(func() error {
				setting, seed := index/seedCount, index%seedCount
				results[setting][seed] = newSimulation(settings[setting].config, profile, nodeCount, uint64(seed)).run(365 * day)
				return nil
			})
		}
		_ = group.Wait()
		for index, seeds := range results {
			var mean simulationResult
			var lostCounts []int
			for _, result := range seeds {
				lostCounts = append(lostCounts, result.lostCount)
				mean.fileUnavailability += result.fileUnavailability / seedCount
				mean.repairRate += result.repairRate / seedCount
				mean.meanReplicas += result.meanReplicas / seedCount
			}
			fmt.Printf("| %s | %s | %v of %d | %.3f%% | %.1f | %.2f |\n", profile.name, settings[index].name,
				lostCounts, seeds[0].chunkCount, 100*mean.fileUnavailability, mean.repairRate/1e3, mean.meanReplicas)
		}
	}
}
