package wire

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/transport"
)

// Message is the header of a request or response: a CBOR map with integer keys, of which unknown
// ones are ignored.
type Message interface {
	Type() transport.MessageType
}

// Encode returns message as a transport message with no body.
func Encode(message Message) transport.Message {
	header, err := cbor.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %s: %v", GetTypeName(message.Type()), err))
	}
	return transport.Message{Type: message.Type(), Header: header}
}

// EncodeWithBody returns message as a transport message whose body is sent in the given class.
func EncodeWithBody(message Message, body []byte, class transport.Class) transport.Message {
	encoded := Encode(message)
	encoded.Body, encoded.Class = body, class
	return encoded
}

// Decode parses header into the message that expected points to. If messageType is TypeReject,
// the error is the decoded *Reject.
func Decode(messageType transport.MessageType, header []byte, expected Message) error {
	if messageType == TypeReject {
		rejection := new(Reject)
		if err := cbor.Unmarshal(header, rejection); err != nil {
			return fmt.Errorf("decode REJECT: %w", err)
		}
		return rejection
	}
	if messageType != expected.Type() {
		return fmt.Errorf("received %s, expected %s", GetTypeName(messageType), GetTypeName(expected.Type()))
	}
	if err := cbor.Unmarshal(header, expected); err != nil {
		return fmt.Errorf("decode %s: %w", GetTypeName(messageType), err)
	}
	return nil
}
