package identity

import (
	"encoding/binary"
	"slices"
	"testing"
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
