package manifest

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func makeLink(size int, isManifest bool) Link {
	return Link{CID: CID{Key: chunk.Key(bytes.Repeat([]byte{0x11}, 32)), IsManifest: isManifest}, Size: size}
}

func makeSamples() []*Manifest {
	return []*Manifest{
		{Type: TypeDirectory},
		{Type: TypeFile, Parts: []Content{{Link: makeLink(chunk.MaxSize, false), Size: chunk.MaxSize}, {Link: makeLink(5, false), Size: 5}}},
		{Type: TypeDirectory, Entries: []Entry{
			{Position: Position{Name: "d"}, Type: EntryDirectory},
			{Position: Position{Name: "l"}, Type: EntrySymlink, Target: "d/\xff"},
			{Position: Position{Directory: "d", Name: "\xff"}, Type: EntryExecutable, Content: Content{Link: makeLink(9, false), Offset: 2, Size: 3}},
		}},
		{Type: TypeIndex, Pages: []Page{{First: Position{Directory: "d", Name: "a"}, Link: makeLink(99, true), Totals: Totals{Size: 7, EntryCount: 2}}}},
	}
}

// The vectors are written out from docs/formats.md. A change here changes every published CID.
func TestEncodingVectors(t *testing.T) {
	const (
		typeKey = "6474797065"
		version = "656c756d656e01"
	)
	raw := "d82a58250001551e20" + strings.Repeat("11", 32)
	nested := "d82a58250001711e20" + strings.Repeat("11", 32)
	expected := []string{
		"a2" + typeKey + "696469726563746f7279" + version,
		"a3" + typeKey + "6466696c65" + version + "657061727473" + "82" + "8282" + raw + "1a004000001a00400000" + "8282" + raw + "0505",
		"a4" + typeKey + "696469726563746f7279" + version + "666368756e6b73" + "8182" + raw + "09" + "6b6469726563746f72696573" + "82" +
			"824082" + "8641640200000040" + "86416c0300000043642fff" + "82416481" + "8641ff0103000240",
		"a3" + typeKey + "65696e646578" + version + "657061676573" + "8185" + "82" + nested + "1863" + "070241644161",
	}
	for index, sample := range makeSamples() {
		data, err := Encode(sample)
		if actual := hex.EncodeToString(data); err != nil || actual != expected[index] {
			t.Fatalf("sample %d: got %s, %v, expected %s", index, actual, err, expected[index])
		}
		if decoded, err := Decode(data); err != nil || !reflect.DeepEqual(decoded, sample) {
			t.Fatalf("sample %d: decoded %+v, %v", index, decoded, err)
		}
	}
}

func TestParseCID(t *testing.T) {
	const empty = "bafkr4ifpcne3t5pzugtkaqcn5i3nzskjtpfslsnnyejlpte2spfoihzsmi" // The BLAKE3 hash of no bytes.
	for _, text := range []string{empty, strings.ToUpper(empty)} {
		if cid, err := ParseCID(text); err != nil || cid != (CID{Key: chunk.Sum(nil)}) || cid.String() != empty {
			t.Errorf("ParseCID(%q) = %s, %v", text, cid, err)
		}
	}
	for _, text := range []string{"", "b", empty[:58], empty + "aa", "QmYwAPJzv5CZsnA625s3Xf2nemtYgPpHdWEz79ojWnPbdG"} {
		if _, err := ParseCID(text); !errors.Is(err, ErrInvalidCID) {
			t.Errorf("ParseCID(%q): got %v, expected ErrInvalidCID", text, err)
		}
	}
}

func TestInvalidManifests(t *testing.T) {
	makeDirectory := func(entries ...Entry) *Manifest { return &Manifest{Type: TypeDirectory, Entries: entries} }
	a := Position{Name: "a"}
	huge := Content{Link: makeLink(50, true), Size: maxTotal}
	cases := map[string]*Manifest{
		"duplicate":         makeDirectory(Entry{Position: a}, Entry{Position: a}),
		"unsorted":          makeDirectory(Entry{Position: Position{Name: "b"}}, Entry{Position: a}),
		"parent escape":     makeDirectory(Entry{Position: Position{Directory: "a/../..", Name: "a"}}),
		"absolute parent":   makeDirectory(Entry{Position: Position{Directory: "/a", Name: "a"}}),
		"range past chunk":  makeDirectory(Entry{Position: a, Content: Content{Link: makeLink(9, false), Offset: 7, Size: 3}}),
		"negative offset":   makeDirectory(Entry{Position: a, Content: Content{Link: makeLink(9, false), Offset: -1, Size: 3}}),
		"link with content": makeDirectory(Entry{Position: a, Type: EntrySymlink, Target: "b", Content: huge}),
		"link to nothing":   makeDirectory(Entry{Position: a, Type: EntrySymlink}),
		"unknown entry":     makeDirectory(Entry{Position: a, Type: 4}),
		"no parts":          {Type: TypeFile},
		"tiny part":         {Type: TypeFile, Parts: slices.Repeat([]Content{{Link: makeLink(1, false), Size: 1}}, 2)},
		"oversized chunk":   {Type: TypeFile, Parts: []Content{{Link: makeLink(chunk.MaxSize+1, false), Size: chunk.MaxSize + 1}}},
		"size overflow":     {Type: TypeFile, Parts: slices.Repeat([]Content{huge}, 16)},
		"empty page":        {Type: TypeIndex, Pages: []Page{{First: a, Link: makeLink(50, true)}}},
	}
	for _, name := range []string{"", ".", "..", "a/b", "a\x00", strings.Repeat("n", MaxNameSize+1)} {
		cases["name "+name] = makeDirectory(Entry{Position: Position{Name: name}})
	}
	for name, m := range cases {
		if _, err := Encode(m); !errors.Is(err, ErrInvalid) {
			t.Errorf("%q: got %v, expected ErrInvalid", name, err)
		}
	}
}

func TestDecodeNamesTheCause(t *testing.T) {
	for input, expected := range map[string]string{
		"hello":                                      "not a Lumen manifest",
		"\xa2\x64type\x01\x65lumen\x02":              "version is 2",
		"\xa2\x65lumen\x01\x64type\x69directory":     "not canonical",
		"\xa2\x64type\x69directory\x65lumen\x18\x01": "not canonical",
	} {
		if _, err := Decode([]byte(input)); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got %v, expected %q", input, err, expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, sample := range makeSamples() {
		data, _ := Encode(sample)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := Decode(data); err != nil && !errors.Is(err, ErrInvalid) {
			t.Fatalf("error %v is not ErrInvalid", err)
		}
	})
}

func FuzzParseCID(f *testing.F) {
	f.Add(makeLink(1, true).CID.String())
	f.Fuzz(func(t *testing.T, text string) {
		if cid, err := ParseCID(text); err == nil {
			if again, err := ParseCID(cid.String()); err != nil || again != cid {
				t.Fatalf("%s parses as %s, %v", cid, again, err)
			}
		}
	})
}

func TestCompareOrdersByComponent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		components := rapid.SliceOfN(rapid.StringMatching(`[!.a]{1,2}`), 0, 3)
		a, b := components.Draw(t, "a"), components.Draw(t, "b")
		actual := Position{Directory: strings.Join(a, "/")}.Compare(Position{Directory: strings.Join(b, "/")})
		if expected := slices.Compare(a, b); actual != expected {
			t.Fatalf("got %d, expected %d", actual, expected)
		}
	})
}

// savedChunks is a SaveFunc's store that requires children to come first.
type savedChunks map[CID][]byte

func (s savedChunks) save(cid CID, data []byte, children []Link) error {
	for _, child := range children {
		if len(s[child.CID]) != child.Size {
			return fmt.Errorf("%s precedes its child %s", cid, child.CID)
		}
	}
	s[cid] = data
	return nil
}

func TestFileBuilderNestsManifests(t *testing.T) {
	for chunkCount := 1; chunkCount < 90; chunkCount++ {
		saved := savedChunks{}
		builder := NewFileBuilder(saved.save)
		builder.fanout = 3
		var expected, actual []Link
		data := make([]byte, minPartSize)
		for index := range chunkCount {
			link := Link{CID: CID{Key: chunk.Key{byte(index)}}, Size: len(data)}
			saved[link.CID], expected = data, append(expected, link)
			if err := builder.AddChunk(link); err != nil {
				t.Fatal(err)
			}
		}
		content, err := builder.Finish()
		var flatten func(Content)
		flatten = func(content Content) {
			if !content.Link.CID.IsManifest {
				actual = append(actual, content.Link)
				return
			}
			m, err := Decode(saved[content.Link.CID])
			if err != nil || m.Totals.Size != content.Size || len(m.Parts) < 2 {
				t.Fatalf("%d chunks: manifest %+v, %v", chunkCount, m, err)
			}
			for _, part := range m.Parts {
				flatten(part)
			}
		}
		flatten(content)
		if err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("%d chunks: got %d chunks, %v", chunkCount, len(actual), err)
		}
	}
}

func buildTree(t *testing.T, fileCount int, makeEntry func(index int) (Entry, []byte)) (savedChunks, Page) {
	saved := savedChunks{}
	builder := NewDirectoryBuilder(saved.save)
	for index := range fileCount {
		if err := builder.Add(makeEntry(index)); err != nil {
			t.Fatal(err)
		}
	}
	root, err := builder.Finish()
	if err != nil || root.Totals.EntryCount != int64(fileCount) {
		t.Fatalf("root %+v, %v", root, err)
	}
	return saved, root
}

func TestSmallFilesShareChunksAcrossVersions(t *testing.T) {
	build := func(firstIndex int) savedChunks {
		saved, _ := buildTree(t, 50_000-firstIndex, func(index int) (Entry, []byte) {
			name := fmt.Sprintf("file%05d.txt", firstIndex+index)
			return Entry{Position: Position{Name: name}}, bytes.Repeat([]byte(name), 77)
		})
		return saved
	}
	before, after := build(0), build(100)
	newCount := 0
	for cid := range after {
		if before[cid] == nil {
			newCount++
		}
	}
	t.Logf("%d chunks, %d new after deleting 100 files", len(before), newCount)
	if len(before) > 60 || newCount > 10 {
		t.Fatal("expected at most 60 chunks and 10 new ones")
	}
}

func TestLongestPathsFitManifests(t *testing.T) {
	prefix := strings.Repeat(strings.Repeat("d", 1000)+"/", 4)
	saved, root := buildTree(t, 3000, func(index int) (Entry, []byte) {
		position := Position{Directory: fmt.Sprintf("%s%05d", prefix, index), Name: "link"}
		return Entry{Position: position, Type: EntrySymlink, Target: strings.Repeat("t", MaxPathSize)}, nil
	})
	depth := 1
	for m, _ := Decode(saved[root.Link.CID]); m.Type == TypeIndex; m, _ = Decode(saved[m.Pages[0].Link.CID]) {
		depth++
	}
	if depth < 3 {
		t.Fatalf("depth is %d, expected nested indexes", depth)
	}
}
