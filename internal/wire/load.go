package wire

import (
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/transport"
)

// flowCountScale is the LoadReport.FlowCount of one reader.
const flowCountScale = 16

// LoadReport is the part of an answer to Get that describes the sender's uplink.
type LoadReport struct {
	// UplinkRate is the body bytes per second that uploads and repair leave for reads. 0 means unknown.
	UplinkRate uint32 `cbor:"16,keyasint,omitempty"`
	// FlowCount is the result of GetFlowCount, in sixteenths.
	FlowCount uint32 `cbor:"17,keyasint,omitempty"`
}

// NewLoadReport returns the report for a request at position.
func NewLoadReport(position transport.ReadPosition) LoadReport {
	return LoadReport{UplinkRate: EncodeRate(float64(position.UplinkRate)), FlowCount: uint32(math.Round(position.FlowCount * flowCountScale))}
}

// EncodeRate clamps a rate in bytes per second to the range of the fields that carry one.
func EncodeRate(rate float64) uint32 { return uint32(min(max(rate, 0), math.MaxUint32)) }

// GetFlowCount returns the number of other readers that wait for the uplink, averaged over a second.
func (r LoadReport) GetFlowCount() float64 { return float64(r.FlowCount) / flowCountScale }

// AddRelayLoad returns the header of a relayed answer to Get, with a report for both hops: the flows
// add up, and the lower rate counts. A header that is not a valid Data or Reject stays as it is.
func AddRelayLoad(messageType transport.MessageType, header []byte, relay LoadReport) []byte {
	if messageType != TypeData && messageType != TypeReject {
		return header
	}
	// Decoding into a map keeps the fields of later versions.
	var fields map[int]cbor.RawMessage
	var report LoadReport
	if cbor.Unmarshal(header, &fields) != nil || cbor.Unmarshal(header, &report) != nil {
		return header
	}
	report.FlowCount += min(relay.FlowCount, math.MaxUint32-report.FlowCount)
	if relay.UplinkRate > 0 {
		report.UplinkRate = min(report.UplinkRate, relay.UplinkRate)
	}
	// These values have just been decoded, so encoding and merging them cannot fail.
	encoded, _ := cbor.Marshal(report)
	_ = cbor.Unmarshal(encoded, &fields)
	header, _ = cbor.Marshal(fields)
	return header
}
