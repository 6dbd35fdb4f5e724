package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// validate checks what expansion relies on. The trace is validated in turn.
func (s *Scenario) validate() error {
	shares := map[string]float64{
		"nodes.rented_share": s.Nodes.RentedShare, "nodes.nat_share": s.Nodes.NATShare,
		"nodes.provider_share": s.Nodes.ProviderShare, "nodes.full_share": s.Nodes.FullShare, "nodes.binary_share": s.Nodes.BinaryShare,
		"clients.nat_share": s.Clients.NATShare, "clients.strict_share": s.Clients.StrictShare,
		"downloads.new_share": s.Downloads.NewShare, "lookups.new_share": s.Lookups.NewShare,
		"absent.new_share": s.Absent.NewShare, "churn.availability": s.Churn.Availability,
		"overload.share": s.Overload.Share, "network.loss_range.0": s.Network.LossRange[0], "network.loss_range.1": s.Network.LossRange[1],
	}
	for index, fault := range s.Faults {
		shares[fmt.Sprintf("faults.%d.select.share", index)] = fault.Select.Share
		shares[fmt.Sprintf("faults.%d.bridge_share", index)] = fault.BridgeShare
		if fault.BridgeShare > 0 && (fault.Kind != trace.Partition || fault.Duration <= fault.BridgeDuration) {
			return fmt.Errorf("faults.%d.bridge_share needs a partition whose duration exceeds bridge_duration", index)
		}
	}
	for index, stream := range s.Streams {
		shares[fmt.Sprintf("streams.%d.new_session_share", index)] = stream.NewSessionShare
		if stream.IdentityCount < 1 || stream.Size < 1 || stream.Size > chunk.MaxSize {
			return fmt.Errorf("streams.%d needs a positive identity_count and a size of at most one chunk", index)
		}
	}
	for name, share := range shares {
		if share < 0 || share > 1 {
			return fmt.Errorf("%s is %v, outside [0, 1]", name, share)
		}
	}
	return cmp.Or(s.validateNodes(), s.validateWorkload(),
		validateWeights("network.region_shares", s.Network.RegionShares),
		validateWeights("nodes.versions", s.Nodes.Versions[:]), validateWeights("clients.versions", s.Clients.Versions[:]))
}

func (s *Scenario) validateNodes() error {
	regionCount := len(s.Network.RegionShares)
	hasWrongLength := func(row []trace.Seconds) bool { return len(row) != regionCount }
	switch {
	case s.Scale <= 0 || s.TimeScale <= 0:
		return fmt.Errorf("scale %v and time_scale %v must be positive", s.Scale, s.TimeScale)
	case s.Nodes.Count < 1 || s.Nodes.BootstrapCount < 1:
		return fmt.Errorf("nodes.count %d and nodes.bootstrap_count %d must be positive", s.Nodes.Count, s.Nodes.BootstrapCount)
	case s.Nodes.RentedShare+s.Nodes.NATShare > 1:
		return errors.New("nodes.rented_share and nodes.nat_share exceed 1: a rented node is never behind NAT")
	case len(s.Network.RegionDelays) != regionCount || slices.ContainsFunc(s.Network.RegionDelays, hasWrongLength):
		return fmt.Errorf("network.region_delays must be %d by %d, to match network.region_shares", regionCount, regionCount)
	case s.Nodes.Quotas != Sizes{} && !s.Nodes.Quotas.isValid():
		return errors.New("nodes.quotas needs 0 < min <= median <= max")
	case s.Churn.MeanSession > 0 && s.Churn.Availability == 0:
		return errors.New("churn.availability must be positive")
	case s.Overload.Share > 0 && s.Overload.MeanDuration <= 0:
		return errors.New("overload.mean_duration must be positive")
	}
	return nil
}

func (s *Scenario) validateWorkload() error {
	uploadSizes := cmp.Or(s.Uploads.Sizes, s.Catalog.Sizes)
	hasZeroUplink := len(s.Clients.Uplinks) == 0 || slices.Min(s.Clients.Uplinks) <= 0
	switch {
	case s.Downloads.Rate > 0 && (s.Catalog.Size <= s.Catalog.LargeFileSize || !s.Catalog.Sizes.isValid()):
		return errors.New("downloads need catalog.size above catalog.large_file_size, and 0 < min <= median <= max in catalog.sizes")
	case s.Surge != Surge{} && (s.Surge.At < s.Timing.LoadStart || s.Surge.Factor <= 0):
		return errors.New("surge needs a positive factor, and cannot begin before timing.load_start")
	case s.Uploads.UploaderCount > 0 && !uploadSizes.isValid():
		return errors.New("uploads need 0 < min <= median <= max in uploads.sizes")
	case s.Uploads.UploaderCount > 0 && s.Uploads.Rate == 0 && hasZeroUplink:
		return errors.New("continuous uploads need limited clients.uplinks")
	case s.Focus.Uploads && uploadSizes.Max > chunk.MaxSize:
		return errors.New("focus.uploads needs uploads.sizes.max of at most one chunk")
	case len(s.Crowds) > 0 && s.Crowds[0].SameFile, len(s.Streams) > 0 && s.Streams[0].SameFile:
		return errors.New("same_file needs an earlier crowd or stream")
	case s.Focus.LookupRate > 0 && len(s.Streams) == 0:
		return errors.New("focus.lookup_rate needs a stream")
	case s.Lookups.Size < minLookupSize || s.Lookups.Size > chunk.MaxSize:
		return fmt.Errorf("lookups.size %d is outside %d to %d", s.Lookups.Size, minLookupSize, chunk.MaxSize)
	case s.Density.PrefixBits > trace.MaxPrefixBits:
		return fmt.Errorf("density.prefix_bits %d is above %d", s.Density.PrefixBits, trace.MaxPrefixBits)
	case s.SignerTrials != nil && s.SignerTrials.LaneCount < 1:
		return errors.New("signer_trials.lane_count must be positive")
	}
	return nil
}

// minLookupSize keeps the keys of random chunks distinct.
const minLookupSize = 16

func (s Sizes) isValid() bool {
	return 0 < s.Min && s.Min <= s.Median && s.Median <= s.Max && (s.Min < s.Max || s.Sigma == 0)
}

func validateWeights(name string, weights []float64) error {
	if len(weights) == 0 || slices.Min(weights) < 0 || slices.Max(weights) == 0 {
		return fmt.Errorf("%s is %v, expected non-negative weights with a positive sum", name, weights)
	}
	return nil
}
