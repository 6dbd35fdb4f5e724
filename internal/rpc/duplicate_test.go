package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
)

func TestPeerCannotForgeOrReplayADuplicate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		self := NewSelf(identity.NetworkID{}, identity.GenerateKeyPair(), identity.Record{}, time.Now())
		record, _ := self.GetRecord()
		record.Sequence += 100
		replayed := self.KeyPair.SignRecord(self.Network, record)
		for range 60 {
			current, own := self.GetRecord()
			current.Sequence += 1000
			for _, signed := range []identity.SignedRecord{own, replayed, self.KeyPair.SignRecord(identity.NetworkID{1}, current)} {
				self.Supersede(signed)
			}
			if self.HasDuplicate() {
				t.Fatal("a duplicate is confirmed")
			}
			time.Sleep(time.Second)
		}
	})
}
