package worker

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestCheckedOutputFindsEveryKindOfWrongFile(t *testing.T) {
	const size, half = 100_000, 50_000
	content, err := trace.OpenContent(1, trace.File{Size: size})
	if err != nil {
		t.Fatal(err)
	}
	data, err := io.ReadAll(content)
	if err != nil {
		t.Fatal(err)
	}
	altered := append([]byte{}, data...)
	altered[size-1] ^= 1
	type write struct {
		data   []byte
		offset int64
	}
	for name, test := range map[string]struct {
		writes   []write
		expected error
	}{
		"out of order": {[]write{{data[half:], half}, {data[:half], 0}}, nil},
		"flipped bit":  {[]write{{altered, 0}, {data, 0}}, errWrongData},
		"wrong offset": {[]write{{data[half:], 0}, {data[:half], half}}, errWrongData},
		"gap":          {[]write{{data[:half], 0}, {data[:half], 0}, {data[half+1:], half + 1}}, errWrongData},
		"too long":     {[]write{{data, 0}, {data[:1], size}}, errWrongData},
	} {
		output := checkedOutput{content: content, deliveredBytes: new(atomic.Int64)}
		for _, w := range test.writes {
			_, _ = output.WriteAt(w.data, w.offset) // A download that ignores the error must still fail.
		}
		if err := output.checkEnd(nil); !errors.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected %v", name, err, test.expected)
		}
	}
}

func TestObserverReportsEachIncidentOnce(t *testing.T) {
	o := newObserver(1, "")
	expectIncident := func(elapsed time.Duration, kind history.IncidentKind, detail string) {
		t.Helper()
		incidents := o.takeIncidents(elapsed)
		if len(incidents) != 1 || incidents[0].Kind != kind || incidents[0].Count != 1 || !strings.Contains(incidents[0].Detail, detail) {
			t.Fatalf("incidents are %+v, expected one %s of %s", incidents, kind, detail)
		}
	}
	receivedBytes := 0
	getReceivedBytes := func() int { return receivedBytes }
	o.ObserveMessage(wire.TypeGet, 0, true)
	o.ObserveMessage(wire.TypeForward, 0, true) // The node's own claim to decode it does not count.
	o.ObserveRequest(wire.TypePing, getReceivedBytes)(transport.Answered)
	o.ObserveRequest(wire.TypePing, getReceivedBytes)(transport.Aborted)
	o.ObserveRequest(wire.TypeGet, getReceivedBytes)
	o.ObserveRequest(wire.TypeStore, getReceivedBytes)
	expectIncident(answerTimeout, history.UnadvertisedMessage, "FORWARD")
	expectIncident(time.Second, history.UnansweredRequest, "GET")
	expectIncident(transferTimeout, history.UnansweredRequest, "STORE")

	o.ObserveRequest(wire.TypeStore, getReceivedBytes)
	for range 3 {
		receivedBytes++
		if incidents := o.takeIncidents(transferTimeout); len(incidents) > 0 {
			t.Fatalf("a growing body gave %+v", incidents)
		}
	}
	expectIncident(time.Second, history.UnansweredRequest, "STORE")
}

func TestRunRefusesAnotherProtocol(t *testing.T) {
	for input, expected := range map[string]string{
		"":                                  "first command must be init",
		`{"drain": true}`:                   "first command must be init",
		`{"init": {"protocol_version": 9}}`: "protocol version 9",
	} {
		if err := Run(strings.NewReader(input), io.Discard, io.Discard); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("input %q: error %v, expected %q", input, err, expected)
		}
	}
}
