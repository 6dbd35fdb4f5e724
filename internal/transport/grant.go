package transport

import "slices"

// granter enforces Config.DownloadRate by allowing request bodies one step at a time.
type granter struct {
	// queue holds the requests that can use another step, in round-robin order.
	queue []*Request
	pacer pacer
}

func (g *granter) getDeadline() instant {
	if len(g.queue) == 0 {
		return never
	}
	return g.pacer.next
}

func (e *Endpoint) grantBody(r *Request) {
	if e.config.DownloadRate == 0 {
		r.raiseGrant(r.BodySize)
	} else {
		e.resumeGrants(r)
	}
}

// needsGrant stops at half a second of unused grants, which covers the round trip and bounds the
// burst of a sender that was slow.
func (r *Request) needsGrant() bool {
	m := &r.message
	unusedLimit := max(r.session.endpoint.config.DownloadRate/2, 2*SegmentSize)
	return r.isReceiving() && m.body != nil && m.bodyLimit < r.BodySize && int64(m.bodyLimit-m.receivedCount) < unusedLimit
}

func (e *Endpoint) resumeGrants(r *Request) {
	if g := &e.granter; r.needsGrant() && !slices.Contains(g.queue, r) {
		g.queue = append(g.queue, r)
	}
}

func (e *Endpoint) issueGrants() {
	g, rate := &e.granter, PayloadRatio*float64(e.config.DownloadRate)
	for g.getDeadline() <= e.now {
		r := g.queue[0]
		if g.queue = slices.Delete(g.queue, 0, 1); r.needsGrant() {
			step := min(max(int(rate/50), baseDatagramSize), r.BodySize-r.message.bodyLimit)
			g.pacer.charge(e.now, getDuration(step, rate))
			g.pacer.next = max(g.pacer.next, e.now+e.DownloadCap.charge(step, never)-maxPacerCredit)
			r.raiseGrant(r.message.bodyLimit + step)
			e.resumeGrants(r)
		}
	}
	g.pacer.isBacklogged = len(g.queue) > 0
}

func (r *Request) raiseGrant(limit int) {
	r.message.bodyLimit = limit
	r.session.acks.sendTwice = true
	r.session.queueControlFrame(controlFrame{frameGrant, r.id, limit})
}
