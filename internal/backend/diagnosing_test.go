package backend_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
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
		if err := backend.AddProblems(backend.Diagnosing{Node: member.Node}, lumen.ErrTimeout); !strings.HasSuffix(err.Error(), "; all known peers have stopped answering") {
			t.Errorf("got %v, expected a diagnosis of lost contact", err)
		}
	})
}
