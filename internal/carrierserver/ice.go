package carrierserver

import (
	"net/netip"
	"strings"

	"github.com/pion/stun/v4"

	"github.com/lumen-archive/lumen/internal/carrier"
)

// maxBindingRequestSize is several times that of a browser.
const maxBindingRequestSize = 512

var icePassword = stun.NewShortTermIntegrity(carrier.ICEPassword)

// bindingRequest is an ICE connectivity check (RFC 8445, section 7). The node is an ICE-lite agent, which only answers.
type bindingRequest struct {
	transactionID [stun.TransactionIDSize]byte
	// agent identifies the browser's peer connection on all of its paths: its username fragment and its tiebreaker.
	agent string
}

func parseBindingRequest(packet []byte) (_ bindingRequest, isValid bool) {
	message := stun.Message{Raw: packet}
	if len(packet) > maxBindingRequestSize || message.Decode() != nil || message.Type != stun.BindingRequest {
		return bindingRequest{}, false
	}
	// A missing attribute is empty.
	username, _ := message.Get(stun.AttrUsername)
	tiebreaker, _ := message.Get(stun.AttrICEControlling)
	fragment, isForNode := strings.CutPrefix(string(username), carrier.ICEUsername+":")
	request := bindingRequest{transactionID: message.TransactionID, agent: fragment + string(tiebreaker)}
	return request, isForNode && icePassword.Check(&message) == nil
}

// buildResponse tells the browser its address remote. A refusal revokes its consent (RFC 7675, section 5.2), which
// ends its peer connection.
func (r bindingRequest) buildResponse(remote netip.AddrPort, isRefusal bool) []byte {
	messageType, outcome := stun.BindingSuccess, stun.Setter(&stun.XORMappedAddress{IP: remote.Addr().AsSlice(), Port: int(remote.Port())})
	if isRefusal {
		messageType, outcome = stun.BindingError, stun.ErrorCodeAttribute{Code: stun.CodeForbidden}
	}
	// No setter fails for a valid address.
	return stun.MustBuild(stun.NewTransactionIDSetter(r.transactionID), messageType, outcome, icePassword, stun.Fingerprint).Raw
}
