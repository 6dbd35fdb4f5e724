package voter

import (
	"testing"
	"time"
)

// drainHosts stops each host whose drain succeeds, and returns the others.
func (c *checker) drainHosts(hosts []*host) (failed []*host) {
	for _, h := range hosts {
		p := h.process
		h.role = RoleDraining
		p.applyEvent(func() {
			p.startTask(func(t *task) {
				if p.member.leaveSeats(t, p.now+leaveTimeout) > 0 {
					failed = append(failed, h)
					h.role = RoleEligible
				} else {
					c.schedule(0, func() { c.stopHost(h) })
				}
			})
		})
	}
	c.advanceTime(leaveTimeout + time.Second)
	return failed
}

func TestDrainsWhileAVoterIsDownNeedNoRepair(t *testing.T) {
	for name, injectFault := range map[string]func(*checker, *host){
		"reboot":    func(c *checker, h *host) { c.startHost(h, false) },
		"full disk": func(_ *checker, h *host) { h.diskFullUntil = noDeadline },
	} {
		t.Run(name, func(t *testing.T) {
			c := startVotersAndCandidates(t, 12)
			offline, draining := c.hosts[6:7], c.hosts[7:]
			c.stopHosts(offline)
			for _, h := range draining {
				injectFault(c, h)
			}
			draining = c.drainHosts(draining)
			for _, h := range draining {
				h.diskFullUntil = 0
			}
			c.startHosts(offline, false)
			if failed := c.drainHosts(draining); len(failed) > 0 {
				t.Errorf("%d drains failed after the offline voter returned, expected 0", len(failed))
			}
			c.expectAvailable()
			if !c.canPublishName() {
				t.Error("a name times out")
			}
		})
	}
}

func TestUnmergedVoterKeepsItsSeatInADrain(t *testing.T) {
	c := startVotersAndCandidates(t, 12)
	c.stopHosts(c.hosts[6:])
	c.startHosts(c.hosts[7:], false)
	failed := c.drainHosts(c.hosts[7:])
	if activeCount := len(c.mergeAllLists().listNodes(seat.isActive)); len(failed) != 5 || activeCount != 12 {
		t.Errorf("%d drains failed and %d voters are active, expected 5 and 12", len(failed), activeCount)
	}
}

func TestDrainThatIsCanceledBeforeTheMergeKeepsItsSeat(t *testing.T) {
	c := startVotersAndCandidates(t, 12)
	draining, expected := c.hosts[7], c.mergeAllLists()
	c.stopHosts(c.hosts[6:])
	draining.role = RoleDraining
	for _, h := range c.hosts[7:] {
		c.startHost(h, false)
	}
	c.advanceTime(time.Second)
	draining.role = RoleEligible
	c.startHosts(c.hosts[6:7], false)
	if !draining.getShard().isMerged || c.mergeAllLists().digest != expected.digest {
		t.Errorf("expected a merged voter and an unchanged list:\n%s", c.describeHosts())
	}
}
