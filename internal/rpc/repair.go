package rpc

import "github.com/lumen-archive/lumen/internal/wire"

// ChooseRepairRows returns the wire.Get.RepairRows for a response of size bytes from target, whose caller would have to
// wait for a retransmission. downlinkRate is in bytes per second. A relay does not pass repair rows on.
func (e *Endpoint) ChooseRepairRows(target wire.Contact, size int, downlinkRate float64) uint8 {
	exchangeKey, err := e.deriveExchangeKey(target.Key)
	if err != nil || target.Via != nil {
		return 0
	}
	return uint8(e.Transport.ChooseRepairRowCount(exchangeKey, size, downlinkRate))
}
