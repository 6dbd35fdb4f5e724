package catalog

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func createPublisher(t testing.TB, isOpen bool, name string) (*identity.Network, *identity.Publisher) {
	t.Helper()
	network, root := identity.CreateNetwork(isOpen)
	publisher, err := identity.IssuePublisher(network, root, name)
	if err != nil {
		t.Fatal(err)
	}
	return network, publisher
}

func TestLargestEntryDecodesAndEveryChangedByteIsRefused(t *testing.T) {
	network, publisher := createPublisher(t, false, strings.Repeat("p", identity.MaxPublisherNameSize))
	expected := Entry{
		Publisher: publisher.Name(), PublicKey: publisher.Public().String(), Name: strings.Repeat("n", MaxNameSize),
		Edition: maxEdition, CID: manifest.CID{Key: chunk.Key{7}, IsManifest: true}, Size: 1 << 60,
	}
	data, v := expected.encodeChunk(network.ID, publisher), newVerifier(network)
	decoded, err := v.decodeChunk(chunk.Sum(data), data)
	if err != nil || decoded.Entry != expected || !IsEntrySize(len(data)) {
		t.Fatalf("decoded %+v from %d bytes: %v", decoded.Entry, len(data), err)
	}
	for index := range decoded.encoded {
		changed := bytes.Clone(decoded.encoded)
		changed[index] ^= 2
		if _, err := v.decodeStatement(changed); err == nil {
			t.Fatalf("a change of byte %d was accepted", index)
		}
	}
	otherKey := chunk.Sum(data)
	otherKey[0]++
	if _, err := v.decodeChunk(otherKey, data); err == nil {
		t.Error("an entry at another address was accepted")
	}
}

func TestEntryFormatIsStable(t *testing.T) {
	entry := Entry{CID: manifest.CID{Key: chunk.Key{1}}, Size: 5}
	marks := Entry{Publisher: "Lucia", Name: "Letters", Edition: 3}.listMarks()
	actual := chunk.Sum(entry.encodeChunk(identity.NetworkID{}, nil)).String()[:16] + " " + marks[1].String()[:16] + " " + marks[3].String()[:16]
	if expected := "6d3ee9d9037579fa e5a4d0aaca2fa4d0 e786ed8a11a5ba31"; actual != expected {
		t.Errorf("keys are %s, expected %s", actual, expected)
	}
}

func TestOpenNetworkRequiresACertificateOnlyForNames(t *testing.T) {
	network, _ := createPublisher(t, true, "Lucia")
	_, foreign := createPublisher(t, true, "Lucia")
	named := Entry{Publisher: "Lucia", Name: "letters", Edition: 1}
	for index, test := range []struct {
		entry     Entry
		publisher *identity.Publisher
		isValid   bool
	}{{Entry{}, nil, true}, {named, nil, false}, {named, foreign, false}} {
		if _, err := newVerifier(network).decodeStatement(test.entry.encodeChunk(network.ID, test.publisher)); (err == nil) != test.isValid {
			t.Errorf("case %d: %v", index, err)
		}
	}
}

func TestParseReference(t *testing.T) {
	cid := manifest.CID{Key: chunk.Key{1}}
	for _, test := range []struct {
		text     string
		expected Reference
		err      error
	}{
		{text: cid.String() + "/a/b", expected: Reference{CID: cid, Path: "a/b"}},
		{text: "Lucía M/old letters/1921/", expected: Reference{Publisher: "Lucía M", Name: "old letters", Path: "1921/"}},
		{text: "bafta/films\n", expected: Reference{Publisher: "bafta", Name: "films"}},
		{text: "a/日本\u3000می\u200cخواهم", expected: Reference{Publisher: "a", Name: "日本\u3000می\u200cخواهم"}},
		{text: "Lucia/a\u202eb", err: ErrInvalidName},
		{text: cid.String()[:30] + "/a", err: manifest.ErrInvalidCID},
		{text: "Lucia", err: manifest.ErrInvalidCID},
		{text: "Lucia/..", err: ErrInvalidName},
		{text: "/letters", err: ErrInvalidName},
		{text: "Lucia/a\x1b[2J", err: ErrInvalidName},
		{text: "Lucia/" + strings.Repeat("n", MaxNameSize+1), err: ErrInvalidName},
	} {
		if actual, err := ParseReference(test.text); !errors.Is(err, test.err) || err == nil && actual != test.expected {
			t.Errorf("%q: %+v, %v", test.text, actual, err)
		}
	}
}

func FuzzDecodeStatement(f *testing.F) {
	network, publisher := createPublisher(f, true, "Lucia")
	f.Add(Entry{Publisher: "Lucia", Name: "letters", Edition: 1}.encodeChunk(network.ID, publisher))
	f.Add(Entry{}.encodeChunk(network.ID, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := newVerifier(network).decodeStatement(data)
		if err == nil && (!bytes.HasPrefix(data, decoded.encoded) || decoded.Name != "" && decoded.Name != "letters") {
			t.Errorf("accepted %+v", decoded.Entry)
		}
	})
}
