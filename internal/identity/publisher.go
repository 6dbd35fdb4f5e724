package identity

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const (
	// MaxPublisherNameSize is the longest publisher name, in bytes.
	MaxPublisherNameSize = 64
	// MaxAuthorizationSize is the longest Authorization that any version may produce, in bytes.
	// The store reserves this much beside each chunk.
	MaxAuthorizationSize = 250

	certificateFormat    = 1
	certificateOverhead  = 1 + ed25519.PublicKeySize + ed25519.SignatureSize
	certificatePurpose   = "certificate/1"
	authorizationPurpose = "authorization/1"
)

// Authorization permits nodes to store one chunk: a publisher's certificate, followed by the
// publisher's signature of the chunk key. It is empty in an open network.
type Authorization []byte

// IsSignedFor reports whether a's publisher, certified or not, has signed key for network.
func (a Authorization) IsSignedFor(network NetworkID, key chunk.Key) bool {
	if len(a) < ed25519.SignatureSize {
		return false
	}
	data, signature := splitSignature(a)
	parsed, err := parseCertificate(data)
	return err == nil && parsed.getKey().verify(authorizationPurpose, network, key[:], signature)
}

// certificate is the format byte, the publisher's public key and subject, and the root key's
// signature of those three. It has no expiry, because nothing may depend on synchronized clocks.
type certificate []byte

func parseCertificate(data []byte) (certificate, error) {
	if len(data) <= certificateOverhead || data[0] != certificateFormat {
		return nil, fmt.Errorf("certificate of %d bytes is truncated or not in format %d", len(data), certificateFormat)
	}
	return data, checkPublisherName(certificate(data).getSubject())
}

func (c certificate) getKey() PublicKey { return PublicKey(c[1:]) }

func (c certificate) getName() string {
	name, _ := parseSubject(c.getSubject())
	return name
}

func (c certificate) getSubject() string {
	return string(c[1+ed25519.PublicKeySize : len(c)-ed25519.SignatureSize])
}

func (c certificate) verify(network NetworkID, root PublicKey) bool {
	payload, signature := splitSignature(c)
	return root.verify(certificatePurpose, network, payload, signature)
}

// splitSignature splits off the signature that ends signed, which must be long enough.
func splitSignature(signed []byte) ([]byte, Signature) {
	offset := len(signed) - ed25519.SignatureSize
	return signed[:offset], Signature(signed[offset:])
}

func checkPublisherName(name string) error {
	hasUnprintable := strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) })
	if name == "" || len(name) > MaxPublisherNameSize || !utf8.ValidString(name) || hasUnprintable {
		return fmt.Errorf("publisher name %q must be 1 to %d bytes of printable UTF-8", name, MaxPublisherNameSize)
	}
	return nil
}

// Publisher is a key that the root key has certified to authorize uploads.
type Publisher struct {
	key         KeyPair
	certificate certificate
	// moderatorCertificate is empty unless the key may also sign takedowns.
	moderatorCertificate []byte
}

// IssueKey generates a publisher key and certifies it with network's root key.
func IssueKey(network *Network, root KeyPair, grant Grant) (*Publisher, error) {
	subject, err := grant.formatSubject()
	if err = errors.Join(network.checkRoot(root), err); err != nil {
		return nil, err
	}
	key := GenerateKeyPair()
	public := key.Public()
	payload := slices.Concat([]byte{certificateFormat}, public[:], []byte(subject))
	signature := root.sign(certificatePurpose, network.ID, payload)
	publisher := &Publisher{key: key, certificate: append(payload, signature[:]...)}
	if grant.IsModerator {
		signature = root.sign(moderatorPurpose, network.ID, public[:])
		publisher.moderatorCertificate = signature[:]
	}
	return publisher, nil
}

// IssuePublisher is IssueKey for a key without a quota.
func IssuePublisher(network *Network, root KeyPair, name string) (*Publisher, error) {
	return IssueKey(network, root, Grant{Name: name})
}

// LoadPublisher reads a publisher key file.
func LoadPublisher(path string) (*Publisher, error) {
	return loadFile("publisher key file", path, parsePublisher)
}

func parsePublisher(text []byte) (*Publisher, error) {
	key, data, err := parseKeyFile(text)
	if err != nil {
		return nil, err
	}
	if len(data) == 0 {
		return nil, errors.New("certificate is missing: this is a node key or a root key")
	}
	parsed, err := parseCertificate(data)
	if err != nil {
		return nil, err
	}
	if parsed.getKey() != key.Public() {
		return nil, fmt.Errorf("certificate is for key %s, expected %s", parsed.getKey(), key.Public())
	}
	moderatorCertificate, err := parseModeratorCertificate(text)
	if err != nil {
		return nil, err
	}
	return &Publisher{key: key, certificate: parsed, moderatorCertificate: moderatorCertificate}, nil
}

// Save writes p to path as KeyPair.Save does.
func (p *Publisher) Save(path string) error { return saveKeyFile(path, p.formatKeyFile()) }

func (p *Publisher) formatKeyFile() []byte {
	return fmt.Appendf(p.key.formatKeyFile(), "# Publisher: %s\ncertificate = \"%x\"\n%s%s", p.Name(), p.certificate, p.formatModeratorCertificate(), p.formatQuotaLine())
}

// Name returns the name in the certificate.
func (p *Publisher) Name() string { return p.certificate.getName() }

// Public returns the key by which the publisher is revoked.
func (p *Publisher) Public() PublicKey { return p.key.Public() }

// Authorize signs key. A nil Publisher returns an empty Authorization.
func (p *Publisher) Authorize(network NetworkID, key chunk.Key) Authorization {
	if p == nil {
		return nil
	}
	signature := p.key.sign(authorizationPurpose, network, key[:])
	return slices.Concat([]byte(p.certificate), signature[:])
}
