package backend_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestTimeoutAfterOutageOmitsBootstrapPeersThatAnswered(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		member := a.AddClient(nodetest.Options{})
		a.WaitUntilReady(member)
		member.SetCutOff(true)
		for range 10 {
			member.Fetch(a.CID.Key)
			time.Sleep(time.Minute)
		}
		if err := (backend.Diagnosing{Node: member.Node}).AddProblems(lumen.ErrTimeout); !strings.HasSuffix(err.Error(), "; all known peers have stopped answering") {
			t.Errorf("got %v, expected a diagnosis of lost contact", err)
		}
	})
}

func TestCatalogAndTakedownTimeoutsNameTheMissingConnection(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		member := a.AddClient(nodetest.Options{})
		member.SetCutOff(true)
		local := backend.Diagnosing{Node: member.Node}
		client := catalog.Client{Backend: local, Network: a.Network.ID}
		_, resolveErr := client.Resolve(t.Context(), "publisher", "site")
		var listErr error
		for _, listErr = range client.List(t.Context(), wire.CatalogFilter{}) {
		}
		for index, err := range []error{resolveErr, listErr, local.RefreshTakedowns(t.Context())} {
			if !errors.Is(err, lumen.ErrTimeout) || !strings.Contains(err.Error(), "no bootstrap peer of the network file has answered") {
				t.Errorf("call %d: got %v, expected a timeout that names the bootstrap peers", index, err)
			}
		}
		revoking := *a.Network
		if err := revoking.Revoke(a.Root, a.Publisher.Public()); err != nil {
			t.Fatal(err)
		}
		_, takedownErr := local.PublishTakedowns(t.Context(), takedown.Hash{}, nil)
		for index, err := range []error{local.PublishRevocations(t.Context(), revoking.Revocations), takedownErr} {
			if err == nil || !strings.Contains(err.Error(), "no bootstrap peer of the network file has answered") {
				t.Errorf("publication %d: got %v, expected an error that names the bootstrap peers", index, err)
			}
		}
	})
}
