package trace

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

const exampleTrace = `{"header": {"format": 1, "name": "example", "seed": 7, "timing": {"measure": "2s"}}}
{"node": {"id": 0, "role": "storage", "version": 3, "bootstrap": true, "link": {"uplink": "5Mbit", "delay": "10ms"}}}
{"node": {"id": 1, "role": "transient", "version": 1, "nat": {"type": "strict"}}}

{"file": {"id": 0, "size": "4MiB"}}
{"operation": {"id": 1, "kind": "upload", "node": 1, "file": 0}}
{"fault": {"id": 1, "kind": "pause", "after": 1, "signers": [0, 1], "duration": 1.5}}
`

func TestReadAndWriteRoundTrip(t *testing.T) {
	original, err := Read(strings.NewReader(exampleTrace))
	if err != nil {
		t.Fatal(err)
	}
	if link := original.Nodes[0].Link; link.Uplink != 5e6 || link.Delay != 0.01 || original.Files[0].Size != 4<<20 {
		t.Errorf("units decoded as link %+v and size %d", link, original.Files[0].Size)
	}
	var encoded bytes.Buffer
	if err := original.Write(&encoded); err != nil {
		t.Fatal(err)
	}
	if decoded, err := Read(&encoded); err != nil || !reflect.DeepEqual(decoded, original) {
		t.Errorf("round trip gave %+v, %v; expected %+v", decoded, err, original)
	}
}

func TestReadNamesTheCauseOfAnError(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{`"format": 1`, `"format": 2`, "format is 2"},
		{`"uplink"`, `"uplnk"`, `line 2: json: unknown field "uplnk"`},
		{`"5Mbit"`, `"5MB"`, "is not a rate"},
		{`"bootstrap": true, `, ``, "no node is a bootstrap peer"},
		{`"version": 1`, `"version": 4`, "node 1: version 4"},
		{`"node": 1, "file": 0`, `"node": 2, "file": 0`, "node 2 does not exist"},
		{`"node": 1, "file": 0`, `"node": 0, "file": 0`, "has role storage"},
		{`"kind": "upload"`, `"kind": "upload", "after": 1`, "expected an earlier operation"},
		{`"kind": "upload"`, `"kind": "download"`, "file 0 has no signers"},
		{`"kind": "pause"`, `"kind": "explode"`, `unknown kind "explode"`},
		{`"signers": [0, 1]`, `"nodes": [1]`, "needs a storage node"},
		{`"size": "4MiB"}`, `"size": 1}, "fault": {}`, "one record"},
	} {
		_, err := Read(strings.NewReader(strings.Replace(exampleTrace, test.old, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %s: error %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(exampleTrace)
	f.Fuzz(func(t *testing.T, text string) {
		decoded, err := Read(strings.NewReader(text))
		if err != nil {
			return
		}
		topology := NewTopology(decoded.Header.RegionDelays, decoded.Nodes)
		for _, operation := range decoded.Operations {
			if ideal := topology.ComputeIdeal(decoded.Nodes[operation.Node], decoded.Files[operation.File].Size); ideal < 0 {
				t.Errorf("operation %d has the ideal time %v", operation.ID, ideal)
			}
		}
	})
}

func TestQuantitiesRefuseOtherTypes(t *testing.T) {
	for _, text := range []string{`true`, `"soon"`, `[1]`, `1e300`} {
		if err := json.Unmarshal([]byte(text), new(Seconds)); err == nil {
			t.Errorf("%s was accepted as a duration", text)
		}
	}
}

func readContent(t *testing.T, seed uint64, file File) (Content, []byte) {
	t.Helper()
	content, err := OpenContent(seed, file)
	if err != nil {
		t.Fatal(err)
	}
	data, err := io.ReadAll(content)
	if err != nil {
		t.Fatal(err)
	}
	return content, data
}

func TestContentIsSeekableAndDistinct(t *testing.T) {
	const size = 5000
	content, whole := readContent(t, 1, File{Size: size})
	rapid.Check(t, func(t *rapid.T) {
		offset := rapid.IntRange(0, size-1).Draw(t, "offset")
		part := bytes.Repeat([]byte{0xff}, rapid.IntRange(1, size-offset).Draw(t, "length"))
		if _, err := content.ReadAt(part, int64(offset)); err != nil || !bytes.HasPrefix(whole[offset:], part) {
			t.Fatalf("ReadAt differs from a sequential read, or failed: %v", err)
		}
	})
	_, otherSeed := readContent(t, 2, File{Size: size})
	_, otherID := readContent(t, 1, File{ID: 1, Size: size})
	_, otherVariant := readContent(t, 1, File{Variant: 1, Size: size})
	if bytes.Equal(whole, otherSeed) || bytes.Equal(whole, otherID) || bytes.Equal(whole, otherVariant) {
		t.Error("content does not depend on each of seed, ID and variant")
	}
}

func TestIdealFollowsItsDefinition(t *testing.T) {
	storage := func(region int, delay Seconds) Node {
		return Node{Role: RoleStorage, Region: region, Link: Link{Delay: delay}}
	}
	nodes := []Node{storage(0, 0.005), storage(1, 0.010), storage(1, 0.015), {Role: RoleClient}, {Role: RoleClient}}
	topology := NewTopology([][]Seconds{{0, 0.030}, {0.030, 0}}, nodes)
	reader := Node{Link: Link{Delay: 0.010, Downlink: 50e6, Loss: 0.03}}
	expected := 4*0.100 + 8*50e6/(50e6*0.97)
	if ideal := topology.ComputeIdeal(reader, 50e6); math.Abs(float64(ideal)-expected) > 1e-9 {
		t.Errorf("ideal is %v, expected %v", ideal, expected)
	}
	if ComputeTimeout(1) != 30 || ComputeTimeout(2) != 40 {
		t.Errorf("timeouts are %v and %v, expected 30 and 40", ComputeTimeout(1), ComputeTimeout(2))
	}
}
