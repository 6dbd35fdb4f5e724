package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	keyTagSize = 8
	// maxKnownTagsSize bounds the body of a query.
	maxKnownTagsSize = tableCount * maxPageLength * keyTagSize
	// maxConfirmationPages bounds the pages that one table adds to a page.
	maxConfirmationPages = maxScannedKeyCount / maxPageLength
	// departureDetectionTime is how long neighbors may take to find a node unresponsive.
	departureDetectionTime = 30 * time.Second
)

// keyTag is the end of a chunk's key.
type keyTag [keyTagSize]byte

func getKeyTag(key chunk.Key) keyTag { return keyTag(key[len(key)-keyTagSize:]) }

// confirmPage looks for the entries that complete tables have missed, as in a partition. An acknowledged
// entry has reached 5 voters and 5 tables, so all but 4 of each have to answer. The voters go first,
// because a partition that ends between the two steps would otherwise pass both.
func (p *pageSearch) confirmPage(ctx context.Context, target identity.NodeID, page *Page) error {
	var shardKeys []chunk.Key
	for _, shard := range keyspace.All.Split(1 << shardBits) {
		if shard.First <= page.Last && p.First <= shard.Last {
			shardKeys = append(shardKeys, shard.GetFirstKey())
		}
	}
	askVoters := func() error {
		counts, err := mapConcurrently(ctx, shardKeys, p.Voters.CountUnresponsiveQuorum)
		page.UnresponsiveVoterCount = slices.Max(counts)
		return err
	}
	if err := askVoters(); err != nil || page.UnresponsiveVoterCount > 0 {
		return err
	}
	tables := p.listRemainingTables(target, page.Last)
	wasLive := make(map[identity.NodeID]bool)
	for _, contact := range tables {
		known, isKnown := p.Endpoint.Table.Find(contact.ID)
		wasLive[contact.ID] = !isKnown || known.IsLive()
	}
	p.progressTime.Store(new(time.Now()))
	unanswered := p.askRemainingTables(ctx, tables, page.Last, p.countUnknownTables(tables))
	if len(unanswered) < placement.ReplicaCount {
		page.IdleTime = time.Since(*p.progressTime.Load())
		return nil
	}
	// A partition may have begun since the voters answered.
	if err := askVoters(); err != nil || page.UnresponsiveVoterCount > 0 {
		return err
	}
	if count := p.countUndetectedDepartures(unanswered); count > maxOfflineTableCount && p.getOfflineTableCount() == 0 {
		return fmt.Errorf("%d of the closest provider tables have just stopped answering, and can have other entries", count)
	}
	// Under churn, as many of the closest nodes have often been offline for long, and others have their records.
	if failed := slices.DeleteFunc(unanswered, func(contact wire.Contact) bool { return !wasLive[contact.ID] }); len(failed) >= placement.ReplicaCount {
		return fmt.Errorf("%d of the closest provider tables did not answer, and can have other entries", len(failed))
	}
	return nil
}

// findEqualEditions adds the entries that complete tables have missed. The second release writes no claims, so no mark
// shows that an edition has a second entry. Unlike confirmPage it accepts failed calls, because names work while 5 nodes
// are down. It waits for those failures even if ctx expires first: 5 slow tables can have the greater entry.
func (p *pageSearch) findEqualEditions(ctx context.Context, target identity.NodeID, last uint64) {
	tables := slices.DeleteFunc(p.listRemainingTables(target, last), func(contact wire.Contact) bool {
		if known, isKnown := p.Endpoint.Table.Find(contact.ID); isKnown {
			return !known.IsLive()
		}
		return contact.Version == 0 // A bootstrap peer that no answer lists.
	})
	if len(tables) >= placement.ReplicaCount && len(p.decodeStatements()) > 0 {
		p.askRemainingTables(ctx, tables, last, 0)
	}
}

// countUndetectedDepartures returns how many of unanswered have no known handover, and became unresponsive so
// recently that their neighbors may not have detected that at p.startTime.
func (p *pageSearch) countUndetectedDepartures(unanswered []wire.Contact) (count int) {
	for _, contact := range unanswered {
		peer, _ := p.Endpoint.Table.Find(contact.ID)
		if !peer.HasHandedOver && (peer.IsLive() || p.startTime.Sub(peer.UnresponsiveAt) < departureDetectionTime) {
			count++
		}
	}
	return count
}

// listRemainingTables returns the closest nodes that have not answered up to last. It includes those that
// were unresponsive, which after a partition have the entries that the others lack.
func (p *pageSearch) listRemainingTables(target identity.NodeID, last uint64) []wire.Contact {
	removeDuplicates := func(contacts []wire.Contact) []wire.Contact {
		sortByDistance(contacts, target)
		return slices.CompactFunc(contacts, func(a, b wire.Contact) bool { return a.ID == b.ID })
	}
	found := removeDuplicates(slices.Clone(p.found))
	known := p.Endpoint.Table.FindClosest(routing.Query{Target: target, Count: routing.NeighborhoodSize, IncludeUnresponsive: true})
	return slices.DeleteFunc(removeDuplicates(append(known, found[:min(len(found), routing.NeighborhoodSize)]...)), func(contact wire.Contact) bool {
		return slices.ContainsFunc(p.answers, func(answer tableAnswer) bool { return answer.sender == contact.ID && answer.Last >= last })
	})
}

// countUnknownTables counts the closest tables that are in neither tables nor p.answers, as just after a partition.
func (p *pageSearch) countUnknownTables(tables []wire.Contact) int {
	knownIDs := make(map[identity.NodeID]bool)
	for _, contact := range tables {
		knownIDs[contact.ID] = true
	}
	for _, answer := range p.answers {
		knownIDs[answer.sender] = true
	}
	return max(routing.NeighborhoodSize-len(knownIDs), 0)
}

// askRemainingTables adds the entries up to last that tables have and p.answers lack. It returns
// the tables that have not answered, once those and unknownCount others are too few to have all records of an entry.
func (p *pageSearch) askRemainingTables(ctx context.Context, tables []wire.Contact, last uint64, unknownCount int) (unanswered []wire.Contact) {
	defer p.calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var knownTags []byte
	for _, s := range p.decodeStatements() {
		if key, isValid := s.getChunkKey(); isValid && len(knownTags) < maxKnownTagsSize {
			tag := getKeyTag(key)
			knownTags = append(knownTags, tag[:]...)
		}
	}
	unanswered = slices.Clone(tables)
	for _, contact := range tables {
		p.startCall(ctx, func() func() {
			answers, err := p.askTableUntil(ctx, contact, last, knownTags)
			return func() {
				p.answers = append(p.answers, answers...)
				isLegacy := isCatalogUnsupported(err) && !slices.Contains(p.unreadLegacyIDs, contact.ID)
				if isLegacy {
					p.legacyIDs = append(p.legacyIDs, contact.ID)
				}
				if err == nil || isLegacy {
					unanswered = slices.DeleteFunc(unanswered, func(other wire.Contact) bool { return other.ID == contact.ID })
				}
			}
		})
	}
	for pendingCount := len(tables); pendingCount > 0 && len(unanswered)+unknownCount >= placement.ReplicaCount; pendingCount-- {
		select {
		case applyResult := <-p.results:
			applyResult()
		case <-ctx.Done():
			return unanswered
		}
	}
	return unanswered
}

// askTableUntil returns the pages of one table from p.First to last.
func (p *pageSearch) askTableUntil(ctx context.Context, contact wire.Contact, last uint64, knownTags []byte) (answers []tableAnswer, err error) {
	query := p.CatalogQuery
	query.Last = last
	for range maxConfirmationPages {
		answer, err := p.askTable(ctx, contact, query, knownTags)
		if err != nil {
			return answers, err
		}
		answers = append(answers, answer)
		if answer.Last == last {
			break
		}
		query.First = answer.Last + 1
	}
	return answers, nil
}
