package catalog_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/wire"
)

type archive struct {
	*nodetest.Cluster
	t *testing.T
}

func runArchive(t *testing.T, nodeCount int, config node.Config, test func(*testing.T, archive)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := archive{nodetest.NewCluster(t, nodeCount, func(int) nodetest.Options { return nodetest.Options{Config: config} }), t}
		time.Sleep(time.Minute) // The lists grow to their full length.
		test(t, a)
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func makeCID(index int) manifest.CID { return manifest.CID{Key: chunk.Sum(fmt.Append(nil, index))} }

// addClient returns a client with no state.
func (a archive) addClient() catalog.Client { return a.addClientWithOptions(nodetest.Options{}) }

func (a archive) addClientWithOptions(options nodetest.Options) catalog.Client {
	return catalog.Client{Backend: a.AddClient(options), Network: a.Network.ID}
}

func (a archive) newPublication(name string, index int) catalog.Publication {
	return catalog.Publication{Publisher: a.Publisher, Name: name, CID: makeCID(index), Size: int64(index)}
}

func (a archive) publish(client catalog.Client, name string, index int) catalog.Entry {
	return must(client.Record(a.t.Context(), a.newPublication(name, index)))
}

// publishMany gives every other entry a name.
func (a archive) publishMany(count int) []catalog.Entry {
	client, entries := a.addClient(), make([]catalog.Entry, count)
	var writers sync.WaitGroup
	for first := range 8 {
		writers.Go(func() {
			for index := first; index < count; index += 8 {
				entries[index] = a.publish(client, []string{"", fmt.Sprint("Name ", index)}[index%2], index)
			}
		})
	}
	writers.Wait()
	return entries
}

func (a archive) revoke(elements ...identity.PublicKey) {
	revoking := *a.Network
	must(0, revoking.Revoke(a.Root, elements...))
	must(0, a.AddClient(nodetest.Options{}).PublishRevocations(a.t.Context(), revoking.Revocations))
}

func (a archive) replacePublisher() {
	a.Publisher = must(identity.IssuePublisher(a.Network, a.Root, "test"))
}

// setCutOff cuts members off from all nodes, or ends that.
func setCutOff(members []*nodetest.Member, isCutOff bool) {
	for _, member := range members {
		member.SetCutOff(isCutOff)
	}
}

func (a archive) requireCurrent(expected catalog.Entry) {
	a.t.Helper()
	if actual, err := a.addClient().Resolve(a.t.Context(), "TEST", expected.Name); err != nil || actual != expected {
		a.t.Fatalf("resolved to %+v, %v; expected %+v", actual, err, expected)
	}
}

func (a archive) requireResolutionError(name string, expected error) {
	a.t.Helper()
	if entry, err := a.addClient().Resolve(a.t.Context(), "test", name); !errors.Is(err, expected) {
		a.t.Fatalf("%q resolved to %+v, %v; expected %v", name, entry, err, expected)
	}
}

func (a archive) requireNotFound(name string) {
	a.t.Helper()
	a.requireResolutionError(name, download.ErrNotFound)
}

func (a archive) list(client catalog.Client, filter wire.CatalogFilter, progress *catalog.Progress) (entries []catalog.Entry, err error) {
	for entry, err := range client.ListSince(a.t.Context(), filter, progress) {
		if err != nil {
			return entries, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (a archive) requireEqualEntries(actual, expected []catalog.Entry) {
	a.t.Helper()
	if !slices.Equal(slices.SortedFunc(slices.Values(actual), catalog.Compare), slices.SortedFunc(slices.Values(expected), catalog.Compare)) {
		a.t.Fatalf("listed %d entries, which are not the expected %d", len(actual), len(expected))
	}
}

func (a archive) requireListing(filter wire.CatalogFilter, expected ...catalog.Entry) {
	a.t.Helper()
	a.requireEqualEntries(must(a.list(a.addClient(), filter, nil)), expected)
}
