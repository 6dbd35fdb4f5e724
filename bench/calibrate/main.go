// Command calibrate measures the link emulator against its configuration, and its CPU cost. Each
// sender and each receiver is a process. Senders pace trains of full-size datagrams, and receivers
// acknowledge every tenth datagram.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

var (
	senderCount   = flag.Int("senders", 1, "sender processes")
	receiverCount = flag.Int("receivers", 1, "receiver processes")
	offeredMbit   = flag.Float64("offered", 10, "Mbit/s that each sender offers")
	trainLength   = flag.Int("train", 10, "datagrams per write")
	upMbit        = flag.Int64("up", 0, "uplink in Mbit/s; 0 is unlimited")
	downMbit      = flag.Int64("down", 0, "downlink in Mbit/s; 0 is unlimited")
	roundTrip     = flag.Duration("rtt", 100*time.Millisecond, "round trip")
	loss          = flag.Float64("loss", 0, "end-to-end loss")
	tick          = flag.Duration("tick", time.Millisecond, "the emulator's delivery interval")
	duration      = flag.Duration("duration", 10*time.Second, "sending time")
	isDryRun      = flag.Bool("dry-run", false, "pace but do not send, to measure the cost of this program")
	processIndex  = flag.Int("process", -1, "run as the child process with this index")
)

// plan is what the parent tells every child once all of them have a socket.
type plan struct {
	Addresses []netip.AddrPort
	Start     time.Time
}

type child struct {
	command *exec.Cmd
	input   *json.Encoder
	output  *json.Decoder
}

func main() {
	flag.Parse()
	run := runParent
	if *processIndex >= 0 {
		run = runChild
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func startChild(index int) (child, error) {
	command := exec.Command(os.Args[0], append(os.Args[1:], "-process", strconv.Itoa(index))...)
	command.Stderr = os.Stderr
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return child{}, err
	}
	return child{command, json.NewEncoder(input), json.NewDecoder(output)}, command.Start()
}

func runParent() (err error) {
	children := make([]child, *receiverCount+*senderCount)
	p := plan{Addresses: make([]netip.AddrPort, len(children))}
	for index := range children {
		if children[index], err = startChild(index); err != nil {
			return err
		}
		if err := children[index].output.Decode(&p.Addresses[index]); err != nil {
			return fmt.Errorf("read the address of process %d: %w", index, err)
		}
	}
	p.Start = time.Now().Add(2 * time.Second)
	for _, c := range children {
		if err := c.input.Encode(p); err != nil {
			return err
		}
	}
	results, cpuTime := make([]result, len(children)), time.Duration(0)
	for index, c := range children {
		if err := errors.Join(c.output.Decode(&results[index]), c.command.Wait()); err != nil {
			return fmt.Errorf("process %d: %w", index, err)
		}
		cpuTime += c.command.ProcessState.UserTime() + c.command.ProcessState.SystemTime()
	}
	printReport(results, cpuTime)
	return nil
}

func printReport(results []result, cpuTime time.Duration) {
	var extraDelay, lateness netem.Histogram
	var sentData, receivedData, packetCount, outsideDrops int64
	var receivedMbit float64
	for _, r := range results {
		extraDelay.Merge(r.ExtraDelay)
		lateness.Merge(r.Stats.Lateness)
		sentData += r.SentData
		receivedData += r.ReceivedData
		receivedMbit += r.ReceivedMbit
		packetCount += r.Stats.SentPackets
		outsideDrops += r.Stats.UnderlayDrops + r.Stats.OverflowPackets + r.Stats.StalePackets
	}
	fmt.Printf("%.2f Mbit/s per receiver, loss %.3f%%, delay beyond rtt/2 p50 %v p99 %v, lateness p50 %v p99 %v, drops outside links %d\n",
		receivedMbit/float64(*receiverCount), 100*(1-float64(receivedData)/float64(sentData)),
		extraDelay.GetPercentile(0.5), extraDelay.GetPercentile(0.99), lateness.GetPercentile(0.5), lateness.GetPercentile(0.99), outsideDrops)
	fmt.Printf("%.0f packets/s, %.2f cores, %.2f µs per packet\n", float64(packetCount)/duration.Seconds(),
		cpuTime.Seconds()/duration.Seconds(), float64(cpuTime.Microseconds())/float64(packetCount))
}
