package node

import (
	"github.com/lumen-archive/lumen/internal/catchup"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/server"
)

// recordServices find and keep provider records. A client has only the finder.
type recordServices struct {
	finder    *lookup.Finder
	providers *provider.Table
	catchup   *catchup.Service
}

func (n *Node) openProviders(budget diskBudget) (err error) {
	config := &n.config
	n.providers, err = provider.Open(provider.Config{
		FS: config.FS, Path: n.getPath(ProvidersFileName), Limit: budget.recordLimit, MaxBytes: budget.tableBytes, Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.providers.Close)
	return nil
}

func (n *Node) createRecords() {
	config := &n.config
	n.finder = lookup.NewFinder(n.endpoint)
	if config.Controls.PlaceOnClosest {
		n.finder.Rank = placement.RankByDistance
	}
	if n.store != nil {
		replica := reconcile.NewReplica(n.endpoint, n.providers, config.Network.ID)
		replica.Register(n.endpoint)
		n.catchup = catchup.New(catchup.Config{
			Endpoint: n.endpoint, Table: n.providers, Replica: replica,
			IsFounder:       config.Founder && (n.store.IsNew() || config.Controls.FoundWithData),
			MassLossTimeout: config.Repair.MassLossTimeout, Logger: config.Logger,
		})
		n.addWorker(n.catchup.Run)
	}
}

func (n *Node) getRecordConfig() server.RecordConfig {
	return server.RecordConfig{Providers: n.providers, Ownership: n.catchup}
}

// isRecordTableCaughtUp reports whether a directly reachable storage node has copied its neighbors' records.
func (n *Node) isRecordTableCaughtUp() bool { return n.catchup.IsCaughtUp() }

// countNeighborhood returns the number of live, directly reachable nodes, this one included, at most 20.
func (n *Node) countNeighborhood() int { return n.catchup.CountMembers() }
