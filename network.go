package lumen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/audit"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/survey"
	"github.com/lumen-archive/lumen/internal/voter"
	"github.com/lumen-archive/lumen/internal/webfiles"
)

// NetworkHealth estimates a network's Nodes, UsedBytes, FreeBytes, Publishers and ChunksByLiveReplicas
// from a sample, and names the LostFiles in it. docs/monitoring.md describes the method.
type NetworkHealth = survey.Report

// SurveyNetwork samples about 300 nodes and 200 chunks of the catalog, within a minute. It needs no key, and joins
// under a temporary identity, because a node's lookups would omit that node. If only the listing of the catalog
// fails, it returns the rest of the report, with CatalogError set, and [ErrTimeout]: lost files are then unknown.
func SurveyNetwork(ctx context.Context, network *Network, options ClientOptions) (NetworkHealth, error) {
	options.Timeout = min(cmp.Or(options.Timeout, DefaultTimeout), audit.SampleFetchTimeout)
	client, err := NewClient(network, options)
	if err != nil {
		return NetworkHealth{}, err
	}
	defer client.Close()
	var sample survey.CatalogSample
	var sampling errgroup.Group
	sampling.Go(func() (err error) {
		sample, err = client.newChecker().SampleCatalog(ctx)
		return err
	})
	health, err := client.ownNode.SurveyNetwork(ctx)
	listingErr := sampling.Wait()
	if err := cmp.Or(err, context.Cause(ctx)); err != nil {
		return NetworkHealth{}, err
	}
	health.SetCatalogSample(sample, listingErr)
	if listingErr == nil {
		return health, nil
	}
	if !errors.Is(listingErr, ErrTimeout) {
		listingErr = fmt.Errorf("%w: %w", ErrTimeout, listingErr)
	}
	return health, fmt.Errorf("list the catalog to find lost files: %w", listingErr)
}

// ShardCount is the number of parts of the key space that have voters of their own.
const ShardCount = voter.ShardCount

// NetworkRepairOptions configures [Client.RepairNetwork]. Publisher is required, also in an open
// network. All also adds missing marks to the healthy shards. Shards, unless empty, has the only ones
// to repair. AssumeStopped states that the voters that do not answer are stopped, and not merely cut
// off. Confirm, if set, gets the plan before anything is changed, and its error ends the repair.
type NetworkRepairOptions = voter.RepairOptions

// NetworkRepairReport has the NodeCount, UpgradedNodeCount, Shards, UnresponsiveVoters,
// IncompleteShards, MayBePartitioned and MarkCount of a repair.
type NetworkRepairReport = voter.RepairReport

// ErrVotersMayBeRunning means that a repair needs AssumeStopped, because the voters that did not
// answer could deny later uploads.
var ErrVotersMayBeRunning = voter.ErrVotersMayBeRunning

// RepairNetwork restores uploads and [ErrNotFound] after an upgrade, or after too many voters are
// lost. Without AssumeStopped it causes no wrong answer, whatever the voters that do not answer are
// doing: it returns [ErrVotersMayBeRunning], or reports IncompleteShards. An interrupted
// repair has to be repeated. The client must be one of [NewClient].
func (c *Client) RepairNetwork(ctx context.Context, options NetworkRepairOptions) (NetworkRepairReport, error) {
	if c.ownNode == nil {
		return NetworkRepairReport{}, errors.New("RepairNetwork needs a client of NewClient, not that of a node")
	}
	report, err := c.ownNode.RepairNetwork(ctx, options)
	if errors.Is(err, identity.ErrUnauthorized) || errors.Is(err, identity.ErrRevoked) {
		err = fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return report, err
}

// WebClientFile has the Name, Size and SHA256 of a file of the browser client.
type WebClientFile = webfiles.File

// ErrNoWebClient means that the program was compiled before `go generate ./internal/webfiles` had built the browser client.
var ErrNoWebClient = webfiles.ErrNotBuilt

// WriteWebClient writes the browser client for network to directory, as static files for any web server. It resolves the
// host names of bootstrap peers, which a page cannot do. It replaces an earlier client, and no other file: the error then
// wraps [io/fs.ErrExist].
func WriteWebClient(ctx context.Context, network *Network, directory string) ([]WebClientFile, error) {
	bundle, err := webfiles.OpenBundle()
	if err != nil {
		return nil, err
	}
	return bundle.Write(ctx, network, net.DefaultResolver, directory)
}
