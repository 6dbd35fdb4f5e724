package scenario

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

func (e *expander) addChurn() {
	config := e.Churn
	if config.MeanSession <= 0 || config.Availability == 1 {
		return
	}
	meanAbsence := config.MeanSession * trace.Seconds((1-config.Availability)/config.Availability)
	homeNodes, _ := e.listGroup("home")
	e.addEpisodes("churn", homeNodes, config.MeanSession, meanAbsence, trace.Effect{Kind: trace.Crash}, trace.Effect{Kind: trace.Pause})
}

func (e *expander) addOverload() {
	config := e.Overload
	if config.Share == 0 {
		return
	}
	storageNodes, _ := e.listGroup("storage")
	e.addEpisodes("overload", storageNodes, config.MeanDuration*trace.Seconds((1-config.Share)/config.Share), config.MeanDuration,
		trace.Effect{Kind: trace.LinkChange, Link: e.scaleLink(trace.Link{Uplink: config.Uplink})},
		trace.Effect{Kind: trace.DiskStall, Stall: config.Stall})
}

// addEpisodes gives each node episodes of one of effects. The process is stationary, so the
// expected share of the nodes is affected from time 0 on.
func (e *expander) addEpisodes(purpose string, nodes []int, meanGap, meanEpisode trace.Seconds, effects ...trace.Effect) {
	random := e.newRandom(purpose, 0)
	for _, node := range nodes {
		for start, duration := range drawEpisodes(random, meanGap, meanEpisode, e.getLoadEnd()) {
			e.addFault(trace.Fault{
				Trigger: trace.Trigger{At: start}, Duration: duration, Nodes: []int{node}, Effect: effects[random.IntN(len(effects))],
			})
		}
	}
}

func (e *expander) addSelectedFault(random *rand.Rand, config Fault) error {
	candidates, err := e.listGroup(config.Select.Group)
	if err != nil {
		return err
	}
	count := len(candidates)
	if config.Select.Count > 0 {
		count = min(count, config.Select.Count)
	} else if config.Select.Share > 0 {
		count = int(math.Ceil(config.Select.Share * float64(count)))
	}
	for occurrence := range max(config.Repeat, 1) {
		fault := trace.Fault{Trigger: trace.Trigger{At: config.At + trace.Seconds(occurrence)*config.Every}, Duration: config.Duration, Effect: config.Effect}
		fault.Link = e.scaleLink(fault.Link)
		shuffle(random, candidates)
		switch {
		case len(config.Select.Signers) > 0 && len(e.streamFiles) == 0:
			return errors.New("select.signers needs a stream")
		case len(config.Select.Signers) > 0:
			fault.File, fault.Signers = e.streamFiles[0], config.Select.Signers
			e.addFault(fault)
		case config.BridgeShare > 0:
			fault.Nodes = slices.Sorted(slices.Values(candidates[:count]))
			shuffle(random, candidates)
			e.addBridgedPartition(fault, candidates[:int(config.BridgeShare*float64(len(candidates)))], config.BridgeDuration)
		case config.Spread == 0:
			fault.Nodes = slices.Sorted(slices.Values(candidates[:count]))
			e.addFault(fault)
		default:
			interval := Range{fault.At, fault.At + config.Spread}
			for _, node := range candidates[:count] {
				fault.At, fault.Nodes = drawUniform(random, interval), []int{node}
				e.addFault(fault)
			}
		}
	}
	return nil
}

// addBridgedPartition adds partition in two steps. In the first, bridges reach both sides.
func (e *expander) addBridgedPartition(partition trace.Fault, bridges []int, bridgeDuration trace.Seconds) {
	first := partition
	first.Duration = min(bridgeDuration+faultSettleTime, partition.Duration)
	first.Bridges = slices.Sorted(slices.Values(bridges))
	first.Nodes = slices.DeleteFunc(slices.Clone(partition.Nodes), func(node int) bool { return slices.Contains(bridges, node) })
	e.addFault(first)
	// A node's latest partition is the one in force, so the steps overlap and leave no gap.
	partition.At += bridgeDuration
	partition.Duration -= bridgeDuration
	e.addFault(partition)
}

func (e *expander) listGroup(name string) ([]int, error) {
	isStorage := func(node trace.Node) bool { return node.Role == trace.RoleStorage }
	isMember, ok := map[string]func(trace.Node) bool{
		"":          isStorage,
		"storage":   isStorage,
		"home":      func(node trace.Node) bool { return isStorage(node) && !node.Rented },
		"rented":    func(node trace.Node) bool { return node.Rented },
		"provider":  func(node trace.Node) bool { return slices.Contains(e.providerNodes, node.ID) },
		"nat":       func(node trace.Node) bool { return isStorage(node) && node.NAT.Type != "" },
		"bootstrap": func(node trace.Node) bool { return node.Bootstrap },
		"focus":     func(node trace.Node) bool { return slices.Contains(e.focus.getClosest(), node.ID) },
		"dense":     func(node trace.Node) bool { return isStorage(node) && e.trace.Header.IsDenseNode(node.ID) },
		"everyone":  func(node trace.Node) bool { return node.Role != trace.RoleSeeder },
	}[name]
	if !ok {
		return nil, fmt.Errorf("select.group %q is not storage, home, rented, provider, nat, bootstrap, focus, dense or everyone", name)
	}
	var members []int
	for _, node := range e.trace.Nodes {
		if isMember(node) {
			members = append(members, node.ID)
		}
	}
	return members, nil
}
