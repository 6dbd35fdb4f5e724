package identity

import (
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"github.com/lumen-archive/lumen/internal/disk"
)

// Network is the contents of a network file: all that a reader or a volunteer needs to join.
type Network struct {
	ID NetworkID
	// RootKey certifies publishers and signs the revocation list.
	RootKey PublicKey
	// Open means that nodes store chunks without a publisher's authorization.
	Open      bool
	Bootstrap []BootstrapPeer
	// Revocations is a signed revocation list, or empty.
	Revocations []byte

	founderStatement []byte
	foundingPermit   *FoundingPermit
}

// BootstrapPeer is a node through which others can join.
type BootstrapPeer struct {
	Key PublicKey
	// Address is host:port, where host is an IP address or a DNS name.
	Address string
}

// String returns KEY@HOST:PORT.
func (p BootstrapPeer) String() string { return p.Key.String() + "@" + p.Address }

var hostNamePattern = regexp.MustCompile(`^([a-z0-9_-]{1,63}\.)*[a-z0-9_-]*[a-z_-][a-z0-9_-]*\.?$`)

// ParseBootstrapPeer parses KEY@HOST:PORT, ignoring letter case and surrounding spaces.
func ParseBootstrapPeer(text string) (BootstrapPeer, error) {
	keyText, address, ok := strings.Cut(text, "@")
	if !ok {
		return BootstrapPeer{}, fmt.Errorf("%q is not of the form KEY@HOST:PORT", text)
	}
	key, err := parsePublicKey("key", keyText)
	if err != nil {
		return BootstrapPeer{}, err
	}
	host, portText, err := net.SplitHostPort(strings.TrimSpace(address))
	if err != nil {
		return BootstrapPeer{}, fmt.Errorf("%w (expected HOST:PORT, with an IPv6 address in brackets)", err)
	}
	port, err := strconv.ParseUint(strings.TrimSpace(portText), 10, 16)
	if err != nil || port == 0 {
		return BootstrapPeer{}, fmt.Errorf("port %q is not a number from 1 to 65535", portText)
	}
	host = strings.ToLower(strings.TrimSpace(host))
	if ip, err := netip.ParseAddr(host); err == nil && ip.Zone() == "" && !ip.IsUnspecified() {
		host = ip.String()
	} else if !hostNamePattern.MatchString(host) {
		return BootstrapPeer{}, fmt.Errorf("host %q is neither a node's IP address nor a DNS name", host)
	}
	return BootstrapPeer{Key: key, Address: net.JoinHostPort(host, strconv.FormatUint(port, 10))}, nil
}

// CreateNetwork returns a new network without bootstrap peers, and its root key. The network has a founding permit.
func CreateNetwork(open bool) (*Network, KeyPair) {
	root := GenerateKeyPair()
	network := &Network{RootKey: root.Public(), Open: open, foundingPermit: new(FoundingPermit)}
	_, _ = rand.Read(network.ID[:]) // crypto/rand.Read never fails.
	return network, root
}

type networkFile struct {
	Format      int64    `toml:"format"`
	ID          string   `toml:"id"`
	RootKey     string   `toml:"root_key"`
	Open        bool     `toml:"open"`
	Bootstrap   []string `toml:"bootstrap"`
	Revocations string   `toml:"revocations"`
}

// LoadNetwork reads the network file at path.
func LoadNetwork(path string) (*Network, error) {
	return loadFile("network file", path, ParseNetwork)
}

// ParseNetwork parses the contents of a network file, and verifies its revocation list.
func ParseNetwork(text []byte) (*Network, error) {
	var file networkFile
	err := decodeTOML(text, &file)
	if err != nil {
		return nil, err
	}
	network := &Network{Open: file.Open, founderStatement: parseFounderStatement(text)}
	if network.ID, err = decodeHex32("id", file.ID); err != nil {
		return nil, err
	}
	if network.RootKey, err = parsePublicKey("root_key", file.RootKey); err != nil {
		return nil, err
	}
	for index, entry := range file.Bootstrap {
		peer, err := ParseBootstrapPeer(entry)
		if err != nil {
			return nil, fmt.Errorf("bootstrap entry %d: %w", index+1, err)
		}
		network.Bootstrap = append(network.Bootstrap, peer)
	}
	revocations, err := decodeHex("revocations", file.Revocations)
	if err != nil {
		return nil, err
	}
	if len(revocations) > 0 {
		if _, err := network.ParseRevocations(revocations); err != nil {
			return nil, err
		}
		network.Revocations = revocations
	}
	return network, nil
}

// Format returns the contents of n's network file.
func (n *Network) Format() []byte {
	text := fmt.Appendf(nil, "# Lumen network file. It contains no secret.\nformat = %d\nid = \"%x\"\nroot_key = \"%s\"\nopen = %t\n",
		fileFormat, n.ID[:], n.RootKey, n.Open)
	if len(n.Revocations) > 0 {
		text = fmt.Appendf(text, "revocations = \"%x\"\n", n.Revocations)
	}
	if len(n.founderStatement) > 0 {
		text = fmt.Appendf(text, "# founder = \"%x\"\n", n.founderStatement)
	}
	text = append(text, "\n# Nodes to join through, as \"KEY@HOST:PORT\".\nbootstrap = [\n"...)
	for _, peer := range n.Bootstrap {
		text = fmt.Appendf(text, "  %q,\n", peer)
	}
	return append(text, "]\n"...)
}

// Save durably writes n's network file to path. It refuses to write a file that would not load.
func (n *Network) Save(path string) error {
	return EditNetworkFile(path, func() (*Network, error) { return n, nil })
}

// EditNetworkFile saves the result of edit, which may load the file. No other edit runs in between.
func EditNetworkFile(path string, edit func() (*Network, error)) error {
	return disk.EditFile(path, 0o644, func() ([]byte, error) {
		network, err := edit()
		if err != nil {
			return nil, err
		}
		text := network.Format()
		if _, err := ParseNetwork(text); err != nil {
			return nil, fmt.Errorf("network file %s: %w", path, err)
		}
		return text, nil
	})
}

func (n *Network) checkRoot(root KeyPair) error {
	if root.Public() != n.RootKey {
		return fmt.Errorf("key %s is not the network's root key %s", root.Public(), n.RootKey)
	}
	return nil
}
