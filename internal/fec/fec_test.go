package fec

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/reedsolomon"
	"pgregory.net/rapid"
)

func generateMessage(size int) []byte {
	message := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(message)
	return message
}

// transmit returns what arrives of data, with the lost bytes zeroed.
func transmit(data []byte, getPacketSize func() int, isLost func() bool) (arrived []byte, received, missing []Span) {
	arrived = bytes.Clone(data)
	received, missing = drawLosses(len(data), getPacketSize, isLost)
	for _, span := range missing {
		clear(arrived[span.Start:span.End])
	}
	return arrived, received, missing
}

// drawLosses cuts size bytes into packets, and merges adjacent ones with the same outcome.
func drawLosses(size int, getPacketSize func() int, isLost func() bool) (received, missing []Span) {
	for offset := 0; offset < size; {
		packet := Span{offset, min(offset+getPacketSize(), size)}
		spans := &received
		if isLost() {
			spans = &missing
		}
		if last := len(*spans) - 1; last >= 0 && (*spans)[last].End == packet.Start {
			(*spans)[last].End = packet.End
		} else {
			*spans = append(*spans, packet)
		}
		offset = packet.End
	}
	return received, missing
}

// tryTransfer sends message and repair, and reports whether the receiver recovers it.
func tryTransfer(t interface{ Fatalf(string, ...any) }, message, repair []byte, getPacketSize func() int, isLost func() bool) bool {
	code := NewCode(len(message))
	arrived, _, missing := transmit(message, getPacketSize, isLost)
	arrivedRepair, receivedRepair, _ := transmit(repair, getPacketSize, isLost)
	plan := code.PlanRecovery(missing, receivedRepair)
	if plan == nil {
		return false
	}
	plan.Recover(arrived, append(arrivedRepair, make([]byte, code.GetMaxRepairSize()-len(repair))...))
	if !bytes.Equal(arrived, message) {
		t.Fatalf("wrong bytes in a message of %d bytes, with the spans %v missing and the repair spans %v", len(message), missing, receivedRepair)
	}
	return true
}

func TestAnyPacketsUpToTheRowCountAreRecovered(t *testing.T) {
	data := generateMessage(1 << 20)
	rapid.Check(t, func(t *rapid.T) {
		message := data[:rapid.IntRange(1, len(data)).Draw(t, "size")]
		code := NewCode(len(message))
		rowCount := rapid.IntRange(1, code.getMaxRepairRows()).Draw(t, "rowCount")
		split := rapid.IntRange(0, len(message)).Draw(t, "split")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		lossRatio, lostCount := 2*float64(rowCount*PacketSize)/float64(len(message)), 0
		isLost := func() bool {
			if lostCount == rowCount || random.Float64() > lossRatio {
				return false
			}
			lostCount++
			return true
		}
		repair := code.Encode(rowCount, message[:split], message[split:])
		if !tryTransfer(t, message, repair, func() int { return 1 + random.IntN(PacketSize) }, isLost) {
			t.Fatalf("%d repair rows did not recover %d lost packets", rowCount, lostCount)
		}
	})
}

func TestRepairRowsMatchTheLibrarysEncoder(t *testing.T) {
	const dataRowCount, rowCount = 20, 4
	message := generateMessage(dataRowCount * PacketSize)
	matrix := make([][]byte, rowCount)
	for repairRow := range matrix {
		for dataRow := range dataRowCount {
			matrix[repairRow] = append(matrix[repairRow], getCoefficient(repairRow, dataRow))
		}
	}
	encoder, err := reedsolomon.New(dataRowCount, rowCount, reedsolomon.WithCustomMatrix(matrix))
	if err != nil {
		t.Fatal(err)
	}
	shards, _ := encoder.Split(bytes.Clone(message))
	if err := encoder.Encode(shards); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(NewCode(len(message)).Encode(rowCount, message), bytes.Join(shards[dataRowCount:], nil)) {
		t.Error("the repair rows differ from the library's parity shards")
	}
}

func TestEncodingIsStable(t *testing.T) {
	const expected = "dc215a24"
	repair := NewCode(2).Encode(2, []byte("hi"))
	if actual := hex.EncodeToString(repair[:2]) + hex.EncodeToString(repair[PacketSize:][:2]); actual != expected {
		t.Errorf("the repair rows begin with %s, expected %s", actual, expected)
	}
}

func TestChosenRowCountMeetsItsFailureRatio(t *testing.T) {
	const maxFailureRatio, trialCount = 0.02, 400
	for _, test := range []struct {
		size int
		loss Loss
	}{{16 << 10, Loss{0.03, 1}}, {256 << 10, Loss{0.03, 1}}, {256 << 10, Loss{0.1, 1.1}}, {256 << 10, Loss{0.03, 5}}, {1 << 20, Loss{0.03, 5}}} {
		code, random := NewCode(test.size), rand.New(rand.NewPCG(1, 2))
		isInBurst := false
		isLost := func() bool {
			if isInBurst {
				isInBurst = random.Float64() >= 1/test.loss.BurstLength
			} else {
				isInBurst = random.Float64() < test.loss.Ratio/(1-test.loss.Ratio)/test.loss.BurstLength
			}
			return isInBurst
		}
		getPacketSize := func() int { return 1443 }
		measureFailureRatio := func(rowCount int) float64 {
			failureCount := 0
			for range trialCount {
				_, missing := drawLosses(test.size, getPacketSize, isLost)
				received, _ := drawLosses(rowCount*code.rowSize, getPacketSize, isLost)
				if code.PlanRecovery(missing, received) == nil {
					failureCount++
				}
			}
			return float64(failureCount) / trialCount
		}
		rowCount := code.ChooseRowCount(test.loss, maxFailureRatio)
		ratio, halvedRatio := measureFailureRatio(rowCount), measureFailureRatio(rowCount/2)
		t.Logf("%+v: %d rows fail in %.3f of the trials, half as many in %.3f", test, rowCount, ratio, halvedRatio)
		if ratio > 2*maxFailureRatio || halvedRatio <= maxFailureRatio {
			t.Errorf("%+v: expected about %v with %d rows, and more with half as many", test, maxFailureRatio, rowCount)
		}
	}
	if rowCount := NewCode(1<<20).ChooseRowCount(Loss{}, 0.001); rowCount != 0 {
		t.Errorf("a path without loss gets %d repair rows, expected 0", rowCount)
	}
}

// FuzzRecover draws the size and the outcome of each packet from the input. A recovery must be right.
func FuzzRecover(f *testing.F) {
	f.Add(uint32(5000), uint8(2), []byte{255, 254, 255, 255, 3})
	data := generateMessage(600 << 10)
	f.Fuzz(func(t *testing.T, size uint32, rowCount uint8, packets []byte) {
		message := data[:int(size)%len(data)]
		var current byte
		getPacketSize := func() int {
			current = 255
			if len(packets) > 0 {
				current, packets = packets[0], packets[1:]
			}
			return 1 + int(current)*PacketSize/200
		}
		tryTransfer(t, message, NewCode(len(message)).Encode(int(rowCount), message), getPacketSize, func() bool { return current%2 == 0 })
	})
}

func BenchmarkTransfer(b *testing.B) {
	message := generateMessage(1 << 20)
	code, random := NewCode(len(message)), rand.New(rand.NewPCG(1, 2))
	rowCount := code.ChooseRowCount(Loss{0.03, 1}, 0.003)
	repair := code.Encode(rowCount, message)
	b.Run("encode", func(b *testing.B) {
		b.SetBytes(int64(len(message)))
		for b.Loop() {
			code.Encode(rowCount, message)
		}
	})
	b.Run("decode", func(b *testing.B) {
		b.SetBytes(int64(len(message)))
		for b.Loop() {
			tryTransfer(b, message, repair, func() int { return 1443 }, func() bool { return random.Float64() < 0.03 })
		}
	})
}
