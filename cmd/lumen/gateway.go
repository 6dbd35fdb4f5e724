package main

import (
	"context"
	"math"
	"os"
	"regexp"
	"runtime/debug"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/lumen-archive/lumen"
)

var hostNamePattern = regexp.MustCompile(`^([A-Za-z0-9-]+\.?)*$`)

type gatewayCommand struct {
	Listen            socketAddress `default:"127.0.0.1:8080" placeholder:"ADDRESS" help:"TCP address, as IP:PORT, or :PORT for every interface (default: ${default})."`
	Domain            string        `placeholder:"NAME" help:"Host name of the gateway, such as example.org. Sites are then served at CID.lumen.NAME."`
	MaxRequests       int           `default:"128" placeholder:"COUNT" help:"Requests in progress; further ones get status 429 (default: ${default})."`
	MaxClientRequests int           `default:"32" placeholder:"COUNT" help:"Requests in progress from one address other than loopback (default: ${default})."`
	Memory            byteSize      `default:"512MiB" placeholder:"SIZE" help:"Memory for the cache and for all downloads' read-ahead (default: ${default})."`
	denylistFlag
	fetchFlags
}

const (
	// programMemory is resident, but outside the runtime's limit: mostly the executable's pages.
	programMemory = 24 << 20
	// baseMemory is the runtime's memory without requests, with room for garbage.
	baseMemory = 8 << 20
	// requestMemory is what a request takes beyond the client's budget, with the smallest buffer.
	requestMemory = 128 << 10
)

// divideMemory returns the limits of the client and of the runtime that keep the process within twice --memory.
func (cmd *gatewayCommand) divideMemory() (clientLimit, runtimeLimit int64) {
	memory, overhead := int64(cmd.Memory), baseMemory+int64(min(cmd.MaxRequests, maxConnections))*requestMemory
	runtimeLimit = max(min(memory/3*5, 2*memory-programMemory), lumen.MinMemoryLimit+overhead)
	return max(min(memory, (runtimeLimit-overhead)/4*3), lumen.MinMemoryLimit), runtimeLimit
}

func (cmd *gatewayCommand) Run(ctx context.Context, c *console) error {
	if min(cmd.MaxRequests, cmd.MaxClientRequests) < 1 {
		return newUsageError("--max-requests is %d and --max-client-requests is %d, expected at least 1", cmd.MaxRequests, cmd.MaxClientRequests)
	}
	if !hostNamePattern.MatchString(cmd.Domain) {
		return newUsageError("--domain is %q, expected a host name such as example.org, without a scheme or port", cmd.Domain)
	}
	if cmd.Memory < lumen.MinMemoryLimit || cmd.Memory > math.MaxInt/2 {
		return newUsageError("--memory is %d bytes, expected %d to %d", int64(cmd.Memory), lumen.MinMemoryLimit, math.MaxInt/2)
	}
	clientLimit, runtimeLimit := cmd.divideMemory()
	cmd.memoryLimit = int(clientLimit)
	client, err := cmd.openClient(ctx, c)
	if err != nil {
		return err
	}
	defer client.Close()
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(runtimeLimit)
	}
	logger := c.newLogger(cmd.LogLevel)
	options := lumen.GatewayOptions{Domain: cmd.Domain, MaxRequests: cmd.MaxRequests, MaxClientRequests: cmd.MaxClientRequests, Logger: logger}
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
	if err := serveHTTP(serveCtx, listener, client.NewGateway(options), logger); err != nil || ctx.Err() != nil {
		return err
	}
	return context.Cause(serveCtx)
}
