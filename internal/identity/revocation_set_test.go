package identity

import (
	"testing"

	"pgregory.net/rapid"
)

func TestRevocationsMergeToTheSameUnionInAnyOrder(t *testing.T) {
	network, root := CreateNetwork(false)
	rapid.Check(t, func(t *rapid.T) {
		copies := []Network{*network, *network, *network}
		var lists [][]byte
		var isRevoked [8]bool
		for range 6 {
			edited, keyIndex := &copies[rapid.IntRange(0, 2).Draw(t, "copy")], rapid.ByteMax(7).Draw(t, "key")
			if err := edited.Revoke(root, PublicKey{keyIndex}); err != nil {
				t.Fatal(err)
			}
			isRevoked[keyIndex] = true
			lists = append(lists, edited.Revocations)
		}
		ordered, _ := network.NewRevocationSet(lists...)
		shuffled, _ := network.NewRevocationSet(rapid.Permutation(lists).Draw(t, "order")...)
		decoded, err := network.DecodeRevocationSet(shuffled.Encode())
		if err != nil || decoded.Digest() != ordered.Digest() || decoded.latest.Serial != ordered.latest.Serial {
			t.Fatalf("decoded %+v, %v; expected %+v", decoded, err, ordered)
		}
		for keyIndex, expected := range isRevoked {
			if decoded.Contains(PublicKey{byte(keyIndex)}) != expected {
				t.Fatalf("key %d: revoked is %t, expected %t", keyIndex, !expected, expected)
			}
		}
	})
}

func FuzzDecodeRevocationSet(f *testing.F) {
	root := NewKeyPair([32]byte{1})
	network := &Network{RootKey: root.Public()}
	if err := network.Revoke(root, PublicKey{1}); err != nil {
		f.Fatal(err)
	}
	signed := NewAuthorizer(network).GetRevocationSet()
	f.Add(signed.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if set, err := network.DecodeRevocationSet(data); err == nil && len(set.ListKeysAbsentFrom(signed)) > 0 {
			t.Fatalf("accepted the unsigned keys %v", set.keys)
		}
	})
}
