package records

import (
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const minAnnouncementInterval = 5 * time.Second

// announcementSchedule decides when a drained node repeats its handover announcement. A neighbor keeps that only
// in memory, and drops it until its routing table has the sender. So each new record of a neighbor, as after its
// restart, starts a series of announcements whose interval doubles.
type announcementSchedule map[identity.NodeID]announcementSeries

type announcementSeries struct {
	neighborSequence    uint64
	startTime, nextTime time.Time
}

// takeDue returns those of neighbors to announce to now, and removes all other nodes from the schedule.
func (a *announcementSchedule) takeDue(table *routing.Table, neighbors []wire.Contact) (due []wire.Contact) {
	next, now := make(announcementSchedule, len(neighbors)), time.Now()
	for _, contact := range neighbors {
		peer, _ := table.Find(contact.ID)
		series, isScheduled := (*a)[contact.ID]
		if !isScheduled || series.neighborSequence != peer.Sequence {
			series = announcementSeries{neighborSequence: peer.Sequence, startTime: now}
		}
		if !now.Before(series.nextTime) {
			series.nextTime = now.Add(max(minAnnouncementInterval, now.Sub(series.startTime)))
			due = append(due, contact)
		}
		next[contact.ID] = series
	}
	*a = next
	return due
}
