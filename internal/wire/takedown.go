package wire

import "github.com/lumen-archive/lumen/internal/transport"

// Takedowns exchanges moderators' statements, and is also its own answer. docs/takedown.md specifies its body.
type Takedowns struct{}

// Type implements Message.
func (*Takedowns) Type() transport.MessageType { return TypeTakedowns }
