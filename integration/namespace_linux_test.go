package integration

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
)

// host is a network namespace. It lasts as long as a process in it, so a killed test leaves none behind.
type host struct {
	t   *testing.T
	pid string
	// ipv4 and ipv6 are the public addresses. Behind NAT, they are those of router.
	ipv4, ipv6 string
	router     *host
}

func createHost(t *testing.T) *host {
	process := exec.Command("sleep", "infinity")
	process.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	startProcess(t, process)
	h := &host{t: t, pid: strconv.Itoa(process.Process.Pid)}
	h.runScript("ip link set lo up; echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad")
	return h
}

// startProcess returns a function that signals process and waits for it. The end of the test kills it.
func startProcess(t *testing.T, process *exec.Cmd) (stop func(os.Signal) (exitCode int)) {
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	stop = func(signal os.Signal) int {
		_ = process.Process.Signal(signal)
		_ = process.Wait()
		return process.ProcessState.ExitCode()
	}
	t.Cleanup(func() { stop(os.Kill) })
	return stop
}

func (h *host) buildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "nsenter", append([]string{"--net", "--target", h.pid, "--"}, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (h *host) runScript(format string, arguments ...any) {
	h.t.Helper()
	script := fmt.Sprintf(format, arguments...)
	if output, err := h.buildCommand(h.t.Context(), "sh", "-ec", script).CombinedOutput(); err != nil {
		h.t.Fatalf("%s: %v\n%s", script, err, output)
	}
}

// internet routes between hosts that each have a subnet of the ranges for benchmarks and documentation.
type internet struct {
	core        *host
	subnetCount int
}

// blackholePrefix starts the addresses for which the core drops every packet.
const blackholePrefix = "198.19.0."

func createInternet(t *testing.T) *internet {
	core := createHost(t)
	core.runScript(`echo 1 > /proc/sys/net/ipv4/ip_forward
		echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
		ip route add blackhole %s0/24`, blackholePrefix)
	return &internet{core: core}
}

type stack int

const (
	ipv4Only stack = iota
	ipv6Only
	dualStack
)

func (i *internet) addHost(families stack) *host {
	i.subnetCount++
	h, subnet := createHost(i.core.t), i.subnetCount
	i.core.runScript(`ip link add port%[1]d type veth peer name wan netns %[2]s
		ip address add 198.18.%[1]d.1/24 dev port%[1]d
		ip address add 2001:db8:%[1]d::1/64 dev port%[1]d
		ip link set port%[1]d up`, subnet, h.pid)
	h.runScript("ip link set wan up")
	if families != ipv6Only {
		h.ipv4 = fmt.Sprintf("198.18.%d.2", subnet)
		h.runScript("ip address add %s/24 dev wan; ip route add default via 198.18.%d.1", h.ipv4, subnet)
	}
	if families != ipv4Only {
		h.ipv6 = fmt.Sprintf("2001:db8:%d::2", subnet)
		h.runScript("ip address add %s/64 dev wan; ip route add default via 2001:db8:%d::1", h.ipv6, subnet)
	}
	return h
}

// addHomeHost returns a host behind a router of its own. A strict one maps each flow to a random port.
func (i *internet) addHomeHost(isStrict bool) *host {
	h := createHost(i.core.t)
	h.router = i.addHost(ipv4Only)
	h.ipv4 = h.router.ipv4
	rule := "masquerade"
	if isStrict {
		rule = "masquerade fully-random"
	}
	h.router.runScript(`echo 1 > /proc/sys/net/ipv4/ip_forward
		ip link add lan type veth peer name wan netns %s
		ip address add 192.168.1.1/24 dev lan
		ip link set lan up
		nft 'add table ip router
			add chain ip router forwards { type nat hook prerouting priority dstnat; }
			add chain ip router outbound { type nat hook postrouting priority srcnat; }
			add chain ip router inbound { type filter hook input priority filter; policy drop; }
			add rule ip router outbound oifname wan %s'`, h.pid, rule)
	h.runScript("ip address add 192.168.1.2/24 dev wan; ip link set wan up; ip route add default via 192.168.1.1")
	return h
}

func (h *host) addPortForward() {
	h.router.runScript("nft add rule ip router forwards iifname wan udp dport %s dnat to 192.168.1.2", nodePort)
}

// restartRouter drops the port forward and every mapping.
func (h *host) restartRouter() {
	h.router.runScript("nft flush chain ip router forwards; conntrack --flush")
}

// limitRate shapes both directions of a home link. The router's queues hold 400 ms.
func (h *host) limitRate(rate string) {
	h.router.runScript("for link in wan lan; do tc qdisc add dev $link root tbf rate %s burst 3000 latency 400ms; done", rate)
	h.t.Cleanup(func() {
		statistics, _ := h.router.buildCommand(context.Background(), "tc", "-statistics", "qdisc").Output()
		h.t.Logf("the router's queues:\n%s", statistics)
	})
}
