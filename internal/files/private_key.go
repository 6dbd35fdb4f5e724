package files

import (
	"errors"
	"fmt"

	"github.com/lumen-archive/lumen/internal/identity"
)

// ErrPrivateKey reports an upload that includes a node, root or publisher key file.
var ErrPrivateKey = errors.New("contains a Lumen private key")

// rejectPrivateKey must see the start of every file before any of its bytes enter a chunk.
func rejectPrivateKey(name string, start []byte) error {
	if identity.IsKeyFile(start) {
		return fmt.Errorf("%s %w and was not sent, because uploads are public and permanent: move the key out of the content to upload", name, ErrPrivateKey)
	}
	return nil
}
