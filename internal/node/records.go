package node

import (
	"context"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/membership"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/records"
	"github.com/lumen-archive/lumen/internal/server"
)

// RecordsDirectoryName is the provider table's directory within the data directory.
const RecordsDirectoryName = "records"

// recordServices find and keep provider records. A client has only the finder.
type recordServices struct {
	finder    *lookup.Finder
	providers *provider.Table
	records   *records.Service
}

func (n *Node) openProviders(budget diskBudget) (err error) {
	config := &n.config
	n.providers, err = provider.Open(provider.Config{
		FS: config.FS, Directory: n.config.getDataPath(RecordsDirectoryName), CheckParent: n.store.GetDiskError,
		// Other tables have the same records, so the chunks get the disk first.
		LoadAfter: n.store.Indexed(),
		Limit:     budget.recordLimit, MaxBytes: budget.tableBytes, Logger: config.Logger,
		IsAuthorized: func(publisher identity.PublicKey) bool {
			return config.Network.Open || publisher != identity.PublicKey{} && !n.authorizer.IsRevoked(publisher)
		},
		OnWithdrawal: func(key chunk.Key) { n.repair.ReportWithdrawal(key) },
		IsAbsent:     n.hasHolderDeparted,
		GetReachability: func(holder provider.HolderTag) (isReachable, isProbed bool) {
			absence, isProbed := n.getHolderAbsence(holder)
			return isProbed && absence == 0, isProbed
		},
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.providers.Close)
	return nil
}

// getHolderAbsence binds n.repair late, because repair is created after the services that call it.
func (n *Node) getHolderAbsence(holder provider.HolderTag) (time.Duration, bool) {
	return n.repair.GetAbsence(holder)
}

func (n *Node) hasHolderDeparted(holder provider.HolderTag) bool {
	absence, _ := n.getHolderAbsence(holder)
	return absence >= n.config.Repair.WithDefaults().AbsenceTimeout
}

func (n *Node) createRecords() {
	config := &n.config
	n.finder = lookup.NewFinder(n.endpoint)
	if !disk.IsAvailable || n.store == nil {
		return
	}
	settings := config.Repair.WithDefaults()
	n.records = records.New(records.Config{
		Endpoint: n.endpoint, Finder: n.finder, Authorizer: n.authorizer, Table: n.providers, Store: n.store,
		LegacyPath: n.config.getDataPath(ProvidersFileName), IsJoined: func() bool { return n.membership.IsJoined() },
		GetAbsence: n.getHolderAbsence, AbsenceTimeout: settings.AbsenceTimeout, AuditInterval: settings.AuditInterval,
		AreVotersReachable: n.areVotersReachable,
		Random:             config.newRandom("records"), Logger: config.Logger,
	})
	n.addWorker(n.records.Run)
	n.addProblemSource(func() []Problem { return listRecordProblems(n.providers.GetStatus().Err) })
}

func (n *Node) areVotersReachable(ctx context.Context) bool {
	unresponsiveCount, err := n.voters.CountUnresponsiveQuorum(ctx, chunk.Key(n.endpoint.Self.ID))
	return err == nil && unresponsiveCount == 0
}

func listRecordProblems(err error) []Problem {
	if err == nil {
		return nil
	}
	return []Problem{{Code: "provider_table_failing", Message: fmt.Sprintf(
		"The provider table cannot be read or written, so other nodes take its records. Check the disk: %v", err)}}
}

func (n *Node) getRecordConfig() server.RecordConfig {
	return server.RecordConfig{
		Providers: n.providers,
		SpreadReceipts: func(authorization identity.Authorization, receipts []identity.Receipt) {
			n.uploader.SpreadReceipts(n.ctx, authorization, receipts)
		},
	}
}

// addOwnRecords stores the receipts of this node's upload, unless the node is behind NAT.
func (n *Node) addOwnRecords(authorization identity.Authorization, receipts []identity.Receipt) {
	if n.membership.GetReachability() == membership.ReachabilityNAT {
		return
	}
	key := receipts[0].Key
	if err := n.providers.Add(provider.NewGroup(key, authorization, receipts...)); err != nil {
		n.config.Logger.Debug("cannot store provider records", "key", key, "error", err)
	}
}
