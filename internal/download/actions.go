package download

import (
	"context"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// lingerTime outlasts a dial, so that its failure reaches the routing table.
const lingerTime = 6 * time.Second

// The perform methods run under Downloader.mu, and do not block.

func (a sendRequest) perform(d *Downloader) {
	c := &call{downloader: d, exchange: a.exchange, assembly: a.exchange.fetch.assembly, get: a.exchange.get}
	if x := a.exchange; x.isUrgent {
		// Among many streams, the others use the time that one waits for a retransmission.
		streamRate := d.engine.downlink.getSpareRate() / float64(max(len(d.engine.streams.all), 1))
		x.get.RepairRows = d.config.Endpoint.ChooseRepairRows(x.source.contact, x.expectedBytes, streamRate)
	}
	message := wire.Encode(&a.exchange.get)
	message.IsCrowded = a.exchange.fetch.isHot
	d.calls[a.exchange] = d.config.Endpoint.Start(a.exchange.source.contact, transport.Call{
		Message: message, MaxResponseBody: a.exchange.get.GetMaxBodySize(), AcceptsRepair: a.exchange.get.RepairRows > 0,
		OnHeader: c.handleHeader, OnSegments: c.handleSegments, OnProgress: c.handleProgress, OnDone: c.handleEnd,
	})
}

func (a cancelRequest) perform(d *Downloader) {
	if started := d.calls[a.exchange]; started != nil && a.mayLinger {
		time.AfterFunc(lingerTime, started.Cancel)
	} else if started != nil {
		started.Cancel()
	}
	delete(d.calls, a.exchange)
}

func (a findRoute) perform(d *Downloader) {
	d.workers.Go(func() {
		var fallback wire.Contact
		// After an error the contact has no route.
		contact, _ := d.config.Finder.ResolveWithout(d.ctx, a.id, func(route wire.Contact) bool {
			if route.Via == nil {
				return false
			}
			isKnown, isFallback := slices.Contains(a.knownRelays, route.Via.ID), slices.Contains(a.fallbackRelays, route.Via.ID)
			if isFallback && !isKnown {
				fallback = route
			}
			return isKnown || isFallback
		}, a.skippedIDs)
		if !contact.HasRoute() {
			contact = fallback
		}
		d.handleEvent(func(now time.Time) { d.engine.receiveSearchResult(now, a.id, contact) })
	})
}

func (a connectDirectly) perform(d *Downloader) {
	d.workers.Go(func() {
		if direct := nat.Connect(d.ctx, d.config.Endpoint, a.contact); direct.Via == nil {
			d.handleEvent(func(now time.Time) { d.engine.receiveSession(now, direct) })
		}
	})
}

func (a confirmAbsence) perform(d *Downloader) {
	ctx, key := d.callers[a.fetch].ctx, a.fetch.request.Key
	d.workers.Go(func() {
		isAbsent := d.config.ConfirmAbsence(ctx, key)
		d.handleFetchEvent(a.fetch, func(time.Time) { a.fetch.locator.receiveAbsence(isAbsent) })
	})
}

func (a deliverResult) perform(d *Downloader) {
	f, waiting := a.fetch, d.callers[a.fetch]
	if a.result.Err == nil && len(a.result.Data) == f.assembly.size {
		d.config.OnChunk(f.request.Key, a.result.Data, f.isHot)
	}
	if a.result.Err == nil && f.request.NeedsHashes {
		a.result.Trace.Hashes = f.assembly.hashes
	}
	d.recordTimeout(f, &a.result)
	delete(d.callers, f)
	waiting.release()
	// Lookups and tiny chunks are not paced, so their caller waits afterwards.
	if limit := &d.config.Endpoint.Transport.DownloadCap; a.result.Err == nil && limit.GetDebt() > maxCapDebt {
		d.workers.Go(func() {
			ctx, cancel := context.WithCancel(waiting.parentCtx)
			defer cancel()
			defer context.AfterFunc(d.ctx, cancel)()
			limit.WaitAtMost(ctx, DefaultTimeout/6)
			waiting.result <- a.result
		})
		return
	}
	waiting.result <- a.result
}
