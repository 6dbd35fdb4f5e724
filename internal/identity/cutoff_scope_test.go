package identity

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/lab/knownbug"
)

// incrementSerial is Revoke of the second release for a cutoff that the list already has.
func incrementSerial(network *Network, root KeyPair) {
	payload, _ := splitSignature(slices.Clone(network.Revocations))
	binary.BigEndian.PutUint64(payload[1:], binary.BigEndian.Uint64(payload[1:])+1)
	signature := root.sign(revocationPurpose, network.ID, payload)
	network.Revocations = slices.Concat(payload, signature[:])
}

func TestScopeHasNoEffectAfterAnEarlierReleaseSignedItsList(t *testing.T) {
	root := GenerateKeyPair()
	network, cutoff := &Network{RootKey: root.Public()}, NewCutoff(root.Public(), "kir", 0)
	var signedLists [][]byte
	requireInScope := func(expected bool) {
		t.Helper()
		signedLists = append(signedLists, network.Revocations)
		set, err := network.NewRevocationSet(signedLists[0], network.Revocations)
		if err == nil {
			set, err = network.DecodeRevocationSet(set.Encode())
		}
		if err != nil || set.IsInScope(cutoff, 2) != expected {
			t.Fatalf("list %d: expected IsInScope = %t for nameHash 2; error: %v", len(signedLists), expected, err)
		}
	}
	revokeElements := func(elements ...PublicKey) {
		t.Helper()
		if err := network.Revoke(root, elements...); err != nil {
			t.Fatal(err)
		}
	}
	revokeElements(cutoff, NewScope(cutoff, 1))
	requireInScope(false)
	revokeElements(GenerateKeyPair().Public())
	requireInScope(false)
	incrementSerial(network, root)
	requireInScope(true)
	revokeElements(GenerateKeyPair().Public())
	requireInScope(true)
}

// signAsSecondRelease returns the list that the second release signs after it has extended previous.Keys.
func signAsSecondRelease(network *Network, root KeyPair, previous Revocations) []byte {
	payload := binary.BigEndian.AppendUint64([]byte{revocationFormat}, max(previous.Serial+1, uint64(len(previous.Keys))))
	for _, key := range previous.Keys {
		payload = append(payload, key[:]...)
	}
	signature := root.sign(revocationPurpose, network.ID, payload)
	return slices.Concat(payload, signature[:])
}

// The first release enforces only the list with the highest serial.
func TestUnionSignedByTheSecondReleaseHasTheHighestSerial(t *testing.T) {
	root, firstKey, secondKey := GenerateKeyPair(), GenerateKeyPair().Public(), GenerateKeyPair().Public()
	network, cutoff := &Network{RootKey: root.Public()}, NewCutoff(firstKey, "diary", 1)
	scopedElements := []PublicKey{firstKey, cutoff, NewScope(cutoff, 1)}
	if err := network.Revoke(root, scopedElements...); err != nil {
		t.Fatal(err)
	}
	scopedList := network.Revocations
	checkLatestList := func() error {
		set, err := network.NewRevocationSet(scopedList, network.Revocations)
		if err != nil || !set.Contains(secondKey) {
			t.Fatalf("expected a set with secondKey; error: %v", err)
		}
		if serial, signed := set.GetLatest(); !slices.Equal(signed, network.Revocations) {
			return fmt.Errorf("the list with the highest serial, %d, lacks secondKey", serial)
		}
		return nil
	}
	network.Revocations = signAsSecondRelease(network, root, Revocations{Serial: 1, Keys: append([]PublicKey{secondKey}, scopedElements...)})
	knownbug.ExpectFailure(t, "F270", checkLatestList())
	if err := network.Revoke(root, scopedElements...); err != nil {
		t.Fatal(err)
	}
	if err := checkLatestList(); err != nil {
		t.Errorf("after Revoke of this release: %v", err)
	}
}
