// Package node assembles the services into a running storage node or client. The public API and
// the testbed are both built on it.
package node

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/server"
	"github.com/lumen-archive/lumen/internal/transport"
)

// Node is safe for concurrent use.
type Node struct {
	config Config
	storageServices
	networkServices
	recordServices
	replicaServices
	voterServices
	catalogServices
	servingServices
	carrierServices
	downloader     *download.Downloader
	server         *server.Server
	localReader    *localReader
	authorizations *authorizationFinder

	problemSources []func() []Problem
	// pendingWorkers start once every service exists.
	pendingWorkers []func(context.Context)

	// ctx ends when Close begins. Close then waits for workers, and runs closers in reverse.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	workers   sync.WaitGroup
	closers   []func() error
	closeOnce func() error
}

// Start returns at once, and joins the network in the background. Fetches work immediately.
func Start(config Config) (*Node, error) {
	n := &Node{config: config}
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	n.closeOnce = sync.OnceValue(n.close)
	if err := n.open(); err != nil {
		_ = config.Conn.Close()
		return nil, errors.Join(err, n.Close())
	}
	n.startServices()
	return n, nil
}

func (n *Node) open() error {
	if err := n.config.applyDefaults(); err != nil {
		return err
	}
	key, err := n.openStorage()
	if err != nil {
		return err
	}
	if err := n.openCache(); err != nil {
		return err
	}
	return n.openEndpoint(key)
}

func (n *Node) startServices() {
	if n.store != nil {
		_ = MarkKeyUsed(n.config.DataDirectory) // Only earlier releases read the marker.
	}
	n.revocationExchange = newRevocationExchange(n.revocations, n.config.Network, n.endpoint)
	n.createCarriers()
	n.createRecords()
	n.createDownloader()
	n.createMembership()
	n.createVoters()
	n.createCatalog()
	n.createStorageServices()
	n.createMaintenance()
	n.createServer()
	n.endpoint.Serve()
	for _, run := range n.pendingWorkers {
		n.workers.Go(func() { run(n.ctx) })
	}
}

func (n *Node) createServer() {
	config := server.Config{Endpoint: n.endpoint, Authorizer: n.authorizer, Logger: n.config.Logger}
	n.configureServing(&config)
	if disk.IsAvailable && n.store != nil {
		config.Storage = &server.Storage{StoreConfig: n.getStoreConfig(), RecordConfig: n.getRecordConfig(), Map: n.finder.Map, Relay: nat.NewRelay(n.endpoint, n.finder.Map)}
		n.finder.FindAttachedRoute = config.Storage.Relay.FindAttachedRoute
		config.Storage.Relay.Carriers = n.config.Carriers
		n.revocations.changed = make(chan struct{}, 1)
		n.addWorker(func(ctx context.Context) { n.revocationExchange.runPushes(ctx, config.Storage.Relay) })
	}
	n.server = server.New(config)
	if disk.IsAvailable && n.store != nil {
		n.uploader.AddOwnRecords = n.addOwnRecords
		n.uploader.ServeForwarding(n.server)
	}
}

// addWorker may be called only during Start. run must return when its context ends.
func (n *Node) addWorker(run func(context.Context)) { n.pendingWorkers = append(n.pendingWorkers, run) }

// Close stops the node. Operations in progress fail with transport.ErrClosed.
func (n *Node) Close() error { return n.closeOnce() }

func (n *Node) close() (err error) {
	if n.membership != nil {
		n.membership.EnsureReferrals(n.ctx)
	}
	n.cancel(transport.ErrClosed)
	if n.downloader != nil {
		n.downloader.Close()
	}
	n.workers.Wait()
	for _, closer := range slices.Backward(n.closers) {
		err = errors.Join(err, closer())
	}
	return err
}

// BindContext is bindContext for the calls of a client.
func (n *Node) BindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return n.bindContext(ctx)
}

// bindContext returns a context that also ends when the node closes.
func (n *Node) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(n.ctx, func() { cancel(transport.ErrClosed) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}
