package search

import (
	"cmp"
	"context"
	"iter"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
	"github.com/lumen-archive/lumen/internal/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fakeArchive is a network in memory. Its catalog's cursor is the number of entries that have been listed.
type fakeArchive struct {
	*filestest.Store
	t         testing.TB
	network   *identity.Network
	root      identity.KeyPair
	publicKey identity.PublicKey
	directory string

	mutex       sync.Mutex
	entries     []catalog.Entry
	listErr     error
	blocked     takedown.Ranges
	revocations *identity.RevocationSet
}

func newFakeArchive(t testing.TB) *fakeArchive {
	a := &fakeArchive{Store: new(filestest.Store), t: t, publicKey: identity.GenerateKeyPair().Public(), directory: t.TempDir()}
	a.network, a.root = identity.CreateNetwork(false)
	a.revocations = identity.NewAuthorizer(a.network).GetRevocationSet()
	return a
}

// runArchive calls test in virtual time.
func runArchive(t *testing.T, test func(*testing.T, *fakeArchive)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newFakeArchive(t)) })
}

func (a *fakeArchive) change(apply func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	apply()
}

func (a *fakeArchive) ListSince(_ context.Context, _ wire.CatalogFilter, progress *catalog.Progress) iter.Seq2[catalog.Entry, error] {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	entries, err := a.entries, a.listErr
	return func(yield func(catalog.Entry, error) bool) {
		if err != nil {
			yield(catalog.Entry{}, err)
			return
		}
		for _, entry := range entries[must(strconv.Atoi(cmp.Or(string(progress.Cursor), "0"))):] {
			if !yield(entry, nil) {
				return
			}
		}
		progress.Cursor = catalog.Cursor(strconv.Itoa(len(entries)))
	}
}

func (a *fakeArchive) GetBlocked(context.Context, ...chunk.Key) ([]takedown.Ranges, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.blocked) == 0 {
		return nil, nil
	}
	return []takedown.Ranges{a.blocked}, nil
}

func (a *fakeArchive) readRevocations(context.Context) (*identity.RevocationSet, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.revocations, nil
}

func (a *fakeArchive) saveChunk(_ manifest.CID, data []byte, _ []manifest.Link) error {
	a.Add(data)
	return nil
}

// saveTree returns a tree of files with one byte each. It lacks the entries of its directories, which no index reads.
func (a *fakeArchive) saveTree(paths ...string) manifest.CID {
	var entries []manifest.Entry
	for _, filePath := range paths {
		directory, name := path.Split(filePath)
		entries = append(entries, manifest.Entry{Position: manifest.Position{Directory: strings.TrimSuffix(directory, "/"), Name: name}})
	}
	slices.SortFunc(entries, func(a, b manifest.Entry) int { return a.Compare(b.Position) })
	builder := manifest.NewDirectoryBuilder(a.saveChunk)
	for _, entry := range slices.Compact(entries) {
		hash := chunk.Sum([]byte(entry.Path()))
		must(0, builder.Add(entry, hash[:1]))
	}
	return must(builder.Finish()).Link.CID
}

// publish adds the next edition of PUBLISHER/NAME. metadata has keys and values in turn.
func (a *fakeArchive) publish(reference string, root manifest.CID, metadata ...string) {
	pairs := make(map[string]string)
	for pair := range slices.Chunk(metadata, 2) {
		pairs[pair[0]] = pair[1]
	}
	entry := catalog.Entry{CID: root, Metadata: must(catalog.NewMetadata(pairs)), PublicKey: a.publicKey.String()}
	entry.Publisher, entry.Name, _ = strings.Cut(reference, "/")
	a.change(func() {
		entry.Edition = uint64(len(a.entries) + 1)
		a.entries = append(a.entries, entry)
	})
}

type testIndex struct {
	*Index
	t      testing.TB
	filter Filter
}

// openIndex returns an index with an empty cache of manifests.
func (a *fakeArchive) openIndex(config Config) *testIndex {
	config.Directory = cmp.Or(config.Directory, a.directory)
	config.Network = a.network.ID
	config.Catalog = a
	config.Resolver = files.NewResolver(a, 0)
	config.ReadRevocations = a.readRevocations
	x := &testIndex{Index: must(Open(config)), t: a.t, filter: Filter{Resolver: config.Resolver}}
	a.t.Cleanup(func() { must(0, x.Close()) })
	return x
}

func formatResults(results []Result) (references []string) {
	for _, result := range results {
		references = append(references, path.Join(result.Name, result.Path))
	}
	return references
}

// requireResults expects a complete answer with NAME[/PATH] of each result.
func (x *testIndex) requireResults(text string, expected ...string) {
	x.t.Helper()
	x.requireGaps(text, Gaps{}, expected...)
}

func (x *testIndex) requireGaps(text string, expectedGaps Gaps, expected ...string) {
	x.t.Helper()
	page, err := x.Search(x.t.Context(), Query{Text: text}, x.filter)
	if actual := formatResults(page.Results); !slices.Equal(actual, expected) || page.Gaps != expectedGaps || (err == nil) != (expectedGaps == Gaps{}) {
		x.t.Errorf("%q: results %q, %+v, %v; expected %q, %+v", text, actual, page.Gaps, err, expected, expectedGaps)
	}
}

func (x *testIndex) countRows(table string) (count int) {
	must(0, x.database.startSession().read(x.t.Context(), func(tx transaction) error { return tx.scanRow("SELECT count(*) FROM "+table, nil, &count) }))
	return count
}
