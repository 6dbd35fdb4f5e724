package browser

import (
	"errors"
	"io/fs"
	"net/netip"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

var (
	errNoPeers         = errors.New("no bootstrap peer of the network file has answered")
	errNoLoopbackPeers = errors.New("no bootstrap peer on loopback has answered")
	errInvalidRange    = errors.New("the range is malformed or outside the file")
)

func newNoPeersError(network *identity.Network) error {
	for _, peer := range network.Bootstrap {
		if address, _ := netip.ParseAddrPort(peer.Address); !address.Addr().IsLoopback() {
			return errNoPeers
		}
	}
	return errNoLoopbackPeers
}

// Failure is what the page shows of an error.
type Failure struct {
	Cause    string `json:"cause"`
	NextStep string `json:"nextStep"`
	// IsRetryable means that the content may exist and be allowed.
	IsRetryable bool `json:"isRetryable"`
	// Detail is the text of the error.
	Detail string `json:"detail"`
}

// failures has the more specific errors first.
var failures = []struct {
	err error
	Failure
}{
	{errNoPeers, Failure{Cause: "No bootstrap peer has answered.", IsRetryable: true,
		NextStep: "Check your connection, and whether a firewall, VPN or extension blocks WebRTC. If other networks fail too, this page may be outdated: use another mirror, or a gateway."}},
	{errNoLoopbackPeers, Failure{Cause: "No bootstrap peer has answered, and all of them are on loopback, as in a devnet.", IsRetryable: true,
		NextStep: "Start the nodes on this machine, and use Chromium while the machine has a network connection. Firefox opens no WebRTC connection to loopback."}},
	{manifest.ErrInvalidCID, Failure{Cause: "This is not a CID, a name or a link.",
		NextStep: "A CID has 59 characters, and starts with bafkr4i or bafyr4i. A name is PUBLISHER/NAME. Check that it was copied whole."}},
	{catalog.ErrInvalidName, Failure{Cause: "This is not a valid name or search text.", NextStep: "Check its spelling and its length."}},
	{takedown.ErrBlocked, Failure{Cause: "This content has been taken down.", NextStep: "The archive's moderators can say why."}},
	{download.ErrNotFound, Failure{Cause: "The archive does not have this content.", NextStep: "Check the CID or name, and that it belongs to this archive."}},
	{files.ErrPathNotFound, Failure{Cause: "There is no file or directory at this path.", NextStep: "Check the path's spelling and letter case."}},
	{files.ErrNotDirectory, Failure{Cause: "The path leads through a file, not a directory.", NextStep: "Remove what follows the file's name."}},
	{fs.ErrInvalid, Failure{Cause: "The path is not valid.", NextStep: "Check its spelling."}},
	{catalog.ErrIncomplete, Failure{Cause: "Not all of the catalog answered in time, so entries may be missing.", NextStep: "Try again in a minute.", IsRetryable: true}},
	{download.ErrNoRecord, Failure{Cause: "The nodes that answered have no record of this content.",
		NextStep: "Check the CID for a typo. If it is right, try again in a minute.", IsRetryable: true}},
	{download.ErrTimeout, Failure{Cause: "No node with this content answered in time.",
		NextStep: "The content may exist. Check your connection, and try again in a minute.", IsRetryable: true}},
	{manifest.ErrInvalid, Failure{Cause: "The CID does not name a valid file or directory.", NextStep: "Tell its publisher."}},
}

func describeError(err error) *Failure {
	failure := Failure{Cause: "The request has failed.", NextStep: "Try again, or use a gateway or the lumen command.", IsRetryable: true}
	for _, known := range failures {
		if errors.Is(err, known.err) {
			failure = known.Failure
			break
		}
	}
	failure.Detail = err.Error()
	return &failure
}
