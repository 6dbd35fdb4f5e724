package lumen

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func (a *emulatedArchive) openDenylist(client *Client, text string) *Denylist {
	path := filepath.Join(a.t.TempDir(), "denylist")
	must(0, os.WriteFile(path, []byte(text), 0o644))
	denylist, err := client.OpenDenylist(path, nil)
	if err != nil {
		a.t.Fatal(err)
	}
	a.t.Cleanup(denylist.Close)
	return denylist
}

func assertDenied(t *testing.T, gateway http.Handler, reference string, isDenied bool) {
	t.Helper()
	expected := http.StatusOK
	if isDenied {
		expected = http.StatusUnavailableForLegalReasons
	}
	if status := requestURL(gateway, "/lumen/"+reference).Code; status != expected {
		t.Errorf("%s has status %d, expected %d", reference, status, expected)
	}
}

func TestNameInADenylistCoversEveryEdition(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"b": 10}, func(t *testing.T, a *emulatedArchive) {
		a.contents["a"] = []byte("second edition")
		second, client := a.publishContents(), a.addClient()
		gateway := client.NewGateway(GatewayOptions{Denylist: a.openDenylist(client, "Test/site/a\n")})
		assertDenied(t, gateway, "test/site/a", true)
		a.contents["a"] = []byte("third edition")
		a.publishContents()
		time.Sleep(70 * time.Second)
		assertDenied(t, gateway, "test/site/a", true)
		assertDenied(t, gateway, second.String()+"/a", true)
		assertDenied(t, gateway, "test/site/b", false)
	})
}

func TestNameInADenylistCoversOnlyItsOwnSpellings(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		denylist := a.openDenylist(a.addClient(), "test/izmir\n")
		<-denylist.loaded
		for name, expected := range map[string]bool{"İzmir": true, "I\u0307ZMIR": true, "i\u0307zmir": false, "ızmir": false} {
			if actual := denylist.coversReference(Reference{Publisher: "Test", Name: name}); actual != expected {
				t.Errorf("coversReference(%+q) is %t, expected %t", name, actual, expected)
			}
		}
	})
}

func TestInvalidLineOfAUTF16DenylistDisablesNoOtherLine(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 10, "b": 10, "c": 10}, func(t *testing.T, a *emulatedArchive) {
		client, encoder := a.addClient(), unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
		denylist := a.openDenylist(client, must(encoder.String(a.cid.String()+"/a\r\n")))
		gateway := client.NewGateway(GatewayOptions{Denylist: denylist})
		must(0, os.WriteFile(denylist.path, []byte("invalid\n"+a.cid.String()+"/b\n"), 0o644))
		time.Sleep(10 * time.Second)
		for name, isDenied := range map[string]bool{"a": true, "b": true, "c": false} {
			assertDenied(t, gateway, "test/site/"+name, isDenied)
		}
	})
}

func TestNodeServesNoByteOfADeniedFileThatSharesABlock(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 200, "b": 200}, func(t *testing.T, a *emulatedArchive) {
		denylist := a.openDenylist(a.addClient(), a.cid.String()+"/b")
		<-denylist.loaded
		for _, member := range a.Nodes[1:] {
			member.SetDenylist(denylist.getRanges)
		}
		a.requireBlocked(a.addClient())
		a.Nodes[0].SetDenylist(denylist.getRanges)
		packKey := chunk.Sum([]byte(string(a.contents["a"]) + string(a.contents["b"])))
		if result := a.AddClient(nodetest.Options{}).Fetch(packKey); !errors.Is(result.Err, ErrTimeout) {
			t.Errorf("holders served %d bytes of the pack: %v", len(result.Data), result.Err)
		}
	})
}

func TestTimeoutBlamesBootstrapPeersOnlyIfNoneAnswers(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		denylist := a.openDenylist(a.addClient(), a.cid.String())
		<-denylist.loaded
		for _, member := range a.Nodes {
			member.SetDenylist(denylist.getRanges)
		}
		for _, isCutOff := range []bool{false, true} {
			for _, member := range a.Nodes {
				member.SetCutOff(isCutOff)
			}
			member := a.CreateMember(nodetest.Options{})
			a.Start(member)
			_, err := newClient(a.Network, diagnosingBackend{member.Node}, 0).Stat(t.Context(), a.cid, "")
			if !errors.Is(err, ErrTimeout) || strings.Contains(err.Error(), "no bootstrap peer") != isCutOff {
				t.Errorf("isCutOff is %t: %v", isCutOff, err)
			}
		}
	})
}

func TestTimeoutAfterOutageOmitsBootstrapPeersThatAnswered(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		member := a.AddClient(nodetest.Options{})
		a.WaitUntilReady(member)
		member.SetCutOff(true)
		for range 10 {
			member.Fetch(a.cid.Key)
			time.Sleep(time.Minute)
		}
		if err := (diagnosingBackend{member.Node}).addProblems(ErrTimeout); !strings.HasSuffix(err.Error(), "; all known peers have stopped answering") {
			t.Errorf("got %v, expected a diagnosis of lost contact", err)
		}
	})
}
