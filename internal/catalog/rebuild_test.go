package catalog

import (
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/voter"
)

var format1NamesPath = flag.String("format1-names", "testdata/format1_names.json.gz", "histories of TestImportKeepsTheCIDOfEveryName")

// memoryVoters stands in for the voters of all shards.
type memoryVoters struct {
	t           *testing.T
	verifier    verifier
	revocations *identity.RevocationSet
	statements  [][]byte
	isRetracted map[string]bool
}

// runRebuild takes a nil findMark for a loss of the voters.
func (v *memoryVoters) runRebuild(chunks, lostChunks [][]byte, findMark func(context.Context, chunk.Key) (bool, error)) {
	r, lost := rebuild{findMark: findMark}, make(map[chunk.Key]int)
	for _, data := range chunks {
		r.entries = append(r.entries, &foundEntry{statement: must(v.verifier.decodeChunk(chunk.Sum(data), data)), chunkKey: chunk.Sum(data)})
	}
	for _, data := range lostChunks {
		lost[chunk.Sum(data)] = len(data)
	}
	must(0, r.mergeStored(v.listStored, lost))
	added := must(r.judgeEntries(v.t.Context(), v.revocations))
	for shard := range uint8(voter.ShardCount) {
		added = append(added, r.listChunkPlaceholders(shard)...)
	}
	for _, data := range added {
		v.addStatement(data)
	}
}

func (v *memoryVoters) listStored(yield func([]byte, error) bool) {
	for _, data := range v.statements {
		if !v.isRetracted[string(data)] && !yield(data, nil) {
			return
		}
	}
}

func (v *memoryVoters) addStatement(data []byte) {
	for _, other := range v.statements {
		if slices.Equal(other, data) {
			return
		}
		if decoded := must(parseStatement(other)); slices.Equal(data, voter.EncodeRetraction(getShard(decoded.lostKey), other)) {
			v.isRetracted[string(other)] = true
			return
		}
	}
	v.statements = append(v.statements, data)
}

// runRecovery delivers chunks, and calls onAdded after each statement.
func (v *memoryVoters) runRecovery(chunks [][]byte, findMark func(context.Context, chunk.Key) (bool, error), onAdded func()) {
	if v.isRetracted == nil {
		v.isRetracted = make(map[string]bool)
	}
	for shard := range uint8(voter.ShardCount) {
		r := recovery{shard: shard, revocations: v.revocations, findMark: findMark, hasLoss: v.getHeadReader().hasLoss}
		var placeholders [][]byte
		for data, err := range v.listStored {
			if decoded := must(parseStatement(must(data, err))); decoded.magic == magicLost && getShard(decoded.lostKey) == shard {
				placeholders = append(placeholders, data)
			}
		}
		keys := must(r.indexPlaceholders(placeholders))
		for _, data := range chunks {
			if key := chunk.Sum(data); slices.Contains(keys, key) {
				r.addChunk(v.verifier, key, data)
			}
		}
		for _, data := range must(r.listStatements(v.t.Context(), v.listStored)) {
			v.addStatement(data)
			onAdded()
		}
	}
}

func (v *memoryVoters) getHeadReader() headReader {
	return headReader{readName: v.ReadName, getRevocations: func() *identity.RevocationSet { return v.revocations }}
}

func (v *memoryVoters) ReadName(_ context.Context, key chunk.Key, findCutoff voter.CutoffFunc) (name voter.Name, err error) {
	var highest voter.StatementInfo
	for _, data := range v.statements {
		decoded := must(parseStatement(data))
		info := decoded.getInfo()
		if info.Subject != key {
			continue
		}
		name.LastEdition = max(name.LastEdition, info.Edition)
		lastValid, hasCutoff := findCutoff(info.Signer)
		isHigher := cmp.Or(cmp.Compare(info.Edition, highest.Edition), cmp.Compare(info.Priority, highest.Priority)) > 0
		if info.Kind == voter.KindEdition && !v.isRetracted[string(data)] && isHigher && (!hasCutoff || info.Edition <= lastValid) {
			highest = info
			name.Entry = data
		}
	}
	return name, nil
}

// describeHead returns "timeout", "not-found", or the edition and the CID.
func (v *memoryVoters) describeHead(name string) string {
	switch head := must(v.getHeadReader().readHead(v.t.Context(), HeadRequest{Publisher: "lucia", Name: name})); {
	case head.Doubt != "":
		return "timeout"
	case head.Current.Edition == 0:
		return "not-found"
	default:
		return fmt.Sprint(head.Current.Edition, " ", head.Current.CID)
	}
}

func (v *memoryVoters) countEntries() (count int) {
	for _, data := range v.statements {
		if decoded := must(parseStatement(data)); decoded.isEntry() {
			count++
		}
	}
	return count
}

// format1Name is a history that the last release with format 1 has written and resolved. Its Steps are publications with and
// without reservations, interrupted and duplicate ones, other encodings, revocations, cutoffs and lost chunks.
type format1Name struct {
	Name, Steps, Result string
	Chunks, LostChunks  [][]byte
	// Marks has the first 4 bytes of each.
	Marks, Revocations []byte
	CID                manifest.CID
	Edition            uint64
}

func (n format1Name) findMark(_ context.Context, key chunk.Key) (bool, error) {
	return slices.ContainsFunc(slices.Collect(slices.Chunk(n.Marks, 4)), func(mark []byte) bool { return [4]byte(mark) == [4]byte(key[:]) }), nil
}

func (n format1Name) createVoters(t *testing.T, network *identity.Network) *memoryVoters {
	return &memoryVoters{t: t, verifier: newVerifier(network), revocations: must(network.NewRevocationSet(n.Revocations))}
}

func loadFormat1Names() (*identity.Network, []format1Name) {
	var fixture struct {
		ID      identity.NetworkID
		RootKey identity.PublicKey
		Names   []format1Name
	}
	file := must(os.Open(*format1NamesPath))
	defer file.Close()
	must(0, json.NewDecoder(must(gzip.NewReader(file))).Decode(&fixture))
	return &identity.Network{ID: fixture.ID, RootKey: fixture.RootKey}, fixture.Names
}

// F552. The import lacks some chunks of each history, which then return one at a time.
func TestRecoveryResolvesOnlyToTheEditionOfACompleteImport(t *testing.T) {
	t.Parallel()
	network, names := loadFormat1Names()
	random := rand.New(rand.NewPCG(1, 2))
	expectedCount, recoveredCount := 0, 0
	for _, name := range names {
		complete, v := name.createVoters(t, network), name.createVoters(t, network)
		random.Shuffle(len(name.Chunks), func(i, j int) { name.Chunks[i], name.Chunks[j] = name.Chunks[j], name.Chunks[i] })
		offlineCount := min(1+random.IntN(3), len(name.Chunks))
		v.runRebuild(name.Chunks[offlineCount:], slices.Concat(name.LostChunks, name.Chunks[:offlineCount]), name.findMark)
		// An offline chunk of a publication that is known to be unacknowledged gets no placeholder.
		delivered := slices.Concat(name.Chunks[offlineCount:], slices.DeleteFunc(slices.Clone(name.Chunks[:offlineCount]), func(data []byte) bool {
			return (&importer{ctx: t.Context(), findMark: name.findMark}).isAbandoned(chunk.Sum(data))
		}))
		complete.runRebuild(delivered, name.LostChunks, name.findMark)
		initial, expected := v.describeHead(name.Name), complete.describeHead(name.Name)
		for count := range offlineCount {
			v.runRecovery(name.Chunks[:count+1], name.findMark, func() {
				if actual := v.describeHead(name.Name); actual != initial && actual != expected {
					t.Errorf("%q after %s: %s, expected %s or %s", name.Name, name.Steps, actual, initial, expected)
				}
			})
		}
		if initial == "timeout" && expected != "timeout" {
			expectedCount++
			if v.describeHead(name.Name) == expected {
				recoveredCount++
			}
		}
	}
	t.Logf("%d of %d names are recovered", recoveredCount, expectedCount)
	if 2*recoveredCount <= expectedCount {
		t.Error("expected most names to be recovered")
	}
}

func TestImportKeepsTheCIDOfEveryName(t *testing.T) {
	t.Parallel()
	network, names := loadFormat1Names()
	resultCounts := make(map[string]int)
	for _, name := range names {
		v := name.createVoters(t, network)
		for range 2 { // The second import must change nothing.
			v.runRebuild(name.Chunks, name.LostChunks, name.findMark)
			actual, expected := v.describeHead(name.Name), name.Result
			if expected == "resolved" {
				expected = fmt.Sprint(name.Edition, " ", name.CID)
			}
			if actual != expected || v.countEntries() != len(name.Chunks) {
				t.Errorf("%q after %s: %s with %d entries, expected %s with %d", name.Name, name.Steps, actual, v.countEntries(), expected, len(name.Chunks))
				break
			}
		}
		resultCounts[name.Result]++
	}
	if len(resultCounts) != 3 {
		t.Errorf("results are %v, expected resolved, not-found and timeout", resultCounts)
	}
}

func TestRebuildAfterALossNeverResolvesToAnEarlierOrInjectedEdition(t *testing.T) {
	t.Parallel()
	network, root := identity.CreateNetwork(false)
	owner, stolen := must(identity.IssuePublisher(network, root, "Lucia")), must(identity.IssuePublisher(network, root, "Lucia"))
	type entry struct {
		signed, chunk []byte
		result        string
	}
	newEntry := func(magic string, publisher *identity.Publisher, name string, edition uint64, content byte) entry {
		cid := manifest.CID{Key: chunk.Key{content}}
		s := must(parseSigned(Entry{Name: name, Edition: edition, CID: cid}.sign(magic, network.ID, publisher)))
		return entry{s.signed, s.encodeChunk(), fmt.Sprint(edition, " ", cid)}
	}
	first, second, rival := newEntry(magicEntry2, owner, "café", 1, 1), newEntry(magicEntry2, owner, "café", 2, 2), newEntry(magicEntry2, owner, "café", 2, 3)
	revoked, injected := newEntry(magicEntry2, stolen, "café", 2, 4), newEntry(magicEntry2, stolen, "café", 2, 5)
	jump, distant := newEntry(magicEntry2, stolen, "café", maxEdition, 6), newEntry(magicEntry2, owner, "café", 1500, 10)
	oldComposed, oldDecomposed := newEntry(magicEntry1, owner, "café", 1, 7), newEntry(magicEntry1, owner, "cafe\u0301", 3, 8)
	for label, test := range map[string]struct {
		found, lost, stored []entry
		cutoffs             []uint64
		// recovered is the result after lost has returned.
		expected, recovered string
	}{
		"all chunks":                             {found: []entry{first, second}, expected: second.result},
		"latest chunk lost":                      {found: []entry{first}, lost: []entry{second}, expected: "timeout", recovered: second.result},
		"lost twin":                              {found: []entry{second}, lost: []entry{rival}, expected: "timeout"},
		"lost chunk of a revoked key":            {found: []entry{first}, lost: []entry{revoked}, expected: "timeout"},
		"lost chunk above the placeholder":       {found: []entry{first}, lost: []entry{distant}, expected: "timeout"},
		"all chunks lost":                        {lost: []entry{first, second}, expected: "timeout", recovered: second.result},
		"only chunk lost":                        {lost: []entry{first}, expected: "timeout", recovered: first.result},
		"lost chunk that a voter has":            {found: []entry{first}, lost: []entry{second}, stored: []entry{second}, expected: second.result},
		"revoked key":                            {found: []entry{first, revoked}, expected: "timeout"},
		"revoked key that a voter has accepted":  {found: []entry{first, revoked, injected}, stored: []entry{revoked}, expected: revoked.result},
		"revoked key, voided afterwards":         {found: []entry{first, revoked}, cutoffs: []uint64{1}, expected: first.result},
		"revoked key, attested afterwards":       {found: []entry{first, revoked}, cutoffs: []uint64{2}, expected: revoked.result},
		"attested edition with an injected twin": {found: []entry{revoked, injected}, cutoffs: []uint64{2}, expected: "timeout"},
		"injected twin of a valid edition":       {found: []entry{second, injected}, expected: second.result},
		"injected jump":                          {found: []entry{first, jump}, expected: first.result},
		"abandoned twin":                         {found: []entry{second, rival}, expected: "timeout"},
		"abandoned twin of a stored edition":     {found: []entry{second, rival}, stored: []entry{second}, expected: second.result},
		"two encodings of format 1":              {found: []entry{oldComposed, oldDecomposed}, expected: "timeout"},
		"format 1 that the import missed":        {found: []entry{oldComposed, second, oldDecomposed}, expected: second.result},
	} {
		revoking := *network
		must(0, revoking.Revoke(root, stolen.Public()))
		v := memoryVoters{t: t, verifier: newVerifier(network), revocations: must(revoking.NewRevocationSet(revoking.Revocations))}
		listChunks := func(entries []entry) (chunks [][]byte) {
			for _, e := range entries {
				chunks = append(chunks, e.chunk)
			}
			return chunks
		}
		for _, e := range test.stored {
			v.statements = append(v.statements, e.signed)
		}
		v.runRebuild(listChunks(test.found), listChunks(test.lost), nil)
		for _, edition := range test.cutoffs {
			must(0, revoking.Revoke(root, NewCutoff(stolen.Public(), "café", edition)))
			v.revocations = must(revoking.NewRevocationSet(revoking.Revocations))
		}
		if actual := v.describeHead("café"); actual != test.expected {
			t.Errorf("%s: %s, expected %s", label, actual, test.expected)
		}
		findNoMark := func(context.Context, chunk.Key) (bool, error) { return false, nil }
		recovering := v
		recovering.statements = slices.Clone(v.statements)
		recovering.runRecovery(listChunks(test.lost), findNoMark, func() {})
		if actual, expected := recovering.describeHead("café"), cmp.Or(test.recovered, test.expected); actual != expected {
			t.Errorf("%s: %s after a recovery, expected %s", label, actual, expected)
		}
		lastEdition := must(v.getHeadReader().readHead(t.Context(), HeadRequest{Publisher: "Lucia", Name: "café", MayBeNew: true})).LastEdition
		next := newEntry(magicEntry2, owner, "café", lastEdition+1, 9)
		v.statements = append(v.statements, next.signed)
		// The recovering voter has not seen the publication.
		recovering.addStatement(next.signed)
		if actual := recovering.describeHead("café"); actual != next.result {
			t.Errorf("%s: %s after a recovery and a concurrent publication, expected %s", label, actual, next.result)
		}
		v.runRebuild(listChunks(test.found), listChunks(test.lost), nil)
		v.runRecovery(listChunks(test.lost), findNoMark, func() {})
		if actual := v.describeHead("café"); actual != next.result || lastEdition > 2*lostEditionGap {
			t.Errorf("%s: %s after a publication, another rebuild and a recovery, expected %s", label, actual, next.result)
		}
	}
}
