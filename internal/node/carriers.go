package node

import (
	"fmt"
	"net/netip"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/nat"
)

// CarrierStatus describes the carriers that a node accepts. It is zero if there are none.
type CarrierStatus struct {
	carrier.Status
	Advertised identity.Carriers
	// Unreachable is the public address of a TCP listener that peers have failed to connect to.
	Unreachable netip.AddrPort
}

// carrierServices are nil unless the node accepts carriers.
type carrierServices struct{ carrierAdvertiser *nat.CarrierAdvertiser }

func (n *Node) createCarriers() {
	if n.config.Carriers == nil {
		return
	}
	n.carrierAdvertiser = &nat.CarrierAdvertiser{Endpoint: n.endpoint, Server: n.config.Carriers}
	n.carrierAdvertiser.Start()
	n.addWorker(n.carrierAdvertiser.Run)
	n.addProblemSource(func() []Problem { return listCarrierProblems(n.config.Carriers.GetStatus()) })
	n.config.Carriers.Serve(n.endpoint.Transport)
}

func listCarrierProblems(status carrier.Status) (problems []Problem) {
	for _, listener := range []carrier.ListenerStatus{status.TCP, status.HTTPS} {
		if listener.Error != nil {
			message := fmt.Sprintf("readers without UDP cannot connect to TCP port %d: %v; free or permit the port, and restart", listener.Address.Port(), listener.Error)
			problems = append(problems, Problem{Code: "tcp_listen_failed", Message: message})
		}
	}
	return problems
}

// GetCarrierStatus does no I/O.
func (n *Node) GetCarrierStatus() CarrierStatus {
	if n.config.Carriers == nil {
		return CarrierStatus{}
	}
	record, _ := n.endpoint.Self.GetRecord()
	return CarrierStatus{Status: n.config.Carriers.GetStatus(), Advertised: record.Carriers, Unreachable: n.carrierAdvertiser.GetUnreachable()}
}
