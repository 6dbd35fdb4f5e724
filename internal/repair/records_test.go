package repair

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
)

func TestAuditReusesTheRecordedReceipt(t *testing.T) {
	chunks, err := store.Open(store.Config{Directory: t.TempDir(), Quota: 1 << 30})
	if err != nil {
		t.Fatal(err)
	}
	defer chunks.Close()
	table, err := provider.Open(provider.Config{Path: filepath.Join(t.TempDir(), "providers.db")})
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	data, self := []byte{1}, rpc.NewSelf(identity.NetworkID{}, identity.GenerateKeyPair(), identity.Record{}, time.Now())
	key := chunk.Sum(data)
	reservation, err := chunks.Reserve(len(data))
	if err == nil {
		err = reservation.Commit(key, data, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	s := &Service{Dependencies: Dependencies{Endpoint: &rpc.Endpoint{Self: self}, Store: chunks, Table: table}}
	signer, recorded := &recordSigner{self: self, store: chunks}, self.KeyPair.SignReceipt(self.Network, key, 1, 1, identity.Nonce{1})
	if record, isSigned := s.getReceipt(key, signer); !isSigned || record.Epoch != chunks.Epoch() {
		t.Errorf("without a recorded receipt got %+v, expected a new one of epoch %d", record, chunks.Epoch())
	}
	if err := table.Add([]identity.Receipt{recorded}); err != nil {
		t.Fatal(err)
	}
	if record, isSigned := s.getReceipt(key, signer); !isSigned || record.Receipt != recorded {
		t.Errorf("got %+v, expected the recorded receipt", record)
	}
}
