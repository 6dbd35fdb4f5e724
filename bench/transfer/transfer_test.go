package transfer

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

var (
	compareFlag    = flag.Bool("compare", false, "run the full comparison, which takes minutes")
	trialCountFlag = flag.Int("trials", 200, "number of short transfers")
)

const (
	roundTrip = 100 * time.Millisecond
	// receiveWindow is large enough that flow control never limits a library.
	receiveWindow = 16 << 20
	// maxTransferTime ends the long transfer of a collapsed sender early.
	maxTransferTime = 2 * time.Minute
)

// protocol serves on one host and fetches up to size bytes from the other. It returns the bytes
// received by the deadline and the time taken, with the handshake.
type protocol func(t *testing.T, server, client *netem.Host, size int64, deadline time.Time) (int64, time.Duration)

var protocols = []struct {
	name  string
	fetch protocol
}{
	{"lumen", fetchWithLumen(true)},
	{"lumen, restarted server", fetchWithLumen(false)},
	{"quic-go", fetchWithQUIC},
	{"quic-go BBR fork", fetchWithHysteria},
}

type trialResult struct {
	receivedBytes, sentBytes int64
	elapsed                  time.Duration
}

func runTrial(t *testing.T, fetch protocol, seed uint64, loss float64, size int64) (result trialResult) {
	synctest.Test(t, func(t *testing.T) {
		network, err := netem.NewNetwork(netem.Config{Seed: seed})
		checkError(t, err)
		defer network.Close()
		var hosts [2]*netem.Host
		for index := range hosts {
			hosts[index], err = network.AddHost(netem.HostConfig{Link: netem.NewLink(100*netem.Mbit, 100*netem.Mbit, roundTrip, loss)})
			checkError(t, err)
		}
		result.receivedBytes, result.elapsed = fetch(t, hosts[0], hosts[1], size, time.Now().Add(maxTransferTime))
		result.sentBytes = network.GetStats().SentBytes
		// Let the libraries' goroutines end.
		time.Sleep(time.Minute)
	})
	return result
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryProtocolDelivers(t *testing.T) {
	for _, p := range protocols {
		if result := runTrial(t, p.fetch, 1, 0.03, 1<<20); result.receivedBytes != 1<<20 {
			t.Errorf("%s: received %d bytes, expected %d", p.name, result.receivedBytes, 1<<20)
		}
	}
}

func TestCompare(t *testing.T) {
	if !*compareFlag {
		t.Skip("needs -compare")
	}
	fmt.Println("| Transport | Loss | 1 GB, Mbit/s (3 seeds) | Send ratio | 4 MiB p50 | p99 |\n|---|---|---|---|---|---|")
	for _, loss := range []float64{0, 0.03} {
		for _, p := range protocols {
			var goodputs, sendRatios, seconds []float64
			for seed := range uint64(3) {
				result := runTrial(t, p.fetch, seed, loss, 1e9)
				goodputs = append(goodputs, float64(result.receivedBytes)*8/1e6/result.elapsed.Seconds())
				sendRatios = append(sendRatios, float64(result.sentBytes)/float64(result.receivedBytes))
			}
			for seed := range uint64(*trialCountFlag) {
				result := runTrial(t, p.fetch, seed, loss, 4<<20)
				if seconds = append(seconds, result.elapsed.Seconds()); result.receivedBytes < 4<<20 {
					seconds[len(seconds)-1] = math.Inf(1)
				}
			}
			slices.Sort(seconds)
			fmt.Printf("| %s | %g%% | %.1f | %.3f | %.2f s | %.2f s |\n", p.name, 100*loss, goodputs, slices.Max(sendRatios),
				seconds[(len(seconds)-1)/2], seconds[(len(seconds)*99+99)/100-1])
		}
	}
}
