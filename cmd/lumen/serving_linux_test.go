package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// sumCPUTime returns the user and system time of all nodes.
func (d *devnet) sumCPUTime() (total time.Duration) {
	const userTimeIndex, tick = 11, 10 * time.Millisecond
	for _, node := range d.nodes {
		_, fields, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.PID)))), ") ")
		for _, field := range strings.Fields(fields)[userTimeIndex:][:2] {
			total += time.Duration(must(strconv.Atoi(field))) * tick
		}
	}
	return total
}

// BenchmarkServing reports the file bytes that holders serve on loopback, per second of their CPU time.
func BenchmarkServing(b *testing.B) {
	const size = 400_000_000
	d := startDevnet(b, "--nodes", "5")
	d.writeRandomFile("source", size)
	cid := d.put("source")
	// One reader keeps a single holder busy. Five send less for each wakeup.
	for _, holderCount := range []int{5, 1} {
		for _, node := range d.nodes[holderCount:] {
			must(0, syscall.Kill(node.PID, syscall.SIGKILL))
		}
		d.nodes = d.nodes[:holderCount]
		b.Run(fmt.Sprint("holders=", holderCount), func(b *testing.B) {
			d.t = b
			before := d.sumCPUTime()
			for b.Loop() {
				must(0, os.RemoveAll(d.getPath("copy")))
				d.run("get", cid, "--output", "copy")
			}
			b.ReportMetric(float64(b.N)*8*size/1e9/(d.sumCPUTime()-before).Seconds(), "Gbit/core-s")
			d.requireSameTree("copy", "source")
		})
	}
}
