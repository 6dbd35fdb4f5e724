package identity

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func makeKeys(firstIndex, count int) (keys []PublicKey) {
	for index := firstIndex; index < firstIndex+count; index++ {
		keys = append(keys, PublicKey(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(index))))
	}
	return keys
}

func TestNetworkFileRevokesUpToTheLimit(t *testing.T) {
	network, root := CreateNetwork(false)
	// Earlier releases read the file as long as it has one list.
	if err := network.Revoke(root, makeKeys(0, maxListElementCount)...); err != nil || network.Revocations[0] != revocationFormat {
		t.Fatalf("error %v, expected one list", err)
	}
	if err := network.Revoke(root, makeKeys(0, MaxRevocationCount)...); err != nil {
		t.Fatal(err)
	}
	full := bytes.Clone(network.Revocations)
	if err := network.Revoke(root, makeKeys(MaxRevocationCount, 1)...); err == nil || !bytes.Equal(network.Revocations, full) {
		t.Errorf("error %v beyond the limit, expected a refusal without a change", err)
	}
	text := network.Format()
	parsed, err := ParseNetwork(text)
	if err != nil || len(text) > MaxFileSize {
		t.Fatalf("a file of %d bytes: %v", len(text), err)
	}
	if count := NewAuthorizer(parsed).GetRevocationSet().Len(); count != MaxRevocationCount {
		t.Errorf("%d revoked keys, expected %d", count, MaxRevocationCount)
	}
}

func TestRevocationChangesOnlyTheLastListOfAChain(t *testing.T) {
	network, root := CreateNetwork(false)
	if err := network.Revoke(root, makeKeys(0, 3*maxListElementCount+1)...); err != nil {
		t.Fatal(err)
	}
	earlier := NewAuthorizer(network)
	if err := network.Revoke(root, makeKeys(1000, 1)...); err != nil {
		t.Fatal(err)
	}
	later := NewAuthorizer(network).GetRevocationSet()
	page, err := network.DecodeRevocationSet(later.EncodePage(earlier.GetRevocationSet().ListIDs()))
	if err != nil || page.Len() != 2 {
		t.Fatalf("page %+v with error %v, expected the 2 keys of the last list", page, err)
	}
	if _, err := earlier.MergeRevocations(page); err != nil || earlier.GetRevocationSet().Digest() != later.Digest() || len(earlier.GetRevocationSet().ListIDs()) != 4 {
		t.Errorf("error %v and %d lists after the merge, expected the later set in 4", err, len(earlier.GetRevocationSet().ListIDs()))
	}
}

func TestScopeStaysInTheListOfItsCutoff(t *testing.T) {
	network, root := CreateNetwork(false)
	cutoff := NewCutoff(PublicKey{1}, "kir", 0)
	if err := network.Revoke(root, append(makeKeys(0, maxListElementCount-1), cutoff, NewScope(cutoff, 1))...); err != nil {
		t.Fatal(err)
	}
	if set := NewAuthorizer(network).GetRevocationSet(); !set.Contains(cutoff) || !set.IsInScope(cutoff, 1) || set.IsInScope(cutoff, 2) {
		t.Error("the cutoff does not apply to exactly the name of its scope")
	}
}
