package lumen

import (
	"log/slog"
	"net/http"

	"github.com/lumen-archive/lumen/internal/gateway"
)

// GatewayOptions configures [Client.NewGateway]. The zero value is ready to use.
type GatewayOptions struct {
	// Domain is the gateway's host name. Each tree is then also served at CID.lumen.Domain, an origin
	// of its own in which scripts run. CID.lumen.localhost is always served.
	Domain string
	// MaxRequests limits the requests in progress; further ones get status 429. Zero admits one for each
	// 128 KiB of [ClientOptions.MemoryLimit].
	MaxRequests int
	// MaxClientRequests limits those of one IPv4 address or IPv6 /64, except loopback. Zero is 32.
	MaxClientRequests int
	// Denylist, if set, is refused with status 451, as takedowns are.
	Denylist *Denylist
	// Logger receives failures and, at the debug level, every request. Nil discards them.
	Logger *slog.Logger
}

// NewGateway returns the handler of `lumen gateway`, which serves verified files at /lumen/CID/PATH.
// It is valid until the client closes.
func (c *Client) NewGateway(options GatewayOptions) http.Handler {
	config := gateway.Config{
		Resolver: c.resolver, Catalog: c.getCatalog(), Domain: options.Domain,
		MaxRequests: options.MaxRequests, MaxClientRequests: options.MaxClientRequests, Logger: options.Logger,
	}
	if options.Denylist != nil {
		c.newModerationClient().ApplyGatewayDenylist(&config, options.Denylist)
	}
	return gateway.New(config)
}
