//go:build linux

package rig

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"
)

// A devnet and its clients bind to 127.0.0.1, so both namespaces have that address, and the destination port
// selects the route.
const (
	nearPorts = "1024-49999"
	farPorts  = "50000-60999"
)

// tcpBufferSizes covers the bandwidth-delay product of 10 Gbit/s and 50 ms.
const tcpBufferSizes = "4096 131072 268435456"

// Namespaces are two network namespaces with an MTU of 1,500, which a delay line can join. They need root.
type Namespaces struct {
	// Far reaches the ports of Near through the delay line.
	Near, Far string
	// devices are the TUN descriptors of Near and Far.
	devices []int
}

// NewNamespaces creates namespaces whose names contain this process's ID.
func NewNamespaces() (*Namespaces, error) {
	n := &Namespaces{Near: fmt.Sprintf("lumen%dn", os.Getpid()), Far: fmt.Sprintf("lumen%df", os.Getpid())}
	err := errors.Join(n.addNamespace(n.Near, "32768 49999", farPorts), n.addNamespace(n.Far, "50000 60999", nearPorts))
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func runIP(format string, values ...any) error {
	arguments := fmt.Sprintf(format, values...)
	if output, err := exec.Command("ip", strings.Fields(arguments)...).CombinedOutput(); err != nil {
		return fmt.Errorf("ip %s: %w: %s", arguments, err, output)
	}
	return nil
}

// createNamespace creates the namespace name, with a TUN device of the same name.
func (n *Namespaces) createNamespace(name string) error {
	descriptor, err := openTUN(name)
	if err != nil {
		return fmt.Errorf("open the TUN device %s: %w", name, err)
	}
	n.devices = append(n.devices, descriptor)
	return errors.Join(runIP("netns add %s", name), runIP("link set %s netns %[1]s", name))
}

// addNamespace creates the namespace name, whose TUN device leads to peerPorts.
func (n *Namespaces) addNamespace(name, ephemeralPorts, peerPorts string) error {
	if err := n.createNamespace(name); err != nil {
		return err
	}
	return errors.Join(
		exec.Command("ip", "netns", "exec", name, "sysctl", "-w", "net.ipv4.ip_local_port_range="+ephemeralPorts,
			"net.ipv4.conf.all.route_localnet=1", "net.ipv4.conf.all.accept_local=1", "net.ipv4.conf.all.rp_filter=0", "net.ipv4.conf."+name+".rp_filter=0",
			"net.ipv4.tcp_rmem="+tcpBufferSizes, "net.ipv4.tcp_wmem="+tcpBufferSizes).Run(),
		runIP("-n %s link set lo mtu 1500 up", name),
		runIP("-n %s link set %[1]s txqueuelen 20000 up", name),
		runIP("-n %s route add 127.0.0.1 dev %[1]s src 127.0.0.1 table 100", name),
		runIP("-n %s rule add priority 1 iif lo dport %s table 100", name, peerPorts),
		runIP("-n %s rule add priority 2 table local", name),
		runIP("-n %s rule delete priority 0", name),
	)
}

// openTUN returns a device that passes the trains of TCP and UDP GSO whole, each after a virtio header.
func openTUN(name string) (descriptor int, err error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	if descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	err = errors.Join(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request),
		unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4|unix.TUN_F_USO4|unix.TUN_F_USO6))
	if err != nil {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, nil
}

// SetOffload chooses whether the loopback device of Near passes a train whole. Otherwise every packet
// crosses the device and the receiving stack alone, as with a network card without segmentation offload and GRO.
func (n *Namespaces) SetOffload(isEnabled bool) error {
	segmentCount := 1
	if isEnabled {
		segmentCount = 65535
	}
	return runIP("-n %s link set lo gso_max_segs %d", n.Near, segmentCount)
}

// Close deletes the namespaces.
func (n *Namespaces) Close() (err error) {
	for _, descriptor := range n.devices {
		err = errors.Join(err, unix.Close(descriptor))
	}
	return errors.Join(err, runIP("netns delete %s", n.Near), runIP("netns delete %s", n.Far))
}
