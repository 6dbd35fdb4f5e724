package node

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/server"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/survey"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Names within the data directory. The store has its own.
const (
	KeyFileName        = "node.key"
	ProvidersFileName  = "providers.db"
	cacheDirectoryName = "cache"
)

// storageServices keep replicas. A client has only the authorizer and the revocations.
type storageServices struct {
	authorizer         *identity.Authorizer
	store              *store.Store
	revocations        *revocationStore
	revocationExchange *revocationExchange
	traffic            *trafficMeter
}

func (n *Node) createStorageServices() {
	if disk.IsAvailable && n.store != nil {
		rpc.Handle(n.endpoint, func(request *rpc.Request, message *wire.MergeRevocations) {
			n.revocationExchange.handleMergeRevocations(n.ctx, request, message)
		})
		surveys := &surveyResponder{
			endpoint: n.endpoint, store: n.store, providers: n.providers, usage: survey.NewUsageServer(n.providers, n.records.GetCopiedRegion),
			release: n.config.Release, isCaughtUp: n.records.IsCaughtUp, hasDeparted: n.hasHolderDeparted,
		}
		rpc.Handle(n.endpoint, surveys.handleDescribeNode)
		space := spaceAnnouncer{store: n.store, self: n.endpoint.Self, table: n.endpoint.Table, absenceTimeout: n.config.Repair.WithDefaults().AbsenceTimeout}
		space.announceSpace(n.store.DescribeSpace()) // The first handshake has to state it.
		n.addWorker(space.runAnnouncements)
		n.addProblemSource(func() []Problem { return listStorageProblems(n.store, n.endpoint.Self) })
	}
}

func (n *Node) getStoreConfig() server.StoreConfig {
	return server.StoreConfig{Store: n.store, IsSaved: n.evidence.isSaved, AdmitsRewriter: n.repair.AdmitsRewriter}
}

// RestartRequired is closed once a storage node has to be closed and started again to use its disk.
func (n *Node) RestartRequired() <-chan struct{} { return n.store.ReopenRequired() }

// openStorage opens what the node keeps on disk or, for a client, in memory, and returns its key.
func (n *Node) openStorage() (key identity.KeyPair, err error) {
	config := &n.config
	n.authorizer = identity.NewAuthorizer(config.Network)
	n.revocations = &revocationStore{authorizer: n.authorizer, logger: config.Logger}
	if disk.IsAvailable && config.DataDirectory != "" {
		if err := n.openTables(); err != nil {
			return key, err
		}
	} else if config.PeerDirectory != "" {
		n.openRevocations(config.getPeerFile(revocationSetFileName))
	}

	switch {
	case config.Key != nil:
		return *config.Key, nil
	case config.DataDirectory == "":
		return identity.GenerateKeyPair(), nil
	}
	key, err = identity.LoadKeyPair(n.config.getDataPath(KeyFileName))
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	// Provider records name the old key, so under a new one the chunks would not be found.
	if count := n.store.GetUsage().ChunkCount; count > 0 {
		return key, fmt.Errorf("the data directory has %d chunks but no key; restore it from a backup: %w", count, err)
	}
	return CreateKey(config.DataDirectory)
}

func (n *Node) openTables() (err error) {
	config := &n.config
	budget := divideQuota(config)
	n.store, err = store.Open(store.Config{
		FS: config.FS, Directory: config.DataDirectory, Quota: budget.chunkBytes, Now: config.Now, Logger: config.Logger,
		OnCorrupt:           n.reportCorrupt,
		VerifyAuthorization: n.authorizer.Verify,
		IsSuspended:         func() bool { return n.endpoint.Self.HasDuplicate() },
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.store.Close)
	config.FS = n.store.GuardMountPoint()
	binding := networkBinding{networkID: config.Network.ID, fs: config.FS, directory: config.DataDirectory, store: n.store, logger: config.Logger}
	if err := binding.bindToNetwork(); err != nil {
		return err
	}
	if err := n.openProviders(budget); err != nil {
		return err
	}
	n.openRevocations(n.getDataFile(revocationSetFileName))
	return n.createTrafficMeter()
}
