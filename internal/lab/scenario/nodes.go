package scenario

import (
	"math/rand/v2"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// Classes of storage nodes.
const (
	classRented = iota
	classHome
	classHomeNAT
)

// setupTime is the Fault.At of a condition that holds before the preloaded files are uploaded.
const setupTime = -1

// minJoinTime keeps a late node distinct from a founder, whose JoinAt is 0.
const minJoinTime = 0.001

// providerSubnetCount is the number of subnets of the hosting provider.
const providerSubnetCount = 100

// exhaustedLimit is a quota or a provider limit that is used up at once. 0 would select the default.
const exhaustedLimit = 1

func (e *expander) addStorageNodes() {
	config, random := e.Nodes, e.newRandom("storage", 0)
	classes := dealIndexes(random, config.Count, config.RentedShare, max(1-config.RentedShare-config.NATShare, 0), config.NATShare)
	// Rented nodes have the lowest IDs, so they are the founders and bootstrap peers, and machines
	// that take every Nth node get equal mixes.
	slices.Sort(classes)
	e.focus = e.findFocus(classes)
	if e.Focus.HomeLinks {
		e.focus.exchangeRentedNodes(classes)
	}
	versions := dealIndexes(random, config.Count, config.Versions[:]...)
	regions := dealIndexes(random, config.Count, e.Network.RegionShares...)
	binaries := dealIndexes(random, config.Count, 1-config.BinaryShare, config.BinaryShare)
	for id, class := range classes {
		node := e.buildNode(random, trace.RoleStorage, config.Home, id)
		switch class {
		case classRented:
			node = e.buildNode(random, trace.RoleStorage, config.Rented, id)
			node.Rented = true
			node.AlwaysOn = !config.DefaultSettings
		case classHomeNAT:
			node.NAT = e.buildNAT(trace.NATStrict)
		}
		node.Version, node.Region = versions[id]+1, regions[id]
		node.AbsenceTimeout = config.AbsenceTimeout
		if binaries[id] == 1 {
			node.Binary = config.Binary
		}
		if config.SubnetCount > 0 {
			node.Subnet = 1 + random.IntN(config.SubnetCount)
		}
		if count := len(e.providerNodes); node.Rented && float64(count+1) <= config.ProviderShare*float64(id+1) {
			node.Subnet = netem.PrefixStride * (1 + count%providerSubnetCount)
			e.providerNodes = append(e.providerNodes, id)
		}
		if config.FounderCount > 0 && id >= config.FounderCount {
			node.JoinAt = max(drawUniform(random, config.Join), minJoinTime)
		}
		e.addNode(node)
	}
	e.assignQuotas()
	e.markBootstrapPeers()
	e.markFullNodes(random)
}

func (e *expander) markBootstrapPeers() {
	remaining := e.Nodes.BootstrapCount
	for _, isRented := range []bool{true, false} {
		for id := range e.trace.Nodes {
			node := &e.trace.Nodes[id]
			isAllowed := !e.Nodes.BootstrapAtProvider || slices.Contains(e.providerNodes, id)
			if remaining > 0 && isAllowed && node.Rented == isRented && node.NAT.Type == "" && node.JoinAt == 0 {
				node.Bootstrap = true
				remaining--
			}
		}
	}
}

func (e *expander) markFullNodes(random *rand.Rand) {
	const isNotFull, hasFullDisk, hasFullTable = 0, 1, 2
	share := e.Nodes.FullShare
	fault := trace.Fault{Trigger: trace.Trigger{At: setupTime}, Effect: trace.Effect{Kind: trace.DiskFull}}
	for id, state := range dealIndexes(random, e.Nodes.Count, 1-share, share/2, share/2) {
		switch state {
		case isNotFull:
		case hasFullDisk:
			fault.Nodes = append(fault.Nodes, id)
		case hasFullTable:
			e.trace.Nodes[id].ProviderLimit = exhaustedLimit
		}
	}
	if len(fault.Nodes) > 0 {
		e.addFault(fault)
	}
	if e.Focus.Full {
		for _, id := range e.focus.getClosest() {
			e.trace.Nodes[id].Quota, e.trace.Nodes[id].ProviderLimit = exhaustedLimit, exhaustedLimit
		}
	}
}

// buildNode returns a node of class. ordinal cycles through the class's rates.
func (e *expander) buildNode(random *rand.Rand, role trace.Role, class Class, ordinal int) trace.Node {
	link := trace.Link{Downlink: class.Downlink, Delay: drawUniform(random, e.Network.Delay), Queue: drawUniform(random, e.Network.Queue)}
	if len(class.Uplinks) > 0 {
		link.Uplink = class.Uplinks[ordinal%len(class.Uplinks)]
	}
	if len(class.Downlinks) > 0 {
		link.Downlink = class.Downlinks[ordinal%len(class.Downlinks)]
	}
	link = e.Network.Link.Override(link)
	if bounds := e.Network.LossRange; bounds[1] > 0 {
		link.Loss = bounds[0] + random.Float64()*(bounds[1]-bounds[0])
	}
	return trace.Node{Role: role, Link: e.scaleLink(link), Quota: class.Quota, CacheSize: scale(class.CacheSize, e.Scale)}
}

func (e *expander) scaleLink(link trace.Link) trace.Link {
	link.Uplink, link.Downlink, link.CrossRate = scale(link.Uplink, e.Scale), scale(link.Downlink, e.Scale), scale(link.CrossRate, e.Scale)
	return link
}

func (e *expander) buildNAT(natType string) trace.NAT {
	return trace.NAT{Type: natType, Timeout: e.Network.NATTimeout, TableLimit: e.Network.NATTableLimit}
}

// clientDeckSize is the number of clients over which the shares of a clientSource are exact.
const clientDeckSize = 20

// clientSource adds clients in the stated shares of uplinks, NAT types and versions.
type clientSource struct {
	expander           *expander
	random             *rand.Rand
	natTypes, versions []int
	count              int
}

func (e *expander) newClientSource(purpose string, index int) *clientSource {
	return &clientSource{expander: e, random: e.newRandom("clients/"+purpose, index)}
}

func (s *clientSource) addClient(role trace.Role) int {
	e, config := s.expander, s.expander.Clients
	position := s.count % clientDeckSize
	if position == 0 {
		strictShare := config.NATShare * config.StrictShare
		s.natTypes = dealIndexes(s.random, clientDeckSize, 1-config.NATShare, config.NATShare-strictShare, strictShare)
		s.versions = dealIndexes(s.random, clientDeckSize, config.Versions[:]...)
	}
	node := e.buildNode(s.random, role, config.Class, s.count)
	node.Version, node.Region = s.versions[position]+1, drawIndex(s.random, e.Network.RegionShares)
	if natType := []string{"", trace.NATCone, trace.NATStrict}[s.natTypes[position]]; natType != "" {
		node.NAT = e.buildNAT(natType)
	}
	s.count++
	return e.addNode(node)
}

func (e *expander) addSeeders() {
	if !slices.ContainsFunc(e.trace.Files, func(file trace.File) bool { return file.Preloaded }) {
		return
	}
	random := e.newRandom("seeders", 0)
	for range e.Catalog.SeederCount {
		e.addNode(trace.Node{
			Role: trace.RoleSeeder, Version: e.Catalog.SeederVersion,
			Region: drawIndex(random, e.Network.RegionShares), Link: trace.Link{Delay: e.Network.Delay[0]},
		})
	}
}
