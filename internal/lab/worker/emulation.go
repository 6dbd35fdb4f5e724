package worker

import (
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// deliveryTick halves the wakeups of a busy reader, and adds 0.5 ms of lateness to the default.
const deliveryTick = 2 * time.Millisecond

// stallGap is the mean time between two stalls of a disk that stalls.
const stallGap = time.Second

// ConvertDelays returns a trace's delays between regions as the emulator takes them.
func ConvertDelays(regionDelays [][]trace.Seconds) [][]time.Duration {
	delays := make([][]time.Duration, len(regionDelays))
	for region, row := range regionDelays {
		for _, delay := range row {
			delays[region] = append(delays[region], delay.Duration())
		}
	}
	return delays
}

func openLinks(init Init, fabric *netem.Fabric) (*netem.Network, error) {
	address, _ := init.Machines.LocateProcess(init.Process)
	return netem.NewNetwork(netem.Config{Seed: init.Seed, RegionDelays: ConvertDelays(init.RegionDelays), MinLinkDelay: init.MinDelay.Duration() / 2, Tick: deliveryTick, Underlay: &netem.Underlay{
		Process: init.Process, Listen: GetListenAddress(address), Locate: init.Machines.LocateProcess,
		RunID: init.RunID, MaxDatagramSize: init.MaxDatagramSize, Fabric: fabric,
	}})
}

// GetListenAddress returns the address to bind in order to receive at address. Other machines may
// know this one by an address that none of its interfaces has.
func GetListenAddress(address netip.AddrPort) netip.AddrPort {
	if address.Addr().IsLoopback() {
		return address
	}
	return netip.AddrPortFrom(netip.IPv4Unspecified(), address.Port())
}

// ConvertLink returns the emulator's form of a node's current link.
func ConvertLink(region int, conditions Conditions) netem.Link {
	link := conditions.Link
	convertDirection := func(rate trace.BitRate) netem.Direction {
		direction := netem.Direction{
			Rate: int64(rate), Queue: link.Queue.Duration(), Loss: netem.SplitLoss(link.Loss),
			BurstLoss: netem.SplitLoss(link.BurstLoss), BurstLength: link.BurstLength,
		}
		if rate > 0 {
			direction.PolicerBurst, direction.CrossRate, direction.CubicFlows = int(link.PolicerBurst), int64(link.CrossRate), link.CubicFlows
		}
		return direction
	}
	return netem.Link{
		Up: convertDirection(link.Uplink), Down: convertDirection(link.Downlink), Region: region, Delay: link.Delay.Duration(),
		Jitter: link.Jitter.Duration(), ReorderRatio: link.Reorder, MTU: link.MTU, Outage: conditions.Outage,
	}
}

// ConvertNAT returns the emulator's form of nat.
func ConvertNAT(nat trace.NAT) netem.NAT {
	return netem.NAT{Type: netem.NATType(nat.Type), Timeout: nat.Timeout.Duration(), TableLimit: nat.TableLimit}
}

func convertPartition(conditions Conditions) netem.Partition {
	if len(conditions.Side) == 0 {
		return netem.Partition{}
	}
	isOnSide := make(map[netip.Addr]bool, len(conditions.Side))
	for _, address := range conditions.Side {
		isOnSide[address] = true
	}
	return netem.Partition{Contains: func(peer netip.Addr) bool { return !isOnSide[peer] }, Outbound: true, Inbound: !conditions.OneWay}
}

func convertDisk(conditions Conditions) diskem.Conditions {
	return diskem.Conditions{
		Full: conditions.DiskFull, SyncLatency: conditions.SyncLatency.Duration(),
		SeekTime: conditions.Disk.Seek.Duration(), FlushTime: conditions.Disk.Sync.Duration(), Rate: int64(conditions.Disk.Rate),
		MinStall: conditions.DiskStall[0].Duration(), MaxStall: conditions.DiskStall[1].Duration(), StallGap: stallGap,
	}
}
