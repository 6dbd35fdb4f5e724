package gateway

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
)

var errBusy = errors.New("too many requests in progress")

// limiter bounds the requests in progress, in total and for each client.
type limiter struct {
	limit, clientLimit int

	mutex        sync.Mutex // Guards the fields below.
	count        int
	clientCounts map[netip.Prefix]int
}

func newLimiter(limit, clientLimit int) *limiter {
	return &limiter{limit: limit, clientLimit: clientLimit, clientCounts: map[netip.Prefix]int{}}
}

func (l *limiter) acquire(remoteAddress string) (release func(), err error) {
	client := identifyClient(remoteAddress)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count >= l.limit {
		return nil, fmt.Errorf("%w: the gateway's limit is %d", errBusy, l.limit)
	}
	if client.IsValid() && l.clientCounts[client] >= l.clientLimit {
		return nil, fmt.Errorf("%w: the limit for one client is %d", errBusy, l.clientLimit)
	}
	l.count++
	l.clientCounts[client]++
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.count--
		if l.clientCounts[client]--; l.clientCounts[client] == 0 {
			delete(l.clientCounts, client)
		}
	}, nil
}

// identifyClient returns the addresses of one subscriber, or the zero value for a local client.
func identifyClient(remoteAddress string) netip.Prefix {
	remote, err := netip.ParseAddrPort(remoteAddress)
	address := remote.Addr().Unmap()
	if err != nil || address.IsLoopback() {
		return netip.Prefix{}
	}
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}
