package transport

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestChooseReaderPrefersFewBytesWithoutStarvation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const turnDuration, turnCount = 10 * time.Millisecond, 2000
		priorities := rapid.SliceOfNDistinct(rapid.Uint64(), 1, 120, rapid.ID).Draw(t, "remainingBytes")
		lossyPriority, urgentPriority := rapid.SampledFrom(priorities).Draw(t, "lossy"), slices.Min(priorities)
		hasLoss := rapid.Bool().Draw(t, "hasLoss")
		if hasLoss {
			urgentPriority = lossyPriority
		}
		var flows []readFlow
		for _, priority := range priorities {
			flows = append(flows, readFlow{remainingBytes: priority, hasLoss: hasLoss && priority == lossyPriority})
		}
		maxWait := min(time.Duration(5*len(flows)+5)*turnDuration, maxRotationWait+time.Duration(2*len(flows)+5)*turnDuration)
		owedBytes, urgentCount := 0.0, 0
		for range turnCount {
			index, owedPerByte := chooseReader(flows, owedBytes)
			owedBytes += owedPerByte * SegmentSize
			chosen := flows[index]
			if chosen.remainingBytes == urgentPriority {
				urgentCount++
			}
			chosen.waitTime = 0
			flows = append(slices.Delete(flows, index, index+1), chosen)
			for index := range flows {
				flows[index].waitTime += turnDuration
			}
			if flows[0].waitTime > maxWait {
				t.Fatalf("one of %d flows has waited %v, expected at most %v", len(flows), flows[0].waitTime, maxWait)
			}
		}
		if urgentCount < turnCount/2 {
			t.Fatalf("the most urgent flow got %d of %d turns", urgentCount, turnCount)
		}
	})
}

func TestUplinkGoesToTheShortestDownloadExceptForTheRotation(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		readers := []*testNode{n.addNode(newLink(100, 0.03)), n.addNode(newLink(100, 0.03)), n.addNode(newLink(100, 0.03))}
		positions := make([]ReadPosition, len(readers))
		holder := n.addNode(newLink(20, 0.03), func(c *Config) {
			c.Handler = func(r *Request) {
				index := slices.IndexFunc(readers, func(reader *testNode) bool { return reader.peer.Key == r.Session.Key })
				positions[index] = r.GetReadPosition(uint64(index))
				_ = r.Respond(Message{Type: typeData, Body: testData()[:rangeSize], Class: ClassRead, RemainingBytes: uint64(index)})
			}
		})
		var downloads []*download
		for _, reader := range readers {
			downloads = append(downloads, startDownload(t, reader, holder.peer, 8))
		}
		totalBytes := measureGoodput(10*time.Second, downloads...) * 10e6 / 8
		for _, d := range downloads {
			d.stop()
		}
		_ = holder.Close()
		for index, expected := range []float64{0.8, 0.1, 0.1} {
			if share := float64(downloads[index].getReceivedBytes()) / totalBytes; math.Abs(share-expected) > 0.04 {
				t.Errorf("reader %d got %.2f of the bytes, expected %.1f", index, share, expected)
			}
			if p := positions[index]; math.Abs(p.FlowCount-2) > 0.2 || math.Abs(p.Rate*float64(index+1)/float64(p.UplinkRate)-1) > 0.1 {
				t.Errorf("reader %d has the position %+v, expected 2 other flows, of which %d are ahead", index, p, index)
			}
		}
	})
}

func TestClosedSessionsDoNotUseTheReadsShareDuringAControlBacklog(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		const uploadRate, departedCount = 100_000, 150
		holder := n.addNode(newLink(100, 0), func(c *Config) { c.UploadRate = uploadRate })
		reader, sink := n.addNode(newLink(100, 0)), n.addNode(newLink(100, 0))
		reader.mustCall(t, holder.peer, newGet(0))
		var departing []*testNode
		for range departedCount {
			caller := n.addNode(newLink(100, 0))
			caller.startCall(holder.peer, newGet(rangeSize))
			departing = append(departing, caller)
			time.Sleep(20 * time.Millisecond)
		}
		time.Sleep(time.Second)
		backlog := newPut(MaxBodySize)
		backlog.Message.Class = ClassControl
		holder.startCall(sink.peer, backlog)
		time.Sleep(time.Second)
		for _, caller := range departing {
			caller.DropSessions()
		}
		// A quarter of uploadRate carries the segment in 0.7 s.
		if elapsed := reader.mustCall(t, holder.peer, newGet(SegmentSize)).elapsed; elapsed > 2*time.Second {
			t.Errorf("the read took %v, expected at most 2s", elapsed)
		}
	})
}
