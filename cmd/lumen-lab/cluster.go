package main

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/runner"
)

type clusterFlags struct {
	Hosts     []string      `placeholder:"HOST[:PORT]" help:"All machines, in the same order on each."`
	Machine   int           `placeholder:"INDEX" help:"This machine's index in --hosts, from 0."`
	StartTime int64         `placeholder:"UNIX_SECONDS" help:"When the setup begins, the same on every machine."`
	SetupTime time.Duration `default:"60s" help:"Time until the workload begins: a third for joining, the rest for preloading."`
	Port      uint16        `default:"4000" help:"First UDP port of a host that names none. Each process takes one."`
	MTU       int           `name:"mtu" placeholder:"BYTES" help:"MTU between the machines, at least 1524 (default: rely on IP fragmentation)."`
}

// ipOverhead is the size of the IPv4 and UDP headers.
const ipOverhead = 28

// buildCluster returns nil for a run on one machine.
func (f clusterFlags) buildCluster() (*runner.Cluster, error) {
	if (len(f.Hosts) == 0) != (f.StartTime == 0) {
		return nil, errors.New("--hosts and --start-time go together")
	}
	if len(f.Hosts) == 0 {
		return nil, nil
	}
	cluster := &runner.Cluster{Machine: f.Machine, StartTime: time.Unix(f.StartTime, 0), SetupTime: f.SetupTime}
	if f.MTU > 0 {
		cluster.MaxDatagramSize = f.MTU - ipOverhead
	}
	for _, host := range f.Hosts {
		if !strings.Contains(host, ":") {
			host = net.JoinHostPort(host, strconv.Itoa(int(f.Port)))
		}
		resolved, err := net.ResolveUDPAddr("udp4", host)
		if err != nil {
			return nil, fmt.Errorf("--hosts: %w", err)
		}
		cluster.Addresses = append(cluster.Addresses, netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), resolved.AddrPort().Port()))
	}
	return cluster, nil
}
