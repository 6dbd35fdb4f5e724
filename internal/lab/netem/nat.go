package netem

import (
	"cmp"
	"container/list"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"
)

// NATType is a mapping behavior of RFC 4787. Both kinds of NAT filter by address and port.
type NATType string

const (
	// NATNone is a directly reachable host.
	NATNone NATType = ""
	// NATCone uses one external port for every destination.
	NATCone NATType = "cone"
	// NATStrict uses a new external port for each destination.
	NATStrict NATType = "strict"
)

const (
	defaultNATTimeout = 30 * time.Second
	firstNATPort      = 1024
)

// NAT describes the router in front of a host. It has one mapping per remote address.
type NAT struct {
	Type NATType
	// Timeout removes a mapping that carried nothing outbound for this long. The default is 30 s.
	Timeout time.Duration
	// TableLimit bounds the mappings; a datagram that needs another is dropped. 0 is unlimited.
	TableLimit int
}

func (n NAT) validate() error {
	if n.Type != NATNone && n.Type != NATCone && n.Type != NATStrict {
		return fmt.Errorf("NAT Type %q is not %q, %q or empty", n.Type, NATCone, NATStrict)
	}
	if n.Timeout < 0 || n.TableLimit < 0 {
		return fmt.Errorf("NAT Timeout %v or TableLimit %d is negative", n.Timeout, n.TableLimit)
	}
	return nil
}

type natMapping struct {
	remote netip.AddrPort
	port   uint16
	expiry instant
}

type natTable struct {
	config   NAT
	random   *rand.Rand
	conePort uint16
	mappings map[netip.AddrPort]*list.Element
	byExpiry list.List // of *natMapping
}

// newNATTable returns nil for NATNone.
func newNATTable(config NAT, random *rand.Rand) *natTable {
	if config.Type == NATNone {
		return nil
	}
	config.Timeout = cmp.Or(config.Timeout, defaultNATTimeout)
	table := &natTable{config: config, random: random, mappings: map[netip.AddrPort]*list.Element{}}
	table.conePort = table.drawPort()
	return table
}

func (t *natTable) drawPort() uint16 {
	return uint16(firstNATPort + t.random.IntN(1<<16-firstNATPort))
}

// mapOutbound returns the external port for a datagram to remote, or false if the table is full.
func (t *natTable) mapOutbound(now instant, remote netip.AddrPort) (uint16, bool) {
	for oldest := t.byExpiry.Front(); oldest != nil && getMapping(oldest).expiry <= now; oldest = t.byExpiry.Front() {
		delete(t.mappings, getMapping(oldest).remote)
		t.byExpiry.Remove(oldest)
	}
	element := t.mappings[remote]
	if element == nil {
		if t.config.TableLimit > 0 && len(t.mappings) >= t.config.TableLimit {
			return 0, false
		}
		port := t.conePort
		if t.config.Type == NATStrict {
			port = t.drawPort()
		}
		element = t.byExpiry.PushBack(&natMapping{remote: remote, port: port})
		t.mappings[remote] = element
	}
	t.byExpiry.MoveToBack(element)
	mapping := getMapping(element)
	mapping.expiry = now + t.config.Timeout
	return mapping.port, true
}

func (t *natTable) allowsInbound(now instant, remote netip.AddrPort, port uint16) bool {
	element := t.mappings[remote]
	return element != nil && getMapping(element).port == port && now < getMapping(element).expiry
}

func getMapping(element *list.Element) *natMapping {
	mapping, _ := element.Value.(*natMapping)
	return mapping
}
