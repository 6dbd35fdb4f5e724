package carrierserver

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestQuotaEvictsOnlyIdleSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuota(quotaLimits{total: 3, perHost: 2, evictionAge: 10 * time.Second, timeout: time.Minute})
		var mutex sync.Mutex
		var revoked []string
		acquire := func(remote string, isExpected bool) *slot {
			t.Helper()
			s := q.acquire(netip.MustParseAddr(remote), func() {
				mutex.Lock()
				defer mutex.Unlock()
				revoked = append(revoked, remote)
			})
			if (s != nil) != isExpected {
				t.Fatalf("%s: admitted is %v, expected %v", remote, s != nil, isExpected)
			}
			time.Sleep(time.Second)
			return s
		}
		acquire("192.0.2.1", true)
		busy := acquire("2001:db8::1", true)
		acquire("2001:db8::2", true)
		acquire("2001:db8::3", false) // Its /64 is full.
		acquire("192.0.2.2", false)
		time.Sleep(10 * time.Second)
		busy.touch()
		acquire("2001:db8::4", true) // It displaces a slot of its own host, although another is idler.
		acquire("192.0.2.3", true).release()
		busy.touch()
		time.Sleep(time.Minute - time.Second)
		synctest.Wait()
		if count := q.countSlots(); count != 1 {
			t.Errorf("%d slots, expected only the one that was touched", count)
		}
		q.close()
		acquire("192.0.2.4", false)
		if expected := []string{"2001:db8::2", "192.0.2.1", "2001:db8::4", "2001:db8::1"}; !slices.Equal(revoked, expected) || len(q.byHost) > 0 {
			t.Errorf("revoked %v and kept %d hosts, expected %v and none", revoked, len(q.byHost), expected)
		}
	})
}
