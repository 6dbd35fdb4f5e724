package main

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/udp"
)

const (
	payloadSize         = 1472
	ipBits              = 1500 * 8
	acknowledgementSize = 60
	datagramsPerAck     = 10
)

type result struct {
	SentData, ReceivedData int64
	ReceivedMbit           float64
	// ExtraDelay is the one-way delay by the wall clock, which the emulator does not use, minus rtt/2.
	ExtraDelay netem.Histogram
	Stats      netem.Stats
}

func runChild() error {
	var p plan
	network, err := netem.NewNetwork(netem.Config{Tick: *tick, Underlay: &netem.Underlay{
		Process: *processIndex, Listen: netip.MustParseAddrPort("127.0.0.1:0"),
		Locate: func(process int) (netip.AddrPort, bool) { return p.Addresses[process], true },
	}})
	if err != nil {
		return err
	}
	host, err := network.AddHost(netem.HostConfig{
		Address: netem.MakeAddress(*processIndex, 0),
		Link:    netem.NewLink(*upMbit*netem.Mbit, *downMbit*netem.Mbit, *roundTrip, *loss),
	})
	output := json.NewEncoder(os.Stdout)
	if err := errors.Join(err, output.Encode(network.GetUnderlayAddress()), json.NewDecoder(os.Stdin).Decode(&p)); err != nil {
		return err
	}
	var r result
	var receiver sync.WaitGroup
	receiver.Go(func() { receiveData(host, &r) })
	if *processIndex >= *receiverCount {
		r.SentData = sendData(host, p.Start)
	}
	time.Sleep(time.Until(p.Start.Add(*duration + *roundTrip + time.Second)))
	err = network.Close()
	receiver.Wait()
	r.Stats = network.GetStats()
	return errors.Join(err, output.Encode(r))
}

func sendData(host *netem.Host, start time.Time) (count int64) {
	destination := netip.AddrPortFrom(netem.MakeAddress(*processIndex%*receiverCount, 0), netem.DefaultPort)
	trains := []udp.Train{{Address: destination, Data: make([]byte, *trainLength*payloadSize), SegmentSize: payloadSize}}
	interval := time.Duration(float64(*trainLength) * ipBits / *offeredMbit * float64(time.Microsecond))
	for elapsed := rand.N(interval); elapsed < *duration; elapsed += interval {
		time.Sleep(time.Until(start.Add(elapsed)))
		now := uint64(time.Now().UnixNano())
		for index := range *trainLength {
			binary.BigEndian.PutUint64(trains[0].Data[index*payloadSize:], now)
		}
		if !*isDryRun && host.Write(trains) == nil {
			count += int64(*trainLength)
		}
	}
	return count
}

func receiveData(host *netem.Host, r *result) {
	var first time.Time
	var acknowledgements []udp.Train
	payload := make([]byte, acknowledgementSize)
	for trains, err := host.Read(); err == nil; trains, err = host.Read() {
		now := time.Now()
		acknowledgements = acknowledgements[:0]
		for _, train := range trains {
			if len(train.Data) != payloadSize {
				continue
			}
			if r.ReceivedData++; r.ReceivedData == 1 {
				first = now
			}
			r.ExtraDelay.Record(now.Sub(time.Unix(0, int64(binary.BigEndian.Uint64(train.Data)))) - *roundTrip/2)
			if r.ReceivedData%datagramsPerAck == 0 {
				acknowledgements = append(acknowledgements, udp.Train{Address: train.Address, Data: payload, SegmentSize: len(payload)})
			}
		}
		if r.ReceivedData > 0 && now.After(first) {
			r.ReceivedMbit = float64(r.ReceivedData*ipBits) / now.Sub(first).Seconds() / netem.Mbit
		}
		_ = host.Write(acknowledgements) // fails only after Close, which also ends this loop
	}
}
