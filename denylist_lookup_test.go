package lumen

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// withholdChunks makes keys unavailable on every node.
func (a *emulatedArchive) withholdChunks(keys ...ChunkKey) {
	var ranges []takedown.Range
	for _, key := range keys {
		ranges = append(ranges, takedown.NewRange(key, 0, chunk.MaxSize))
	}
	withheld := takedown.NewRanges(ranges)
	for _, member := range a.Nodes {
		member.SetDenylist(func() takedown.Ranges { return withheld })
	}
}

func (a *emulatedArchive) getFileCID(name string) CID {
	return must(a.addClient().resolver.Stat(a.t.Context(), a.cid, name)).Content.Link.CID
}

func TestDenylistAppliesAfterAnOutage(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 2 << 20, "b": 2 << 20, "c": 10}, func(t *testing.T, a *emulatedArchive) {
		fileCIDs, member := []CID{a.getFileCID("a"), a.getFileCID("b")}, a.AddClient(nodetest.Options{})
		member.SetCutOff(true)
		client := newClient(a.Network, member.Node, time.Second)
		gateway := client.NewGateway(GatewayOptions{Denylist: a.openDenylist(client, a.cid.String()+"/a\nTest/Site/b")})
		time.Sleep(110 * time.Second)
		member.SetCutOff(false)
		for requestURL(gateway, "/lumen/test/site/c").Code != http.StatusOK {
			time.Sleep(100 * time.Millisecond)
		}
		for _, reference := range []string{a.cid.String() + "/a", "test/site/a", "test/site/b"} {
			assertDenied(t, gateway, reference, true)
		}
		time.Sleep(5 * time.Second)
		for _, cid := range fileCIDs {
			assertDenied(t, gateway, cid.String(), true)
		}
	})
}

func TestNodesThatShareADenylistWithholdTheFilesOfADirectory(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 2 << 20}, func(t *testing.T, a *emulatedArchive) {
		for _, member := range a.Nodes {
			(&Node{node: member.Node}).SetDenylist(a.openDenylist(a.addClient(), a.cid.String()))
			time.Sleep(5 * time.Second)
		}
		// This process is the last to read the line, as after a restart.
		late := a.openDenylist(a.addClient(), a.cid.String())
		time.Sleep(5 * time.Second)
		for _, member := range a.Nodes {
			(&Node{node: member.Node}).SetDenylist(late)
		}
		if result := a.AddClient(nodetest.Options{}).Fetch(chunk.Sum(a.contents["a"])); !errors.Is(result.Err, ErrTimeout) {
			t.Errorf("holders served %d bytes: %v", len(result.Data), result.Err)
		}
	})
}

func TestUnavailableDenylistLinesDelayNoOtherLineOrRequest(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 2 << 20, "b": 10}, func(t *testing.T, a *emulatedArchive) {
		var text strings.Builder
		var keys []ChunkKey
		writer, fileCID := a.AddClient(nodetest.Options{}), a.getFileCID("a")
		for range 48 {
			saved, _ := a.Save(writer, a.MakeData(100))
			keys = append(keys, saved.Key)
			fmt.Fprintln(&text, CID{Key: saved.Key, IsManifest: true})
		}
		a.withholdChunks(keys...)
		client, startTime := a.addClient(), time.Now()
		denylist := a.openDenylist(client, text.String())
		gateway := client.NewGateway(GatewayOptions{Denylist: denylist})
		assertDenied(t, gateway, a.cid.String()+"/b", false)
		if elapsed := time.Since(startTime); elapsed > 10*time.Second {
			t.Errorf("the first request took %v", elapsed)
		}
		must(0, os.WriteFile(denylist.path, []byte(text.String()+a.cid.String()+"/a"), 0o644))
		time.Sleep(5 * time.Second)
		assertDenied(t, gateway, fileCID.String(), true)
	})
}

func TestDenylistLineWithALostManifestDeniesEverythingElse(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 5 << 20, "b": 2 << 20}, func(t *testing.T, a *emulatedArchive) {
		directory := t.TempDir()
		for _, name := range []string{"a", "z"} {
			must(0, os.WriteFile(filepath.Join(directory, name), a.MakeData(5<<20), 0o644))
		}
		bare := must(a.addClient().PutPath(t.Context(), directory, PutOptions{Publisher: a.Publisher, AllowOwnerOnly: true, OmitParity: true})).CID
		getContent := func(name string) manifest.Content {
			return must(a.addClient().resolver.Stat(t.Context(), bare, name)).Content
		}
		lost, intact, recoverable := getContent("a").Link.CID, getContent("z").Link.CID, a.getFileCID("b")
		a.withholdChunks(lost.Key, a.cid.Key) // Parity has a copy of the second.
		client := a.addClient()
		gateway := client.NewGateway(GatewayOptions{Denylist: a.openDenylist(client, bare.String()+"\n"+a.cid.String()+"/b")})
		time.Sleep(10 * time.Second)
		assertDenied(t, gateway, intact.String(), true)
		assertDenied(t, gateway, recoverable.String(), true)
		assertDenied(t, gateway, a.cid.String()+"/a", false)

		a.withholdChunks()
		time.Sleep(40 * time.Second)
		assertDenied(t, gateway, lost.String(), true)
	})
}

func TestDenylistLineInURLFormIsDecoded(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a b": 10}, func(t *testing.T, a *emulatedArchive) {
		client, reference := a.addClient(), a.cid.String()+"/a%20b"
		assertDenied(t, client.NewGateway(GatewayOptions{Denylist: a.openDenylist(client, "/lumen/"+reference)}), reference, true)
	})
}

func TestDenylistLineOfADirectoryWhoseEntryIsLostDeniesItsFiles(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *emulatedArchive) {
		directory, content := t.TempDir(), a.MakeData(2<<20)
		must(0, os.Mkdir(filepath.Join(directory, "private"), 0o755))
		must(0, os.Mkdir(filepath.Join(directory, "about"), 0o755))
		must(0, os.WriteFile(filepath.Join(directory, "private", "letter"), content, 0o644))
		for index := range 1500 {
			must(0, os.WriteFile(filepath.Join(directory, "about", fmt.Sprintf("%0200d", index)), nil, 0o644))
		}
		client := a.addClient()
		cid := must(client.PutPath(t.Context(), directory, PutOptions{Publisher: a.Publisher, AllowOwnerOnly: true})).CID
		root := must(manifest.Decode(a.AddClient(nodetest.Options{}).Fetch(cid.Key).Data))
		a.withholdChunks(root.Pages[0].Link.CID.Key)
		gateway := client.NewGateway(GatewayOptions{Denylist: a.openDenylist(client, cid.String()+"/private")})
		time.Sleep(5 * time.Second)
		assertDenied(t, gateway, CID{Key: chunk.Sum(content)}.String(), true)
	})
}

func TestUnresolvedDenylistLineCoversTheSameBytesUnderAnotherCID(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ExpectFailure(t, "F47", violation) })
	runEmulatedArchive(t, 5, map[string]int{"a": 2 << 20}, func(t *testing.T, a *emulatedArchive) {
		fileCID, client := a.getFileCID("a"), a.addClient()
		a.withholdChunks(a.cid.Key)
		gateway := client.NewGateway(GatewayOptions{Denylist: a.openDenylist(client, a.cid.String())})
		if requestURL(gateway, "/lumen/"+fileCID.String()).Code == http.StatusOK {
			violation = errors.New("a file of the denied directory is served by its own CID")
		}
	})
}
