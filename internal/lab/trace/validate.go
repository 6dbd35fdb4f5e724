package trace

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// MaxVersion is the newest protocol version that a trace may name.
const MaxVersion = 3

// MaxPrefixBits bounds Density.PrefixBits, and so the search for a key in its range.
const MaxPrefixBits = 10

// Validate checks that every reference resolves and every value is in range.
func (t *Trace) Validate() error {
	if err := t.Header.validate(); err != nil {
		return fmt.Errorf("header: %w", err)
	}
	for index, node := range t.Nodes {
		if err := t.validateNode(index, node); err != nil {
			return fmt.Errorf("node %d: %w", index, err)
		}
	}
	if !slices.ContainsFunc(t.Nodes, func(node Node) bool { return node.Bootstrap }) {
		return errors.New("no node is a bootstrap peer")
	}
	hasSeeder := slices.ContainsFunc(t.Nodes, func(node Node) bool { return node.Role == RoleSeeder })
	for index, file := range t.Files {
		switch {
		case file.ID != index:
			return fmt.Errorf("file %d: id is %d; files count from 0, in order", index, file.ID)
		case file.Size < 0:
			return fmt.Errorf("file %d: size %d is negative", index, file.Size)
		case file.Preloaded && !hasSeeder:
			return fmt.Errorf("file %d is preloaded, but no node is a seeder", index)
		}
	}
	usedTransients := map[int]bool{}
	for index, operation := range t.Operations {
		if err := t.validateOperation(index+1, operation, usedTransients); err != nil {
			return fmt.Errorf("operation %d: %w", index+1, err)
		}
	}
	for index, fault := range t.Faults {
		if err := t.validateFault(index+1, fault); err != nil {
			return fmt.Errorf("fault %d: %w", index+1, err)
		}
	}
	return nil
}

func (h Header) validate() error {
	if h.Format != Format {
		return fmt.Errorf("format is %d, expected %d", h.Format, Format)
	}
	if min(h.Timing.Settle, h.Timing.WarmUp, h.Timing.Measure, h.Timing.MaxDrain) < 0 {
		return fmt.Errorf("timing %+v has a negative duration", h.Timing)
	}
	if h.Density.PrefixBits < 0 || h.Density.PrefixBits > MaxPrefixBits {
		return fmt.Errorf("density.prefix_bits %d is outside 0 to %d", h.Density.PrefixBits, MaxPrefixBits)
	}
	if ratio := h.Density.FillRatio; ratio < 0 || ratio > 1 || ratio > 0 && h.Density.ChunksPerNode+h.Density.PrefixBits > 0 {
		return fmt.Errorf("density.fill_ratio is %v, expected 0 to 1, and neither chunks_per_node nor prefix_bits with it", ratio)
	}
	for region, row := range h.RegionDelays {
		if len(row) != len(h.RegionDelays) || slices.Min(row) < 0 {
			return fmt.Errorf("region_delays[%d] is %v, expected %d non-negative delays", region, row, len(h.RegionDelays))
		}
	}
	for key, text := range h.Goals {
		if _, err := ParseGoal(text); err != nil {
			return fmt.Errorf("goal for %s: %w", key, err)
		}
	}
	return nil
}

func (t *Trace) validateNode(id int, node Node) error {
	switch {
	case node.ID != id:
		return fmt.Errorf("id is %d; nodes count from 0, in order", node.ID)
	case !slices.Contains([]Role{RoleStorage, RoleClient, RoleSpare, RoleTransient, RoleSeeder}, node.Role):
		return fmt.Errorf("unknown role %q", node.Role)
	case node.Version < 1 || node.Version > MaxVersion:
		return fmt.Errorf("version %d is outside 1 to %d", node.Version, MaxVersion)
	case node.Region < 0 || node.Region >= max(len(t.Header.RegionDelays), 1):
		return fmt.Errorf("region %d is not in region_delays", node.Region)
	case !slices.Contains([]string{"", NATCone, NATStrict}, node.NAT.Type):
		return fmt.Errorf("unknown NAT type %q", node.NAT.Type)
	case node.Bootstrap && (node.Role != RoleStorage || node.NAT.Type != ""):
		return errors.New("a bootstrap peer must be a reachable storage node")
	case node.Role != RoleStorage && (node.Binary != "" || node.JoinAt != 0 || node.Subnet != 0):
		return errors.New("binary, join_at and subnet apply only to storage nodes")
	case node.Subnet < 0 || node.JoinAt < 0:
		return fmt.Errorf("subnet %d or join_at %v is negative", node.Subnet, node.JoinAt)
	}
	return node.Link.validate()
}

func (l Link) validate() error {
	if min(l.Uplink, l.Downlink, l.CrossRate) < 0 || min(l.Queue, l.Delay, l.Jitter) < 0 {
		return fmt.Errorf("link %+v has a negative rate or delay", l)
	}
	if min(l.Loss, l.BurstLoss, l.Reorder) < 0 || max(l.Loss, l.BurstLoss, l.Reorder) >= 1 {
		return fmt.Errorf("link loss %v, burst_loss %v or reorder %v is outside [0, 1)", l.Loss, l.BurstLoss, l.Reorder)
	}
	return nil
}

func (t *Trace) validateOperation(id int, operation Operation, usedTransients map[int]bool) error {
	switch {
	case operation.ID != id:
		return fmt.Errorf("id is %d; operations count from 1, in order", operation.ID)
	case !slices.Contains([]OperationKind{Download, Lookup, Upload, Stream, Playback, Publish, Resolve, Survey}, operation.Kind):
		return fmt.Errorf("unknown kind %q", operation.Kind)
	case operation.Node < 0 || operation.Node >= len(t.Nodes):
		return fmt.Errorf("node %d does not exist", operation.Node)
	case operation.File < 0 || operation.File >= len(t.Files):
		return fmt.Errorf("file %d does not exist", operation.File)
	case operation.After < 0 || operation.After >= id:
		return fmt.Errorf("after is %d, expected an earlier operation", operation.After)
	case operation.At < 0 || operation.Delay < 0:
		return fmt.Errorf("at %v or delay %v is negative", operation.At, operation.Delay)
	case (operation.Kind == Stream || operation.Kind == Playback) && (operation.Rate <= 0 || operation.Duration <= 0):
		return errors.New("a stream needs a positive rate and duration")
	case operation.Kind == Stream && t.Files[operation.File].Size > chunk.MaxSize:
		return fmt.Errorf("a stream's file must fit one chunk of %d bytes", chunk.MaxSize)
	}
	node := t.Nodes[operation.Node]
	switch {
	case node.Role != RoleClient && node.Role != RoleTransient:
		return fmt.Errorf("node %d has role %s, expected %s or %s", node.ID, node.Role, RoleClient, RoleTransient)
	case usedTransients[node.ID]:
		return fmt.Errorf("transient node %d already has an operation", node.ID)
	}
	usedTransients[node.ID] = node.Role == RoleTransient
	return nil
}

func (t *Trace) validateFault(id int, fault Fault) error {
	switch {
	case fault.ID != id:
		return fmt.Errorf("id is %d; faults count from 1, in order", fault.ID)
	case min(fault.After, fault.Until) < 0 || max(fault.After, fault.Until) > len(t.Operations):
		return fmt.Errorf("after %d or until %d is not an operation", fault.After, fault.Until)
	case fault.Duration < 0 || fault.Delay < 0:
		return fmt.Errorf("duration %v or delay %v is negative", fault.Duration, fault.Delay)
	case len(fault.Signers) > 0 && (slices.Min(fault.Signers) < 0 || !t.isUploaded(fault.File) || fault.At < 0):
		return fmt.Errorf("file %d has no signers of ranks %v at time %v", fault.File, fault.Signers, fault.At)
	case fault.Kind == Restore && fault.Duration == 0 && fault.Until == 0:
		return errors.New("a restore fault needs a duration or until")
	}
	for _, node := range slices.Concat(fault.Nodes, fault.Bridges) {
		if node < 0 || node >= len(t.Nodes) {
			return fmt.Errorf("node %d does not exist", node)
		}
		if t.Nodes[node].Role != RoleStorage && !fault.Kind.IsLinkFault() {
			return fmt.Errorf("kind %s needs a storage node, and node %d has role %s", fault.Kind, node, t.Nodes[node].Role)
		}
	}
	return fault.validate()
}

func (t *Trace) isUploaded(file int) bool {
	isUpload := func(operation Operation) bool { return operation.Kind == Upload && operation.File == file }
	return file >= 0 && file < len(t.Files) && (t.Files[file].Preloaded || slices.ContainsFunc(t.Operations, isUpload))
}

func (e Effect) validate() error {
	switch e.Kind {
	case Stop, Crash, PowerLoss, Destroy, Pause, Restore, Drain, Clock, DiskFull, Outage, Partition, Rebind, Address:
	case Corrupt, CPULimit:
		if e.Share <= 0 || e.Share > 1 {
			return fmt.Errorf("share %v is outside (0, 1]", e.Share)
		}
	case Version:
		if e.Version < 0 || e.Version > MaxVersion {
			return fmt.Errorf("version %d is outside 1 to %d", e.Version, MaxVersion)
		}
	case DiskStall:
		if e.Stall[0] < 0 || e.Stall[1] <= 0 || e.Stall[1] < e.Stall[0] {
			return fmt.Errorf("stall %v is not a range of durations", e.Stall)
		}
	case LinkChange:
		return e.Link.validate()
	default:
		return fmt.Errorf("unknown kind %q", e.Kind)
	}
	return nil
}
