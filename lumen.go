// Package lumen stores and fetches files in a Lumen network: a peer-to-peer store of immutable,
// content-addressed chunks.
//
// A [Client] reads and writes. A [Node] stores chunks for others, and has a Client of its own.
// Both need a [Network], usually from [LoadNetwork]. Package lumentest starts a network for tests.
//
// Every byte that a Client returns has been verified against its CID. Errors can be classified
// with [errors.Is] and the Err variables.
package lumen

import (
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/networkfile"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/upload"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// ReplicaCount is the number of distinct nodes that sign for a chunk before it counts as saved.
	ReplicaCount = placement.ReplicaCount
	// MaxChunkSize is the size in bytes at which files are split.
	MaxChunkSize = chunk.MaxSize
	// LatestProtocolVersion is the newest protocol version that this build speaks.
	LatestProtocolVersion = wire.LatestVersion
)

// CID names a file or a directory tree by its content. It is comparable, its String method returns
// a CIDv1, and it is encoded as that string in JSON.
type CID = manifest.CID

// ParseCID parses a CIDv1 string. The error wraps [ErrInvalidCID].
func ParseCID(text string) (CID, error) { return manifest.ParseCID(text) }

// ChunkKey is the BLAKE3-256 hash of a chunk. Its String method returns hexadecimal.
type ChunkKey = chunk.Key

// SavedChunk is the evidence that a chunk is saved: its Key, its Size and its Receipts.
type SavedChunk = upload.Result

// Receipt is a node's signed statement that it has synced a chunk to disk. Signer.ID() is the
// node's ID, and Verify checks the Signature for a network's ID.
type Receipt = identity.Receipt

// Network is the contents of a network file: the network's ID, its RootKey, whether it is Open,
// and its Bootstrap peers. Save writes the file.
type Network = identity.Network

// BootstrapPeer is a node through which others join. Its String method returns KEY@HOST:PORT.
type BootstrapPeer = identity.BootstrapPeer

// RootKey certifies and revokes publishers. Save writes it to a file, which belongs offline.
type RootKey = identity.KeyPair

// Publisher is a key that may authorize uploads, with its certificate. Save writes it to a file.
type Publisher = identity.Publisher

// CreateNetwork returns a network without bootstrap peers, and its root key. Nodes of an open
// network store chunks from anyone.
func CreateNetwork(isOpen bool) (*Network, RootKey) { return identity.CreateNetwork(isOpen) }

// LoadNetwork reads a network file. If path is an HTTP or HTTPS URL, it is [FetchNetwork] without a copy.
func LoadNetwork(path string) (*Network, error) {
	if networkfile.IsURL(path) {
		return FetchNetwork(context.Background(), path, FetchNetworkOptions{})
	}
	return identity.LoadNetwork(path)
}

// FetchNetworkOptions has the CopyDirectory in which [FetchNetwork] keeps a copy, and OnWarning, which receives why
// that was used or not saved. Both are optional.
type FetchNetworkOptions = networkfile.Options

// ErrOtherNetwork means that a URL no longer serves the network of its copy.
var ErrOtherNetwork = networkfile.ErrOtherNetwork

// FetchNetwork downloads a network file, such as a gateway's /network.toml, within 30 s. If there is a copy, it returns
// that after an error or 3 s, and refuses another network with [ErrOtherNetwork].
func FetchNetwork(ctx context.Context, url string, options FetchNetworkOptions) (*Network, error) {
	return networkfile.Fetch(ctx, url, options)
}

// ParseNetwork parses the contents of a network file, such as one embedded in a program.
func ParseNetwork(text []byte) (*Network, error) { return identity.ParseNetwork(text) }

// ParseBootstrapPeer parses KEY@HOST:PORT.
func ParseBootstrapPeer(text string) (BootstrapPeer, error) { return identity.ParseBootstrapPeer(text) }

// LoadRootKey reads a root key file.
func LoadRootKey(path string) (RootKey, error) { return identity.LoadKeyPair(path) }

// IssuePublisher generates a publisher key, and certifies it under name.
func IssuePublisher(network *Network, root RootKey, name string) (*Publisher, error) {
	return identity.IssuePublisher(network, root, name)
}

// Grant has the Name of a publisher's key, its Quota in bytes unless that is 0, and whether it IsModerator.
type Grant = identity.Grant

// IssueKey is like [IssuePublisher], with any grant.
func IssueKey(network *Network, root RootKey, grant Grant) (*Publisher, error) {
	return identity.IssueKey(network, root, grant)
}

// LoadPublisher reads a publisher key file.
func LoadPublisher(path string) (*Publisher, error) { return identity.LoadPublisher(path) }
