package download

import "time"

const (
	backlogStep      = 25 * time.Millisecond
	toleratedBacklog = 2 * backlogStep
	backlogLifetime  = 2 * time.Second
	backlogWeight    = 6
	// hotQueueDelay is the backlog to expect at a cache of a hot chunk, which is no reason to hedge.
	hotQueueDelay = 80 * time.Millisecond
)

// recordBacklog takes the delay of a probe that was answered with data. The estimate falls at once and rises in
// steps, so that a handshake or a lost packet is not taken for a queue.
func (p *peer) recordBacklog(closed *piece) {
	if closed.get.Providers && closed.expectedBytes > 0 {
		p.backlog = min(max(time.Since(closed.sentAt)-p.roundTrip, 0), p.backlog+backlogStep)
	}
}

// getBacklogPenalty makes the readers of a hot chunk leave a cache that is slow but does not reject
// them. They would otherwise stay with the first copies, however many more there are.
func (p *peer) getBacklogPenalty(now time.Time) time.Duration {
	if now.Sub(p.heardAt) > backlogLifetime {
		return 0
	}
	return backlogWeight * max(p.backlog-toleratedBacklog, 0)
}
