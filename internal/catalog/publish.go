package catalog

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	// maxReservationCount bounds the editions that one publication tries to reserve.
	maxReservationCount = 16
	// maxConflictDelay bounds the random backoff between two of them.
	maxConflictDelay = 10 * time.Second
	// maxEditionGap is how far an edition may exceed the one before it, so that a stolen key cannot use up the numbers.
	maxEditionGap = 1 << 20
)

// Publication is an upload to record.
type Publication struct {
	// Publisher may be nil for an upload without a name in an open network.
	Publisher *identity.Publisher
	// Name, if set, makes the upload the latest edition of that name.
	Name     string
	CID      manifest.CID
	Size     int64
	Metadata Metadata
	// WaitUntilSaved, if set, is called before anything is written, possibly more than once. Its error ends the publication.
	WaitUntilSaved func() error
}

func (p Publication) waitUntilSaved() error {
	if p.WaitUntilSaved == nil {
		return nil
	}
	return p.WaitUntilSaved()
}

// Record returns once a quorum of voters has the entry of p, and its chunk is saved. It adds no entry if the
// current one has the same key, CID and metadata.
func (c Client) Record(ctx context.Context, p Publication) (Entry, error) {
	entry, err := NewEntry(p.Publisher, p.Name)
	if err != nil {
		return Entry{}, err
	}
	entry.CID = p.CID
	entry.Size = p.Size
	entry.Metadata = p.Metadata
	entry.PublishedAt = getPublicationTime()
	if entry.Name == "" {
		err = c.recordUnnamed(ctx, p, &entry)
	} else {
		err = c.recordEdition(ctx, p, &entry)
	}
	if err != nil {
		return Entry{}, err
	}
	return entry, nil
}

func getPublicationTime() time.Time { return time.Unix(max(time.Now().Unix(), 0), 0).UTC() }

func (e Entry) isRepeatedBy(next Entry) bool {
	return e.CID == next.CID && e.PublicKey == next.PublicKey && e.Metadata == next.Metadata && !e.IsRevoked
}

// recordUnnamed does not retry its read, so that voters which are down delay no upload for long.
func (c Client) recordUnnamed(ctx context.Context, p Publication, entry *Entry) error {
	page, readErr := c.Backend.ReadCatalogPage(ctx, PageRequest{Subject: new(entry.GetKey())})
	for index, stored := range page.Entries {
		if stored.isRepeatedBy(*entry) {
			*entry = stored
			return c.writeEntry(ctx, p, page.Statements[index], p.waitUntilSaved)
		}
	}
	statement := entry.sign(magicEntry2, c.Network, p.Publisher)
	if readErr == nil {
		return c.writeEntry(ctx, p, statement, p.waitUntilSaved)
	}
	// The import or rebuild that the shard may be waiting for finds the chunk.
	write, err := c.buildWrite(p.Publisher, statement)
	if err != nil {
		return err
	}
	write.WaitUntilReady = p.waitUntilSaved
	return errors.Join(readErr, c.Backend.WriteCatalogEntry(ctx, write))
}

// recordEdition reserves a number before it sends the entry. An interrupted publication can therefore still take
// effect, but never after a later one. The number is reserved once the content is saved, so the upload that ends last
// is the latest.
func (c Client) recordEdition(ctx context.Context, p Publication, entry *Entry) error {
	request := HeadRequest{Publisher: entry.Publisher, Name: entry.Name, MayBeNew: true}
	head, err := c.readHead(ctx, request)
	if err == nil && head.isRepeatedBy(*entry) {
		if err = p.waitUntilSaved(); err == nil {
			head, err = c.readHead(ctx, request)
		}
	}
	if err != nil {
		return err
	}
	if head.isRepeatedBy(*entry) {
		*entry = head.Current
		return c.writeEdition(ctx, p, entry, head.Statement, p.waitUntilSaved)
	}
	grant := Grant{LastEdition: head.LastEdition}
	var reservationDuration time.Duration
	reserveEdition := func() (err error) {
		if err = p.waitUntilSaved(); err == nil {
			startTime := time.Now()
			grant, err = c.reserveEdition(ctx, p.Publisher, *entry)
			reservationDuration = time.Since(startTime)
		}
		if err == nil && !grant.IsGranted {
			return errEditionConflict
		}
		return err
	}
	for attempt := range maxReservationCount {
		// Writers that retry at once can preempt each other in turn, since each exceeds the number that it has just seen.
		if attempt > 1 {
			if !rpc.Sleep(ctx, rand.N(1+min(reservationDuration<<min(attempt-1, maxBackoffCount), maxConflictDelay))) {
				return context.Cause(ctx)
			}
			if head, err = c.readHead(ctx, request); err != nil {
				return err
			}
			grant.LastEdition = head.LastEdition
		}
		if grant.LastEdition >= maxEdition {
			return fmt.Errorf("%w: %s/%s has used all edition numbers", ErrInvalidName, entry.Publisher, entry.Name)
		}
		// The first number can be stale. From the second conflict on, a random step separates the writers.
		entry.Edition = max(grant.LastEdition, entry.Edition) + 1 + rand.Uint64N(1<<max(attempt-1, 0))
		err = c.writeEdition(ctx, p, entry, entry.sign(magicEntry2, c.Network, p.Publisher), reserveEdition)
		if grant.IsGranted || !errors.Is(err, errEditionConflict) {
			break
		}
	}
	return err
}

var errEditionConflict = fmt.Errorf("%w: other writers are publishing the same name", download.ErrTimeout)

// isRepeatedBy is false if an interrupted publication can still replace h.Current.
func (h Head) isRepeatedBy(next Entry) bool {
	return h.Doubt == "" && h.Current.Edition > 0 && h.Current.Edition == h.LastEdition && h.Current.isRepeatedBy(next)
}

func (c Client) reserveEdition(ctx context.Context, publisher *identity.Publisher, entry Entry) (Grant, error) {
	reservation := Entry{Name: entry.Name, Edition: entry.Edition}
	_, _ = cryptorand.Read(reservation.CID.Key[:]) // It never fails.
	return c.Backend.ReserveEdition(ctx, reservation.sign(magicReservation, c.Network, publisher))
}

// writeEdition is writeEntry for the statement of a plain publication. It replaces entry if it has to repeat that.
func (c Client) writeEdition(ctx context.Context, p Publication, entry *Entry, statement []byte, waitUntilReady func() error) error {
	mayBeHidden, err := c.writeAndCheckFence(ctx, p, *entry, statement, waitUntilReady)
	if err == nil && mayBeHidden {
		*entry, err = c.confirmFencedEdition(ctx, p, *entry)
	}
	return err
}

// writeAndCheckFence is writeEntry for the statement of entry, and reports whether an update may hide that.
func (c Client) writeAndCheckFence(ctx context.Context, p Publication, entry Entry, statement []byte, waitUntilReady func() error) (mayBeHidden bool, _ error) {
	write, err := c.buildEntryWrite(p.Publisher, statement, waitUntilReady)
	if err != nil {
		return false, err
	}
	var lastEdition uint64
	write.OnLastEdition = func(edition uint64) { lastEdition = edition }
	if err := c.Backend.WriteCatalogEntry(ctx, write); err != nil {
		return false, err
	}
	isHighest := lastEdition == entry.Edition
	if lastEdition == 0 { // The statement is of a rebuild, and was not written.
		isHighest, err = c.isHighest(ctx, entry)
	}
	if err != nil || isHighest { // An update reserves its number before it reads its base.
		return false, err
	}
	return c.isFenced(ctx, entry)
}

func (c Client) isHighest(ctx context.Context, entry Entry) (bool, error) {
	head, err := c.readHead(ctx, HeadRequest{Publisher: entry.Publisher, Name: entry.Name})
	return err == nil && head.LastEdition == entry.Edition, err
}

// writeEntry also repeats the write of a stored entry, whose writer may have been interrupted.
func (c Client) writeEntry(ctx context.Context, p Publication, statement []byte, waitUntilReady func() error) error {
	write, err := c.buildEntryWrite(p.Publisher, statement, waitUntilReady)
	if err != nil {
		return err
	}
	return c.Backend.WriteCatalogEntry(ctx, write)
}

// buildEntryWrite leaves out a statement of a rebuild, which has completed that write.
func (c Client) buildEntryWrite(publisher *identity.Publisher, statement []byte, waitUntilReady func() error) (Write, error) {
	write, err := c.buildWrite(publisher, statement)
	if err == nil && string(statement[:magicSize]) == magicEntry2 {
		write.Statement = statement
	}
	write.WaitUntilReady = waitUntilReady
	return write, err
}
