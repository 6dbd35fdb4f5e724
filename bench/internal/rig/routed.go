//go:build linux

package rig

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
)

// The hosts of routed namespaces have addresses of the range for benchmarks. A browser opens no data channel to loopback.
const (
	// NearPrefix is local to Near, so a process there can bind any of its addresses.
	NearPrefix = "198.18.0.0/16"
	farAddress = "198.19.0.2"
)

// NewRoutedNamespaces is NewNamespaces with ordinary routes and the kernel's default settings. Every packet crosses
// the delay line alone.
func NewRoutedNamespaces() (*Namespaces, error) {
	n := &Namespaces{Near: fmt.Sprintf("lumen%dn", os.Getpid()), Far: fmt.Sprintf("lumen%df", os.Getpid())}
	err := errors.Join(n.addRoutedNamespace(n.Near, "198.18.0.1"), n.addRoutedNamespace(n.Far, farAddress), runIP("-n %s route add local %s dev lo", n.Near, NearPrefix))
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func (n *Namespaces) addRoutedNamespace(name, address string) error {
	if err := n.createNamespace(name); err != nil {
		return err
	}
	return errors.Join(
		runIP("-n %s link set lo mtu 1500 up", name),
		runIP("-n %s link set %[1]s txqueuelen 20000 gso_max_segs 1 up", name),
		runIP("-n %s address add %s/32 dev %[1]s", name, address),
		runIP("-n %s route add default dev %[1]s", name),
	)
}

// LockCongestionControl makes the new TCP connections between routed namespaces use the named algorithm, whichever a
// program asks for. An empty name lifts that.
func (n *Namespaces) LockCongestionControl(name string) error {
	if name != "" {
		name = "congctl lock " + name
	}
	return errors.Join(runIP("-n %s route replace default dev %[1]s %s", n.Near, name), runIP("-n %s route replace default dev %[1]s %s", n.Far, name))
}

// CountSentBytes returns the IP bytes that a device of namespace has sent.
func CountSentBytes(namespace, device string) (int64, error) {
	output, err := exec.Command("ip", "-n", namespace, "-json", "-statistics", "link", "show", device).Output()
	var links []struct {
		Stats64 struct{ TX struct{ Bytes int64 } }
	}
	if err := errors.Join(err, json.Unmarshal(output, &links)); err != nil || len(links) != 1 {
		return 0, fmt.Errorf("read the counters of %s in %s: %w", device, namespace, err)
	}
	return links[0].Stats64.TX.Bytes, nil
}
