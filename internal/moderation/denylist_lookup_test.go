package moderation_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/moderation"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func getFileCID(a *archivetest.Archive, name string) lumen.CID {
	return must(a.NewClient().Checker.Resolver.Stat(a.T.Context(), a.CID, name)).Content.Link.CID
}

func TestDenylistAppliesAfterAnOutage(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 2 << 20, "b": 2 << 20, "c": 10}, func(t *testing.T, a *archivetest.Archive) {
		fileCIDs, member := []lumen.CID{getFileCID(a, "a"), getFileCID(a, "b")}, a.AddClient(nodetest.Options{})
		member.SetCutOff(true)
		client := archivetest.NewClient(a.Network, member.Node, time.Second)
		gateway := client.NewGateway(lumen.GatewayOptions{Denylist: openDenylist(a, client, a.CID.String()+"/a\nTest/Site/b")})
		time.Sleep(110 * time.Second)
		member.SetCutOff(false)
		for requestURL(gateway, "/lumen/test/site/c").Code != http.StatusOK {
			time.Sleep(100 * time.Millisecond)
		}
		for _, reference := range []string{a.CID.String() + "/a", "test/site/a", "test/site/b"} {
			assertDenied(t, gateway, reference, true)
		}
		time.Sleep(5 * time.Second)
		for _, cid := range fileCIDs {
			assertDenied(t, gateway, cid.String(), true)
		}
	})
}

func TestNodesThatShareADenylistWithholdTheFilesOfADirectory(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
		for _, member := range a.Nodes {
			moderation.ApplyDenylist(member.Node, openDenylist(a, a.NewClient(), a.CID.String()))
			time.Sleep(5 * time.Second)
		}
		// This process is the last to read the line, as after a restart.
		late := openDenylist(a, a.NewClient(), a.CID.String())
		time.Sleep(5 * time.Second)
		for _, member := range a.Nodes {
			moderation.ApplyDenylist(member.Node, late)
		}
		if result := a.AddClient(nodetest.Options{}).Fetch(chunk.Sum(a.Contents["a"])); !errors.Is(result.Err, lumen.ErrTimeout) {
			t.Errorf("holders served %d bytes: %v", len(result.Data), result.Err)
		}
	})
}

func TestUnavailableDenylistLinesDelayNoOtherLineOrRequest(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 2 << 20, "b": 10}, func(t *testing.T, a *archivetest.Archive) {
		var text strings.Builder
		var keys []lumen.ChunkKey
		writer, fileCID := a.AddClient(nodetest.Options{}), getFileCID(a, "a")
		for range 48 {
			saved, _ := a.Save(writer, a.MakeData(100))
			keys = append(keys, saved.Key)
			fmt.Fprintln(&text, lumen.CID{Key: saved.Key, IsManifest: true})
		}
		a.WithholdChunks(keys...)
		client, startTime := a.NewClient(), time.Now()
		denylist := openDenylist(a, client, text.String())
		gateway := client.NewGateway(lumen.GatewayOptions{Denylist: denylist})
		assertDenied(t, gateway, a.CID.String()+"/b", false)
		if elapsed := time.Since(startTime); elapsed > 10*time.Second {
			t.Errorf("the first request took %v", elapsed)
		}
		must(0, os.WriteFile(denylist.GetPath(), []byte(text.String()+a.CID.String()+"/a"), 0o644))
		time.Sleep(5 * time.Second)
		assertDenied(t, gateway, fileCID.String(), true)
	})
}

func TestDenylistLineWithALostManifestDeniesEverythingElse(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 5 << 20, "b": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
		directory := t.TempDir()
		for _, name := range []string{"a", "z"} {
			must(0, os.WriteFile(filepath.Join(directory, name), a.MakeData(5<<20), 0o644))
		}
		bare := must(a.NewClient().PutPath(t.Context(), directory, lumen.PutOptions{Publisher: a.Publisher, AllowOwnerOnly: true, OmitParity: true})).CID
		getContent := func(name string) manifest.Content {
			return must(a.NewClient().Checker.Resolver.Stat(t.Context(), bare, name)).Content
		}
		lost, intact, recoverable := getContent("a").Link.CID, getContent("z").Link.CID, getFileCID(a, "b")
		a.WithholdChunks(lost.Key, a.CID.Key) // Parity has a copy of the second.
		client := a.NewClient()
		gateway := client.NewGateway(lumen.GatewayOptions{Denylist: openDenylist(a, client, bare.String()+"\n"+a.CID.String()+"/b")})
		time.Sleep(10 * time.Second)
		assertDenied(t, gateway, intact.String(), true)
		assertDenied(t, gateway, recoverable.String(), true)
		assertDenied(t, gateway, a.CID.String()+"/a", false)

		a.WithholdChunks()
		time.Sleep(40 * time.Second)
		assertDenied(t, gateway, lost.String(), true)
	})
}

func TestDenylistLineInURLFormIsDecoded(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a b": 10}, func(t *testing.T, a *archivetest.Archive) {
		client, reference := a.NewClient(), a.CID.String()+"/a%20b"
		assertDenied(t, client.NewGateway(lumen.GatewayOptions{Denylist: openDenylist(a, client, "/lumen/"+reference)}), reference, true)
	})
}

func TestDenylistLineOfADirectoryWhoseEntryIsLostDeniesItsFiles(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10}, func(t *testing.T, a *archivetest.Archive) {
		directory, content := t.TempDir(), a.MakeData(2<<20)
		must(0, os.Mkdir(filepath.Join(directory, "private"), 0o755))
		must(0, os.Mkdir(filepath.Join(directory, "about"), 0o755))
		must(0, os.WriteFile(filepath.Join(directory, "private", "letter"), content, 0o644))
		for index := range 1500 {
			must(0, os.WriteFile(filepath.Join(directory, "about", fmt.Sprintf("%0200d", index)), nil, 0o644))
		}
		client := a.NewClient()
		cid := must(client.PutPath(t.Context(), directory, lumen.PutOptions{Publisher: a.Publisher, AllowOwnerOnly: true})).CID
		root := must(manifest.Decode(a.AddClient(nodetest.Options{}).Fetch(cid.Key).Data))
		a.WithholdChunks(root.Pages[0].Link.CID.Key)
		gateway := client.NewGateway(lumen.GatewayOptions{Denylist: openDenylist(a, client, cid.String()+"/private")})
		time.Sleep(5 * time.Second)
		assertDenied(t, gateway, lumen.CID{Key: chunk.Sum(content)}.String(), true)
	})
}

func TestUnresolvedDenylistLineCoversTheSameBytesUnderAnotherCID(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ExpectFailure(t, "F47", violation) })
	archivetest.Run(t, 5, map[string]int{"a": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
		fileCID, client := getFileCID(a, "a"), a.NewClient()
		a.WithholdChunks(a.CID.Key)
		gateway := client.NewGateway(lumen.GatewayOptions{Denylist: openDenylist(a, client, a.CID.String())})
		if requestURL(gateway, "/lumen/"+fileCID.String()).Code == http.StatusOK {
			violation = errors.New("a file of the denied directory is served by its own CID")
		}
	})
}
