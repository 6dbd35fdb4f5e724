package node

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/voter"
)

// foundingTokenFileName is the proof that a stopped node's key has never had a voter list. The file has the
// machine's boot ID and the version of the key file, so it is void in a copy, in a backup and after a reboot.
const foundingTokenFileName = "founding-token"

// deriveFoundingToken returns nil on a system without boot IDs.
func deriveFoundingToken(dataDirectory string) []byte {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	info, err := os.Stat(filepath.Join(dataDirectory, KeyFileName))
	if bootErr != nil || err != nil {
		return nil
	}
	version, _ := voter.GetFileVersion(info)
	return fmt.Appendf(bootID, "%s\n", version)
}

func saveFoundingToken(dataDirectory string) error {
	token := deriveFoundingToken(dataDirectory)
	if token == nil {
		return nil
	}
	return disk.WriteFileAtomic(disk.OS, filepath.Join(dataDirectory, foundingTokenFileName), token)
}

// takeFoundingToken reports whether dataDirectory had a valid token, and voids that token.
func takeFoundingToken(dataDirectory string) bool {
	tokenPath, keyPath := filepath.Join(dataDirectory, foundingTokenFileName), filepath.Join(dataDirectory, KeyFileName)
	token, err := os.ReadFile(tokenPath)
	if err != nil {
		return false
	}
	isValid := len(token) > 0 && bytes.Equal(token, deriveFoundingToken(dataDirectory))
	// A restoration can bring back the token, and leave the key file alone. Chmod changes that file's version.
	info, err := os.Stat(keyPath)
	isRemoved := disk.SetMarkerFile(disk.OS, tokenPath, false) == nil
	if !isValid || !isRemoved || err != nil {
		return false
	}
	return os.Chmod(keyPath, info.Mode()) == nil
}

// takeFoundingPermit returns nil unless this storage node may found the network.
func (n *Node) takeFoundingPermit() *identity.FoundingPermit {
	network, dataDirectory := n.config.Network, n.config.DataDirectory
	if !takeFoundingToken(dataDirectory) {
		return network.GetFoundingPermit()
	}
	n.closers = append(n.closers, func() error {
		if !n.voters.HasList() {
			_ = saveFoundingToken(dataDirectory) // Without it, the status asks for a repair.
		}
		return nil
	})
	if founder, isNamed := network.GetFounder(); isNamed && founder == n.endpoint.Self.KeyPair.Public() {
		return new(identity.FoundingPermit)
	}
	return network.GetFoundingPermit()
}
