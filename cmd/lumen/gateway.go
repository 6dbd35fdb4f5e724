package main

import (
	"cmp"
	"context"
	"math"
	"os"
	"regexp"
	"runtime/debug"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/diskcache"
	"github.com/lumen-archive/lumen/internal/gateway"
)

var hostNamePattern = regexp.MustCompile(`^([A-Za-z0-9-]+\.?)*$`)

type gatewayCommand struct {
	Listen            socketAddress `default:"127.0.0.1:8080" placeholder:"ADDRESS" help:"TCP address, as IP:PORT, or :PORT for every interface (default: ${default})."`
	Domain            string        `placeholder:"NAME" help:"Host name of the gateway, such as example.org. Sites are then served at CID.lumen.NAME."`
	MaxRequests       *int          `placeholder:"COUNT" help:"Requests in progress; further ones get status 429 (default: as many as the memory and the bandwidth allow)."`
	MaxClientRequests int           `default:"32" placeholder:"COUNT" help:"Requests in progress from one address other than loopback (default: ${default})."`
	Memory            byteSize      `default:"512MiB" placeholder:"SIZE" help:"Memory for the cache and for all downloads' read-ahead (default: ${default})."`
	CacheDirectory    string        `name:"cache-dir" type:"path" placeholder:"DIR" help:"Also cache content in this directory, across restarts."`
	CacheSize         byteSize      `default:"10GiB" placeholder:"SIZE" help:"The most that --cache-dir holds (default: ${default})."`
	Title             string        `default:"Lumen archive" placeholder:"TEXT" help:"The archive's name on the gateway's pages (default: ${default})."`
	Index             bool          `negatable:"" default:"true" help:"Keep a search index in --index-dir; without one, searches match only names (default: true)."`
	indexFlags
	denylistFlag
	fetchFlags
}

const (
	// programMemory is resident, but outside the runtime's limit: mostly the executable's pages.
	programMemory = 24 << 20
	// baseMemory is the runtime's memory without requests, with room for garbage.
	baseMemory = 8 << 20
	// burstMemory is for what any load takes: the socket's buffers, hash lists, and recycled buffers of the wrong size.
	// Without it the collector reaches its CPU limit, and lets the heap exceed the runtime's limit.
	burstMemory = 28 << 20
	// requestMemory is what a request and its share of the idle connections take beyond the client's budget.
	requestMemory = 56 << 10
	// garbageDivisor leaves the collector one in so many bytes of the client's budget. Content is in pooled buffers, and makes no garbage.
	garbageDivisor = 4
	// gatewayGCPercent spares a gateway with a small heap most collections. The runtime's limit bounds a large one.
	gatewayGCPercent = 400
	// minGatewayConnections lets a small gateway keep the idle connections of a few dozen browsers.
	minGatewayConnections = 512
)

// gatewayLimits divide --memory.
type gatewayLimits struct {
	clientMemory, runtimeMemory int64
	connectionCount             int
}

// getMaxRequests returns 0 if the flag is not set.
func (cmd *gatewayCommand) getMaxRequests() int { return *cmp.Or(cmd.MaxRequests, new(0)) }

// computeLimits keeps the process within twice --memory, as far as the smallest client allows.
func (cmd *gatewayCommand) computeLimits() gatewayLimits {
	limits := gatewayLimits{clientMemory: int64(cmd.Memory)}
	maxRuntimeMemory := 2*limits.clientMemory - limits.clientMemory/32 - programMemory
	for {
		requestCount := min(cmp.Or(cmd.getMaxRequests(), gateway.CountAdmissibleRequests(int(limits.clientMemory))), math.MaxInt32/2)
		// Requests beyond the limit need connections too, to be refused.
		limits.connectionCount = max(requestCount/2*3, minGatewayConnections)
		// A --max-requests far above the load must not take the memory of the cache.
		requestCount = min(requestCount, gateway.CountAdmissibleRequests(int(cmd.Memory)))
		neededMemory := baseMemory + limits.clientMemory + limits.clientMemory/garbageDivisor + int64(requestCount)*requestMemory
		if neededMemory+burstMemory <= maxRuntimeMemory || limits.clientMemory == lumen.MinMemoryLimit {
			limits.runtimeMemory = max(neededMemory, maxRuntimeMemory)
			return limits
		}
		limits.clientMemory = max(limits.clientMemory-1<<20, lumen.MinMemoryLimit)
	}
}

func (cmd *gatewayCommand) Run(ctx context.Context, c *console) error {
	if cmd.MaxRequests != nil && *cmd.MaxRequests < 1 {
		return newUsageError("--max-requests is %d, expected at least 1", *cmd.MaxRequests)
	}
	if cmd.MaxClientRequests < 1 {
		return newUsageError("--max-client-requests is %d, expected at least 1", cmd.MaxClientRequests)
	}
	if !hostNamePattern.MatchString(cmd.Domain) {
		return newUsageError("--domain is %q, expected a host name such as example.org, without a scheme or port", cmd.Domain)
	}
	if cmd.Memory < lumen.MinMemoryLimit || cmd.Memory > math.MaxInt/2 {
		return newUsageError("--memory is %d bytes, expected %d to %d", int64(cmd.Memory), lumen.MinMemoryLimit, math.MaxInt/2)
	}
	if cmd.CacheSize < diskcache.MinLimit {
		return newUsageError("--cache-size is %d bytes, expected at least %d", int64(cmd.CacheSize), diskcache.MinLimit)
	}
	limits := cmd.computeLimits()
	cmd.memoryLimit = int(limits.clientMemory)
	// With a small --memory, the unused parts of huge pages would matter.
	hasAmpleMemory := os.Getenv("GOMEMLIMIT") == "" && limits.clientMemory == int64(cmd.Memory)
	if hasAmpleMemory {
		adviseHugePages(int(min(limits.runtimeMemory/8*7, math.MaxInt/2)))
	}
	client, err := cmd.openClient(ctx, c)
	if err != nil {
		return err
	}
	defer client.Close()
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limits.runtimeMemory)
	}
	if hasAmpleMemory && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gatewayGCPercent)
	}
	logger := c.newLogger(cmd.LogLevel)
	options := lumen.GatewayOptions{Domain: cmd.Domain, Title: cmd.Title, MaxRequests: cmd.getMaxRequests(), MaxClientRequests: cmd.MaxClientRequests, Logger: logger}
	if cmd.CacheDirectory != "" {
		if options.DiskCache, err = lumen.OpenDiskCache(cmd.CacheDirectory, int64(cmd.CacheSize), logger); err != nil {
			return err
		}
		defer options.DiskCache.Close()
	}
	if cmd.Index {
		// Downloads need no index, so a read-only or full disk does not stop the gateway.
		if options.SearchIndex, err = cmd.openIndex(client, logger, nil); err != nil {
			logger.Error("searches will match only names; set --index-dir or --no-index", "error", err)
		} else {
			defer options.SearchIndex.Close()
		}
	}
	closeDenylist, err := cmd.applyDenylist(client, logger, func(denylist *lumen.Denylist) { options.Denylist = denylist })
	if err != nil {
		return err
	}
	defer closeDenylist()
	listener, err := listenHTTP(cmd.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	url := formatURL(listener)
	serveCtx, stopServing := context.WithCancelCause(ctx)
	defer stopServing(nil)
	go func() { // Standard output can be the pipe of a blocked log.
		if err := c.printResult(map[string]string{"url": url}, "Serving %slumen/CID/PATH\n", url); err != nil {
			stopServing(err)
		}
	}()
	notifySupervisor(logger, daemon.SdNotifyReady)
	if err := serveHTTP(serveCtx, listener, client.NewGateway(options), limits.connectionCount, logger); err != nil || ctx.Err() != nil {
		return err
	}
	return context.Cause(serveCtx)
}
