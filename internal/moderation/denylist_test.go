package moderation_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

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
	archivetest.Run(t, 5, map[string]int{"b": 10}, func(t *testing.T, a *archivetest.Archive) {
		a.Contents["a"] = []byte("second edition")
		second, client := a.PublishContents(), a.NewClient()
		gateway := client.NewGateway(lumen.GatewayOptions{Denylist: openDenylist(a, client, "Test/site/a\n")})
		assertDenied(t, gateway, "test/site/a", true)
		a.Contents["a"] = []byte("third edition")
		a.PublishContents()
		time.Sleep(70 * time.Second)
		assertDenied(t, gateway, "test/site/a", true)
		assertDenied(t, gateway, second.String()+"/a", true)
		assertDenied(t, gateway, "test/site/b", false)
	})
}

func TestNameInADenylistCoversOnlyItsOwnSpellings(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		denylist := openDenylist(a, a.NewClient(), "test/izmir\n")
		denylist.WaitUntilLoaded()
		for name, expected := range map[string]bool{"İzmir": true, "I\u0307ZMIR": true, "i\u0307zmir": true, "ızmir": false} {
			if actual := denylist.CoversReference(lumen.Reference{Publisher: "Test", Name: name}); actual != expected {
				t.Errorf("coversReference(%+q) is %t, expected %t", name, actual, expected)
			}
		}
	})
}

func TestInvalidLineOfAUTF16DenylistDisablesNoOtherLine(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10, "b": 10, "c": 10}, func(t *testing.T, a *archivetest.Archive) {
		client, encoder := a.NewClient(), unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
		denylist := openDenylist(a, client, must(encoder.String(a.CID.String()+"/a\r\n")))
		gateway := client.NewGateway(lumen.GatewayOptions{Denylist: denylist})
		must(0, os.WriteFile(denylist.GetPath(), []byte("invalid\n"+a.CID.String()+"/b\n"), 0o644))
		time.Sleep(10 * time.Second)
		for name, isDenied := range map[string]bool{"a": true, "b": true, "c": false} {
			assertDenied(t, gateway, "test/site/"+name, isDenied)
		}
	})
}

func TestNodeServesNoByteOfADeniedFileThatSharesABlock(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 200, "b": 200}, func(t *testing.T, a *archivetest.Archive) {
		denylist := openDenylist(a, a.NewClient(), a.CID.String()+"/b")
		denylist.WaitUntilLoaded()
		for _, member := range a.Nodes[1:] {
			member.SetDenylist(denylist.GetRanges)
		}
		a.RequireBlocked(a.NewClient())
		a.Nodes[0].SetDenylist(denylist.GetRanges)
		packKey := chunk.Sum([]byte(string(a.Contents["a"]) + string(a.Contents["b"])))
		if result := a.AddClient(nodetest.Options{}).Fetch(packKey); !errors.Is(result.Err, lumen.ErrTimeout) {
			t.Errorf("holders served %d bytes of the pack: %v", len(result.Data), result.Err)
		}
	})
}

func TestTimeoutBlamesBootstrapPeersOnlyIfNoneAnswers(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		denylist := openDenylist(a, a.NewClient(), a.CID.String())
		denylist.WaitUntilLoaded()
		for _, member := range a.Nodes {
			member.SetDenylist(denylist.GetRanges)
		}
		for _, isCutOff := range []bool{false, true} {
			for _, member := range a.Nodes {
				member.SetCutOff(isCutOff)
			}
			member := a.CreateMember(nodetest.Options{})
			a.Start(member)
			_, err := archivetest.NewClient(a.Network, backend.Diagnosing{Node: member.Node}, 0).Stat(t.Context(), a.CID, "")
			if !errors.Is(err, lumen.ErrTimeout) || strings.Contains(err.Error(), "no bootstrap peer") != isCutOff {
				t.Errorf("isCutOff is %t: %v", isCutOff, err)
			}
		}
	})
}

func openDenylist(a *archivetest.Archive, client *archivetest.Client, text string) *lumen.Denylist {
	path := filepath.Join(a.T.TempDir(), "denylist")
	must(0, os.WriteFile(path, []byte(text), 0o644))
	denylist, err := client.OpenDenylist(path, nil)
	if err != nil {
		a.T.Fatal(err)
	}
	a.T.Cleanup(denylist.Close)
	return denylist
}
