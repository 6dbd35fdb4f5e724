package identity

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"
)

const (
	foundingKeyPurpose = "founding-key/1"
	founderPurpose     = "founder/1"
	// A founder statement is the founding key, its certificate, the founder's key and the founding key's signature of that.
	founderStatementSize = 2 * (ed25519.PublicKeySize + ed25519.SignatureSize)
)

// founderLine is a TOML comment, because earlier releases refuse a network file with an unknown key.
var founderLine = regexp.MustCompile(`(?m)^\s*#\s*founder\s*=\s*"([^"]*)"`)

// FoundingKey is certified by the root key to choose the node that founds the network, so that the root
// key can be offline by then. It is deleted after that one use.
type FoundingKey struct {
	key         KeyPair
	certificate Signature
}

// IssueFoundingKey generates a founding key and certifies it with network's root key.
func IssueFoundingKey(network *Network, root KeyPair) (FoundingKey, error) {
	key := GenerateKeyPair()
	public := key.Public()
	return FoundingKey{key: key, certificate: root.sign(foundingKeyPurpose, network.ID, public[:])}, network.checkRoot(root)
}

// LoadFoundingKey reads a founding key file. The error wraps fs.ErrNotExist if there is no file.
func LoadFoundingKey(path string) (FoundingKey, error) {
	return loadFile("founding key file", path, func(text []byte) (FoundingKey, error) {
		key, certificate, err := parseKeyFile(text)
		if err != nil {
			return FoundingKey{}, err
		}
		if len(certificate) != ed25519.SignatureSize {
			return FoundingKey{}, errors.New("this is a node, root or publisher key, expected a founding key")
		}
		return FoundingKey{key: key, certificate: Signature(certificate)}, nil
	})
}

// Save writes k to path as KeyPair.Save does.
func (k FoundingKey) Save(path string) error {
	return saveKeyFile(path, fmt.Appendf(k.key.formatKeyFile(), "# Founding key\ncertificate = \"%x\"\n", k.certificate[:]))
}

func (n *Network) verifyFoundingKey(key PublicKey, certificate Signature) error {
	if !n.RootKey.verify(foundingKeyPurpose, n.ID, key[:], certificate) {
		return fmt.Errorf("founding key %s is not certified by the network's root key %s", key, n.RootKey)
	}
	return nil
}

// NameFounder signs the statement that the node with key founder may found the network.
func (n *Network) NameFounder(key FoundingKey, founder PublicKey) error {
	public, signature := key.key.Public(), key.key.sign(founderPurpose, n.ID, founder[:])
	if err := n.verifyFoundingKey(public, key.certificate); err != nil {
		return err
	}
	n.founderStatement = slices.Concat(public[:], key.certificate[:], founder[:], signature[:])
	return nil
}

// GetFounder returns the key that NameFounder has signed. An invalid statement names no founder, since
// only a network that is not founded needs it.
func (n *Network) GetFounder() (founder PublicKey, isNamed bool) {
	if len(n.founderStatement) != founderStatementSize {
		return founder, false
	}
	key, certificate := splitSignature(n.founderStatement[:founderStatementSize/2])
	named, signature := splitSignature(n.founderStatement[founderStatementSize/2:])
	if n.verifyFoundingKey(PublicKey(key), certificate) != nil || !PublicKey(key).verify(founderPurpose, n.ID, named, signature) {
		return founder, false
	}
	return PublicKey(named), true
}

func parseFounderStatement(text []byte) []byte {
	text, _ = decodeText(text) // decodeTOML has reported an error.
	match := founderLine.FindSubmatch(text)
	if match == nil {
		return nil
	}
	statement, _ := decodeHex("founder", string(match[1])) // GetFounder ignores a damaged statement.
	return statement
}

// FoundingPermit allows one founding. It exists only in memory, so no backup restores it. Nil allows none.
type FoundingPermit struct{ isSpent atomic.Bool }

// IsValid reports whether Spend would succeed.
func (p *FoundingPermit) IsValid() bool { return p != nil && !p.isSpent.Load() }

// Spend returns true at most once.
func (p *FoundingPermit) Spend() bool { return p != nil && !p.isSpent.Swap(true) }

// PermitFounding lets one node that is started with n, or with a copy of it, found the network.
func (n *Network) PermitFounding(key FoundingKey) error {
	if err := n.verifyFoundingKey(key.key.Public(), key.certificate); err != nil {
		return err
	}
	n.foundingPermit = new(FoundingPermit)
	return nil
}

// GetFoundingPermit returns the permit of CreateNetwork or PermitFounding, or nil for a network that was loaded.
func (n *Network) GetFoundingPermit() *FoundingPermit { return n.foundingPermit }
