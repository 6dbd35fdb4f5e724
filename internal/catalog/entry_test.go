package catalog

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func createPublisher(isOpen bool, name string) (*identity.Network, *identity.Publisher) {
	network, root := identity.CreateNetwork(isOpen)
	return network, must(identity.IssuePublisher(network, root, name))
}

func TestLargestEntryDecodesAndEveryChangedByteIsRefused(t *testing.T) {
	network, publisher := createPublisher(false, strings.Repeat("p", identity.MaxPublisherNameSize))
	expected := Entry{
		Publisher: publisher.Name(), PublicKey: publisher.Public().String(), Name: strings.Repeat("n", MaxNameSize),
		Edition: maxEdition, CID: manifest.CID{Key: chunk.Key{7}, IsManifest: true}, Size: 1 << 60, PublishedAt: time.Unix(maxUnixTime, 0).UTC(),
		Metadata: must(NewMetadata(map[string]string{"k": strings.Repeat("v", MaxMetadataSize-3)})),
	}
	statement, v := expected.sign(magicEntry2, network.ID, publisher), newVerifier(network)
	data := must(EncodeChunk(statement))
	if decoded, err := v.decodeChunk(chunk.Sum(data), data); err != nil || decoded.Entry != expected || !isEntrySize(len(data)) {
		t.Fatalf("decoded %+v from %d bytes: %v", decoded.Entry, len(data), err)
	}
	for index := range statement {
		changed := slices.Clone(statement)
		changed[index] ^= 1
		if _, err := v.decodeStatement(changed); err == nil {
			t.Fatalf("a change of byte %d was accepted", index)
		}
	}
	otherKey := chunk.Sum(data)
	otherKey[0]++
	if _, err := v.decodeChunk(otherKey, data); err == nil {
		t.Error("an entry at another address was accepted")
	}
	var decoded Entry
	if err := json.Unmarshal(must(json.Marshal(expected)), &decoded); err != nil || decoded != expected {
		t.Errorf("JSON gave %+v, %v", decoded, err)
	}
}

func TestEntryFormatsAreStable(t *testing.T) {
	entry := Entry{CID: manifest.CID{Key: chunk.Key{1}}, Size: 5, PublishedAt: time.Unix(1e9, 0), Metadata: must(NewMetadata(map[string]string{"title": "Emma"}))}
	for magic, expected := range map[string]string{magicEntry1: "6d3ee9d9037579fa", magicEntry2: "6d3ef35278567e54"} {
		decoded := must(parseSigned(entry.sign(magic, identity.NetworkID{}, nil)))
		if actual := chunk.Sum(decoded.encodeChunk()).String()[:16]; actual != expected {
			t.Errorf("the chunk of %q has key %s, expected %s", magic, actual, expected)
		}
	}
}

func TestOpenNetworkRequiresACertificateOnlyForNames(t *testing.T) {
	network, _ := createPublisher(true, "Lucia")
	_, foreign := createPublisher(true, "Lucia")
	named := Entry{Name: "letters", Edition: 1}
	for index, test := range []struct {
		magic     string
		entry     Entry
		publisher *identity.Publisher
		isValid   bool
	}{{magicEntry2, Entry{}, nil, true}, {magicEntry2, named, nil, false}, {magicEntry2, named, foreign, false}, {magicReservation, named, nil, false}, {magicReservation, Entry{}, nil, false}} {
		if _, err := newVerifier(network).decodeStatement(test.entry.sign(test.magic, network.ID, test.publisher)); (err == nil) != test.isValid {
			t.Errorf("case %d: %v", index, err)
		}
	}
}

// K33: the key of a statement comes from its signer's certificate, and only voters supply what nobody has signed.
func TestPublisherCannotWriteUnderAnotherName(t *testing.T) {
	network, other := createPublisher(false, "other")
	verify, victim := NewStatementRules(network, nil).Verify, DeriveNameKey("Lucia", "letters")
	entry := Entry{Publisher: "Lucia", Name: "letters", Edition: 2}
	for _, magic := range []string{magicEntry2, magicReservation} {
		if info := must(verify(entry.sign(magic, network.ID, other))); info.Subject == victim {
			t.Errorf("%q of another publisher is stored under the name", magic)
		}
	}
	format1 := must(parseSigned(entry.sign(magicEntry1, network.ID, other)))
	if _, err := verify(format1.signed); err == nil {
		t.Error("an entry of format 1 was accepted without an import")
	}
	for _, data := range [][]byte{placeholder{Key: victim, Edition: 2}.encode(), format1.encodeRestored()} {
		if !must(verify(data)).NeedsTrust {
			t.Errorf("%.16q is accepted from any caller", data)
		}
	}
}

func TestMetadataLimits(t *testing.T) {
	valid := map[string]string{"title": "Moby Dick;\nor, The Whale = 白鯨", "dc:creator": "", "année": "1851"}
	if actual := must(NewMetadata(valid)).ToMap(); !maps.Equal(actual, valid) {
		t.Errorf("pairs are %q, expected %q", actual, valid)
	}
	for key, value := range map[string]string{"": "a", "a b": "a", "a=b": "a", "-a": "a", strings.Repeat("k", 65): "a", "nul": "\x00", "escape": "\x1b[2J", "latin1": "\xe9", "long": strings.Repeat("v", MaxMetadataSize)} {
		if _, err := NewMetadata(map[string]string{key: value}); !errors.Is(err, ErrInvalidMetadata) {
			t.Errorf("key %q: %v, expected %v", key, err, ErrInvalidMetadata)
		}
	}
	for _, encoded := range []string{"b=1\x00a=1\x00", "a=1\x00a=2\x00", "a=1", "a\x00", "\x00"} {
		if _, err := parseMetadata([]byte(encoded)); err == nil {
			t.Errorf("%q was accepted", encoded)
		}
	}
}

func TestCutoffVoidsExactlyOneName(t *testing.T) {
	network, root := identity.CreateNetwork(false)
	key := root.Public()
	format1 := identity.NewCutoff(key, "kir", 1)
	scopeHash := identity.DeriveStatementKey("cutoff-scope/1", []byte("kır"))
	for label, test := range map[string]struct {
		elements    []identity.PublicKey
		void, valid []string
	}{
		"dotted":           {[]identity.PublicKey{NewCutoff(key, "KIR", 1)}, []string{"kir", "KİR", "ki\u0307r"}, []string{"kır", "maps"}},
		"dotless":          {[]identity.PublicKey{NewCutoff(key, "kır", 1)}, []string{"kır", "Kır"}, []string{"kir"}},
		"format 1":         {[]identity.PublicKey{format1}, []string{"kir", "kır", "ki\u0307r"}, []string{"maps"}},
		"format 1, scoped": {[]identity.PublicKey{format1, identity.NewScope(format1, binary.BigEndian.Uint64(scopeHash[:]))}, []string{"kır"}, []string{"kir"}},
	} {
		revoking := *network
		must(0, revoking.Revoke(root, append(test.elements, key)...))
		revocations := must(revoking.NewRevocationSet(revoking.Revocations))
		for _, name := range slices.Concat(test.void, test.valid) {
			if edition, hasCutoff := findCutoff(revocations, key, name); hasCutoff != slices.Contains(test.void, name) || hasCutoff && edition != 1 {
				t.Errorf("%s: %+q has a cutoff: %t, at edition %d", label, name, hasCutoff, edition)
			}
		}
	}
}

func FuzzDecodeStatement(f *testing.F) {
	network, publisher := createPublisher(true, "Lucia")
	named := Entry{Name: "letters", Edition: 1, Metadata: must(NewMetadata(map[string]string{"a": "1", "b": "2"}))}
	format1 := must(parseSigned(named.sign(magicEntry1, network.ID, publisher)))
	f.Add(format1.encodeRestored())
	f.Add(named.sign(magicEntry2, network.ID, publisher))
	f.Add(named.sign(magicReservation, network.ID, publisher))
	f.Add(Entry{Metadata: named.Metadata}.sign(magicEntry2, network.ID, nil))
	f.Add(placeholder{Edition: 1}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := newVerifier(network).decodeStatement(data)
		if err != nil {
			return
		}
		if !bytes.HasSuffix(data, decoded.signed) || decoded.Name != "" && decoded.Name != "letters" {
			t.Errorf("accepted %+v", decoded.Entry)
		}
		var copied Entry
		if err := json.Unmarshal(must(json.Marshal(decoded.Entry)), &copied); err != nil || copied != decoded.Entry {
			t.Errorf("%+v is %+v after JSON: %v", decoded.Entry, copied, err)
		}
	})
}

func FuzzDecodeCursor(f *testing.F) {
	f.Add(string((&shardCursors{{1}, {2, 3}}).encode(identity.NetworkID{}, Query{})))
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := Cursor(text).decode(identity.NetworkID{1}, Query{}); strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")) != "" && !errors.Is(err, ErrInvalidCursor) {
			t.Errorf("%q, which no listing of the network has produced, gave %v", text, err)
		}
	})
}
