package identity

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"
)

func TestOnlyTheRootKeyNamesAFounder(t *testing.T) {
	network, root := CreateNetwork(false)
	other, otherRoot := CreateNetwork(false)
	founder, path := GenerateKeyPair().Public(), filepath.Join(t.TempDir(), "founding.key")
	issued, err := IssueFoundingKey(network, root)
	foreign, foreignErr := IssueFoundingKey(other, otherRoot)
	if err := errors.Join(err, foreignErr, issued.Save(path)); err != nil {
		t.Fatal(err)
	}
	if network.NameFounder(foreign, founder) == nil || network.PermitFounding(foreign) == nil {
		t.Error("the founding key of another network was accepted")
	}
	key, err := LoadFoundingKey(path)
	if err := errors.Join(err, network.NameFounder(key, founder)); err != nil {
		t.Fatal(err)
	}
	loaded, err := ParseNetwork(bytes.ReplaceAll(network.Format(), []byte("\n"), []byte("\r\n")))
	if err != nil {
		t.Fatal(err)
	}
	if named, _ := loaded.GetFounder(); named != founder || loaded.GetFoundingPermit().IsValid() {
		t.Fatalf("the file names founder %s, expected %s and no permit", named, founder)
	}
	for index := range loaded.founderStatement {
		loaded.founderStatement[index] ^= 1
		if _, isNamed := loaded.GetFounder(); isNamed {
			t.Errorf("the statement is valid after a change of byte %d", index)
		}
		loaded.founderStatement[index] ^= 1
	}
}

func TestCopiesOfANetworkShareOneFoundingPermit(t *testing.T) {
	network, _ := CreateNetwork(false)
	copied := *network
	if !copied.GetFoundingPermit().Spend() || network.GetFoundingPermit().Spend() {
		t.Error("expected exactly the first Spend to succeed")
	}
}
