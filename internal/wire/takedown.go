package wire

import "github.com/lumen-archive/lumen/internal/transport"

// Takedowns exchanges moderators' statements, and is also its own answer. docs/formats.md specifies its body.
type Takedowns struct{}

// Type implements Message.
func (*Takedowns) Type() transport.MessageType { return TypeTakedowns }

// TakedownQuery is Takedowns for a part of the statements: a range of IDs, a subject, or those that name some chunks.
type TakedownQuery struct{}

// Type implements Message.
func (*TakedownQuery) Type() transport.MessageType { return TypeTakedownQuery }
