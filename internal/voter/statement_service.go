package voter

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// MaxStatementSize is the limit of one statement, and MaxFilterSize that of PageQuery.Filter, in bytes.
	MaxStatementSize = 8 << 10
	MaxFilterSize    = 4 << 10
	// maxWrittenStatementCount statements fit into one call.
	maxWrittenStatementCount = maxPageSize / MaxStatementSize
	// maxOpenListingCount bounds the listings between two pages. Each has a duplicateFilter.
	maxOpenListingCount = 8 * ShardCount
)

// StatementInfo is what voters index a statement by.
type StatementInfo = wire.StatementInfo

// Kinds of statements.
const (
	KindReservation = wire.KindReservation
	KindListed      = wire.KindListed
	KindEdition     = wire.KindEdition
)

// StatementRules is what the voters need to know of the catalog. Its functions are called concurrently.
type StatementRules struct {
	// Verify checks the signature of a statement, but not whether its key is revoked. The subject has to
	// depend on the name in the signer's certificate.
	Verify func(data []byte) (StatementInfo, error)
	// NewMatcher decodes a PageQuery.Filter. The result gets verified statements.
	NewMatcher func(filter []byte) (func(data []byte) bool, error)
	// Rebuild adds the statements that a shard may lack after an upgrade or a loss of voters. It returns an
	// error unless it has added all. It is repeated after a failure, and may run on several voters at once.
	Rebuild func(context.Context, RebuildRequest) error
	// Recover adds the entries that placeholders stand for, and then their retractions. Every voter repeats it,
	// with a backoff, while its log has a placeholder.
	Recover func(context.Context, RecoveryRequest) error
}

// RebuildRequest holds the parameters of StatementRules.Rebuild.
type RebuildRequest struct {
	Shard uint8
	// HasLostStatements means that a repair has lost voters. Otherwise the shard is of a release without statements.
	HasLostStatements bool
	// Stored has the listed statements that the voter already has.
	Stored iter.Seq2[[]byte, error]
	// Add stores statements of Shard, whose keys may be revoked.
	Add func(statements [][]byte) error
}

// ReadName returns the highest entry of subject that getCutoff, which may be nil, does not exclude. That is never
// one before an entry whose write had completed, or that another read had returned, when it was called.
func (s *Service) ReadName(ctx context.Context, subject chunk.Key, getCutoff CutoffFunc) (Name, error) {
	if getCutoff == nil {
		getCutoff = func(identity.PublicKey) (uint64, bool) { return 0, false }
	}
	return runTask(ctx, s, func(t *task) (Name, error) { return s.getClientShard(subject).readName(t, subject, getCutoff) })
}

// ClaimEdition writes a statement of KindEdition, or of KindReservation with unique bytes. The edition is granted
// to at most one statement, and only if it is above those of all writes that had completed at the call.
// lastEdition is the highest that is in use. If it is the statement's own, each read that follows the completed write
// of a higher one finds the statement.
func (s *Service) ClaimEdition(ctx context.Context, claim []byte) (isGranted bool, lastEdition uint64, err error) {
	statement, err := s.verifyOwnStatement(claim)
	if err != nil {
		return false, 0, err
	}
	outcome, err := runTask(ctx, s, func(t *task) (claimOutcome, error) {
		return s.getClientShard(statement.Subject).claimEdition(t, statement)
	})
	return outcome.isGranted, outcome.lastEdition, err
}

// WriteStatements returns once every later read and listing finds statements, which may be of any shards.
func (s *Service) WriteStatements(ctx context.Context, statements [][]byte) error {
	var byShard [ShardCount][]wire.Statement
	for _, data := range statements {
		statement, err := s.verifyOwnStatement(data)
		if err != nil {
			return err
		}
		index := getPosition(statement.Subject).getShardIndex()
		byShard[index] = append(byShard[index], statement)
	}
	writes, ctx := errgroup.WithContext(ctx)
	for index, remaining := range byShard {
		writes.Go(func() error {
			for part := range slices.Chunk(remaining, maxWrittenStatementCount) {
				if err := s.runTask(ctx, func(t *task) error { return s.client.shards[index].writeStatements(t, part) }); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return writes.Wait()
}

func (s *Service) verifyOwnStatement(data []byte) (wire.Statement, error) {
	statement := wire.Statement{Data: data}
	if err := s.verifyStatement(&statement); err != nil {
		return statement, err
	}
	if statement.IsRevoked {
		return statement, fmt.Errorf("%w: key %s", identity.ErrRevoked, statement.Signer)
	}
	return statement, nil
}

// PageQuery selects the statements of KindListed and KindEdition of one shard.
type PageQuery struct {
	Shard uint8
	// Subject and Filter are optional.
	Subject *chunk.Key
	Filter  []byte
	// Cursor, if set, is that of a Page of the same query. It excludes the statements up to that page.
	Cursor []byte
}

// Page is a part of a listing.
type Page struct {
	// Statements are not verified, and may be none although IsDone is false.
	Statements [][]byte
	// Cursor continues the listing, and after its last page lists what has been added since. It stays valid
	// on other nodes and with other voters, where it may repeat statements but misses none.
	Cursor []byte
	// IsDone means that the pages have had every statement whose write had completed at the first one.
	IsDone bool
}

// openListing is a listing between two pages.
type openListing struct {
	*listing
	duplicates duplicateFilter
}

// ListPage returns the next page of a listing, in the order in which one voter has received the statements.
func (s *Service) ListPage(ctx context.Context, query PageQuery) (Page, error) {
	if query.Shard >= ShardCount || len(query.Filter) > MaxFilterSize {
		return Page{}, fmt.Errorf("query has shard %d and a filter of %d bytes, expected a shard below %d and at most %d bytes",
			query.Shard, len(query.Filter), ShardCount, MaxFilterSize)
	}
	resumed, token, err := newListing(s.client.shards[query.Shard], wire.LogQuery{Subject: query.Subject, Filter: query.Filter}, query.Cursor)
	if err != nil {
		return Page{}, err
	}
	open, _ := s.listings.Get(token)
	if !s.listings.Remove(token) || open == nil || !bytes.Equal(open.encodeCursor(token), query.Cursor) {
		open = &openListing{listing: resumed, duplicates: newDuplicateFilter()}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go s.reportPageProgress(ctx)
	statements, err := runTask(ctx, s, open.readPage)
	if err != nil {
		return Page{}, err
	}
	rpc.ReportProgress(ctx)
	page := Page{Statements: open.duplicates.selectNew(open.lastSource, statements), IsDone: open.isDone()}
	token = 0
	if !page.IsDone {
		token = rand.Uint64() | 1
	}
	page.Cursor = open.encodeCursor(token)
	if !page.IsDone {
		s.listings.Add(token, open)
	}
	return page, nil
}

// reportPageProgress keeps a caller from timing out while the lists and pages of all shards and listings share a slow downlink.
func (s *Service) reportPageProgress(ctx context.Context) {
	for previous := s.transferActivity.Load(); rpc.Sleep(ctx, rpc.ProgressInterval); {
		if current := s.transferActivity.Load(); current != previous {
			previous = current
			rpc.ReportProgress(ctx)
		}
	}
}

// ListNodes returns the directly reachable nodes that lookups over the whole ID space find.
func (s *Service) ListNodes(ctx context.Context) (contacts []wire.Contact, err error) {
	nodes, err := s.listAllNodes(ctx)
	for _, node := range nodes {
		contacts = append(contacts, s.resolvePeer(node))
	}
	return contacts, err
}

func (s *Service) startRebuild(session *rebuildSession, onDone func(error)) {
	s.startedWork = append(s.startedWork, func(ctx context.Context) {
		var err error
		if rebuild := s.config.Statements.Rebuild; rebuild != nil {
			err = rebuild(ctx, RebuildRequest{
				Shard: session.shard.index, HasLostStatements: session.hasLostStatements, Stored: s.listStored(ctx, session),
				Add: func(statements [][]byte) error { return s.addRebuilt(ctx, session, statements) },
			})
		}
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Debug("cannot rebuild the catalog entries of a shard", "shard", session.shard.index, "error", err)
		}
		s.postEvent(func() { onDone(err) })
	})
}

func (s *Service) addRebuilt(ctx context.Context, session *rebuildSession, statements [][]byte) error {
	for part := range slices.Chunk(statements, maxPendingStatementSize/2/MaxStatementSize) {
		verified := make([]wire.Statement, len(part))
		for index, data := range part {
			verified[index].Data = data
		}
		if err := s.verifyStatements(session.shard.index, verified); err != nil {
			return err
		}
		if err := s.runTask(ctx, func(t *task) error { return session.addStatements(t, verified) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) listStored(ctx context.Context, session *rebuildSession) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for end := (wire.LogPrefix{}); ; {
			page, err := runTask(ctx, s, func(*task) (*wire.LogPage, error) {
				return session.log.createPage(&wire.LogQuery{Known: []wire.LogPrefix{end}, MaxSize: maxPageSize}), nil
			})
			if err == nil {
				err = s.loadStatements(session.shard.index, session.log, page.Statements)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if page.End == end {
				return
			}
			end = page.End
			for _, statement := range page.Statements {
				if !yield(statement.Data, nil) {
					return
				}
			}
		}
	}
}
