package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func newSampleNetwork(t testing.TB) *Network {
	root := NewKeyPair([32]byte{1})
	network := &Network{ID: NetworkID{0xab}, RootKey: root.Public()}
	for _, address := range []string{"seed.example:4100", "192.0.2.1:1", "[2001:db8::a]:65535"} {
		network.Bootstrap = append(network.Bootstrap, BootstrapPeer{NewKeyPair([32]byte{2}).Public(), address})
	}
	if err := network.Revoke(root, PublicKey{3}); err != nil {
		t.Fatal(err)
	}
	return network
}

func TestNetworkFileSurvivesEditors(t *testing.T) {
	expected := newSampleNetwork(t)
	text := string(expected.Format())
	utf16Text, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	for name, variant := range map[string]string{
		"unchanged":  text,
		"CRLF":       strings.ReplaceAll(text, "\n", "\r\n"),
		"BOM":        "\ufeff" + text,
		"UTF-16":     utf16Text,
		"upper case": strings.ReplaceAll(strings.ToUpper(text), "FALSE", "false"),
		"spaces":     strings.NewReplacer(`"`, ` " `, "@", " @ ", "\n", " \t\n  ").Replace(text),
		"no format":  strings.Replace(text, "format = 1\n", "", 1),
	} {
		path := filepath.Join(t.TempDir(), "network.toml")
		if err := os.WriteFile(path, []byte(variant), 0o600); err != nil {
			t.Fatal(err)
		}
		if actual, err := LoadNetwork(path); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: %+v, %v", name, actual, err)
		}
	}
}

func TestNetworkFileErrorsNameTheCause(t *testing.T) {
	text := string(newSampleNetwork(t).Format())
	for _, test := range []struct{ old, replacement, expected string }{
		{text, "", "id is missing"},
		{"open =", "opne =", `line 5: unknown key "opne"`},
		{"open = false", `open = "no"`, "open must be true or false"},
		{"format = 1", `format = "1"`, "format must be an integer"},
		{"open = false", "open = false\nopen = true", "already defined"},
		{"open = false", "open = false\nOPEN = true", "open is defined twice"},
		{"format = 1", "format = 2\nfeature = 1", "format 2 is not supported"},
		{`id = "ab`, `id = "`, "id has 62 hexadecimal digits, expected 64"},
		{`id = "ab`, `id = "xy`, "id is not a hexadecimal string"},
		{`id = "ab`, `id = "ac`, "revocation list is not signed"},
		{"@seed", "seed", "bootstrap entry 1: "},
		{"example:4100", "example", "missing port"},
		{"example:4100", "example:70000", `port "70000"`},
		{"192.0.2.1", "192.0.2.256", `bootstrap entry 2: host "192.0.2.256"`},
		{"192.0.2.1", "0.0.0.0", `host "0.0.0.0"`},
		{"[2001:db8::a]", "2001:db8::a", "IPv6 address in brackets"},
	} {
		_, err := ParseNetwork([]byte(strings.Replace(text, test.old, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q: error %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func TestKeyFilesRoundTripAndAreNotReplaced(t *testing.T) {
	directory := t.TempDir()
	networkPath, rootPath, publisherPath := filepath.Join(directory, "n"), filepath.Join(directory, "r"), filepath.Join(directory, "p")
	if _, err := LoadKeyPair(rootPath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("missing file: %v", err)
	}
	network, root := CreateNetwork(false)
	publisher := mustIssuePublisher(t, network, root, `Lucía "L"`)
	if err := errors.Join(network.Save(networkPath), root.Save(rootPath), root.Save(rootPath), publisher.Save(publisherPath)); err != nil {
		t.Fatal(err)
	}
	if err := GenerateKeyPair().Save(rootPath); !errors.Is(err, fs.ErrExist) {
		t.Errorf("replacing a key: %v", err)
	}
	network.foundingPermit = nil // No file has it.
	loadedNetwork, networkErr := LoadNetwork(networkPath)
	loadedRoot, rootErr := LoadKeyPair(rootPath)
	loadedPublisher, publisherErr := LoadPublisher(publisherPath)
	if !reflect.DeepEqual([]any{loadedNetwork, loadedRoot, loadedPublisher}, []any{network, root, publisher}) {
		t.Errorf("loaded values differ: %v", errors.Join(networkErr, rootErr, publisherErr))
	}
	if info, err := os.Stat(rootPath); err != nil || (info.Mode().Perm() != 0o600 && runtime.GOOS != "windows") {
		t.Errorf("root key: %v, %v; expected mode 0600", info, err)
	}
	if _, err := LoadKeyPair(publisherPath); err == nil {
		t.Error("a publisher key loaded as a node key")
	}
	if _, err := LoadPublisher(rootPath); err == nil {
		t.Error("a root key loaded as a publisher key")
	}
}

func TestDamagedKeyFileFailsWithoutRevealingTheKey(t *testing.T) {
	pair := GenerateKeyPair()
	secret := fmt.Sprintf("%x", pair.private.Seed())
	for _, replacement := range []string{strings.Repeat("0", 64), secret + "0", secret + `"x`} {
		_, _, err := parseKeyFile([]byte(strings.Replace(string(pair.formatKeyFile()), secret, replacement, 1)))
		if err == nil || strings.Contains(err.Error(), secret[:16]) {
			t.Errorf("error %v", err)
		}
	}
}

func FuzzTextFiles(f *testing.F) {
	network := newSampleNetwork(f)
	f.Add(network.Format())
	f.Add(mustIssuePublisher(f, network, NewKeyPair([32]byte{1}), "x").formatKeyFile())
	f.Fuzz(func(t *testing.T, text []byte) {
		if network, err := ParseNetwork(text); err == nil {
			if again, err := ParseNetwork(network.Format()); err != nil || !reflect.DeepEqual(again, network) {
				t.Fatalf("network does not round-trip: %v", err)
			}
		}
		if publisher, err := parsePublisher(text); err == nil {
			if again, err := parsePublisher(publisher.formatKeyFile()); err != nil || !reflect.DeepEqual(again, publisher) {
				t.Fatalf("publisher does not round-trip: %v", err)
			}
		}
	})
}
