package identity

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
)

var testChunkKey = chunk.Sum([]byte("chunk"))

func mustIssuePublisher(t testing.TB, network *Network, root KeyPair, name string) *Publisher {
	t.Helper()
	publisher, err := IssuePublisher(network, root, name)
	if err != nil {
		t.Fatal(err)
	}
	return publisher
}

// checkEveryByteIsSigned checks that verify accepts signed, but no truncation or one-bit change.
func checkEveryByteIsSigned(t *testing.T, signed []byte, verify func([]byte) error) {
	t.Helper()
	if err := verify(signed); err != nil {
		t.Fatal(err)
	}
	for offset := range signed {
		altered := bytes.Clone(signed)
		altered[offset] ^= 1
		if verify(altered) == nil || (offset > 0 && verify(signed[:offset]) == nil) {
			t.Fatalf("a change at offset %d was accepted", offset)
		}
	}
}

func TestReceiptBindsEveryFieldAndTheNetwork(t *testing.T) {
	receipt := GenerateKeyPair().SignReceipt(NetworkID{1}, testChunkKey, 5, 1<<40, GenerateNonce())
	encoded, _ := receipt.MarshalBinary()
	var decoded Receipt
	if err := decoded.UnmarshalBinary(encoded); err != nil || decoded != receipt {
		t.Fatalf("decoded %+v, %v; expected %+v", decoded, err, receipt)
	}
	checkEveryByteIsSigned(t, encoded, func(data []byte) error {
		if err := decoded.UnmarshalBinary(data); err != nil {
			return err
		}
		return decoded.Verify(NetworkID{1})
	})
	if err := receipt.Verify(NetworkID{2}); !errors.Is(err, ErrInvalidReceipt) {
		t.Errorf("another network: %v", err)
	}
}

func TestReceiptFormatIsStable(t *testing.T) {
	encoded, _ := NewKeyPair([32]byte{7}).SignReceipt(NetworkID{1}, testChunkKey, 5, 6, Nonce{8}).MarshalBinary()
	const expected = "6b167b21575b160eae9cc4cbcd110515071910d35e3e8f8407ba12fa7778b5f6"
	if actual := chunk.Sum(encoded).String(); actual != expected {
		t.Errorf("receipt hash %s, expected %s", actual, expected)
	}
}

func TestAuthorizationNeedsThisNetworksPublisherAndThisChunk(t *testing.T) {
	network, root := CreateNetwork(false)
	authorizer := NewAuthorizer(network)
	publisher := mustIssuePublisher(t, network, root, strings.Repeat("n", MaxPublisherNameSize))
	checkEveryByteIsSigned(t, publisher.Authorize(network.ID, testChunkKey), func(data []byte) error {
		return authorizer.Verify(testChunkKey, data)
	})

	otherRoot := GenerateKeyPair()
	selfCertified := mustIssuePublisher(t, &Network{ID: network.ID, RootKey: otherRoot.Public()}, otherRoot, "x")
	ofOtherNetwork := mustIssuePublisher(t, &Network{RootKey: root.Public()}, root, "x")
	for name, authorization := range map[string]Authorization{
		"no publisher":  (*Publisher)(nil).Authorize(network.ID, testChunkKey),
		"other chunk":   publisher.Authorize(network.ID, chunk.Key{1}),
		"other root":    selfCertified.Authorize(network.ID, testChunkKey),
		"other network": ofOtherNetwork.Authorize(network.ID, testChunkKey),
	} {
		if err := authorizer.Verify(testChunkKey, authorization); !errors.Is(err, ErrUnauthorized) {
			t.Errorf("%s: %v, expected ErrUnauthorized", name, err)
		}
	}
}

func TestOpenNetworkAcceptsAnyAuthorizationThatFits(t *testing.T) {
	network, _ := CreateNetwork(true)
	authorizer := NewAuthorizer(network)
	if authorizer.Verify(testChunkKey, nil) != nil || authorizer.Verify(testChunkKey, make([]byte, MaxAuthorizationSize+1)) == nil {
		t.Error("expected an empty authorization to pass and an oversized one to fail")
	}
}

func TestIssuePublisherRejectsBadArguments(t *testing.T) {
	network, root := CreateNetwork(false)
	for _, name := range []string{"", "a\nb", "\xff", strings.Repeat("n", MaxPublisherNameSize+1)} {
		if _, err := IssuePublisher(network, root, name); err == nil {
			t.Errorf("name %q was accepted", name)
		}
	}
	if _, err := IssuePublisher(network, GenerateKeyPair(), "x"); err == nil {
		t.Error("a wrong root key was accepted")
	}
}

func TestRevocationOverridesTheCacheAndCannotBeRolledBack(t *testing.T) {
	network, root := CreateNetwork(false)
	authorizer := NewAuthorizer(network)
	revoked, other := mustIssuePublisher(t, network, root, "a"), mustIssuePublisher(t, network, root, "b")
	authorization := revoked.Authorize(network.ID, testChunkKey)
	err := errors.Join(authorizer.Verify(testChunkKey, authorization), network.Revoke(root))
	olderList := network.Revocations
	if err := errors.Join(err, network.Revoke(root, revoked.Public())); err != nil {
		t.Fatal(err)
	}
	for index, list := range [][]byte{network.Revocations, network.Revocations, olderList, nil} {
		if isNewer, err := authorizer.UpdateRevocations(list); err != nil || isNewer != (index == 0) {
			t.Errorf("update %d: isNewer %t, %v", index, isNewer, err)
		}
	}
	for _, authorizer := range []*Authorizer{authorizer, NewAuthorizer(network)} {
		if err := authorizer.Verify(testChunkKey, authorization); !errors.Is(err, ErrRevoked) {
			t.Errorf("revoked publisher: %v", err)
		}
		// Nodes accept ErrRevoked for repairs, so it must not stand in for a failed signature check.
		if err := authorizer.Verify(chunk.Key{1}, authorization); !errors.Is(err, ErrUnauthorized) {
			t.Errorf("revoked publisher's signature of another chunk: %v, expected ErrUnauthorized", err)
		}
		if err := authorizer.Verify(testChunkKey, other.Authorize(network.ID, testChunkKey)); err != nil {
			t.Errorf("other publisher: %v", err)
		}
		if serial, signed := authorizer.GetRevocationSet().GetLatest(); serial != 2 || !bytes.Equal(signed, network.Revocations) {
			t.Errorf("serial %d, expected 2", serial)
		}
	}
	checkEveryByteIsSigned(t, network.Revocations, func(data []byte) error {
		_, err := authorizer.UpdateRevocations(data)
		return err
	})
}

func FuzzSignedFormats(f *testing.F) {
	root := NewKeyPair([32]byte{1})
	network := &Network{RootKey: root.Public()}
	if err := network.Revoke(root, PublicKey{1}); err != nil {
		f.Fatal(err)
	}
	f.Add(network.Revocations)
	f.Add([]byte(mustIssuePublisher(f, network, root, "x").Authorize(network.ID, chunk.Key{1})))
	f.Add(make([]byte, ReceiptSize))
	f.Fuzz(func(t *testing.T, data []byte) {
		authorizer := NewAuthorizer(network)
		if isNewer, _ := authorizer.UpdateRevocations(data); isNewer || authorizer.Verify(testChunkKey, data) == nil {
			t.Fatal("forged data was accepted")
		}
		var receipt Receipt
		if receipt.UnmarshalBinary(data) == nil {
			if encoded, _ := receipt.MarshalBinary(); !slices.Equal(encoded, data) {
				t.Fatal("receipt does not round-trip")
			}
		}
	})
}
