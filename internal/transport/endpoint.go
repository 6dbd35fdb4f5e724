package transport

import (
	"context"
	"errors"
)

// The declarations in this file fix the method set; the implementation follows.

type Endpoint struct{}
type Exchange struct{}
type Request struct {
	Type     MessageType
	Header   []byte
	BodySize int
	Session  Session
}

func NewEndpoint(Config) (*Endpoint, error)                     { return nil, errors.ErrUnsupported }
func (*Endpoint) Close() error                                  { return nil }
func (*Endpoint) GetSession([32]byte) (Session, bool)           { return Session{}, false }
func (*Endpoint) DropSession([32]byte)                          {}
func (*Endpoint) Start(Peer, Call) *Exchange                    { return nil }
func (*Endpoint) GetLoad() Load                                 { return Load{} }
func (*Endpoint) GetStats() Stats                               { return Stats{} }
func (*Endpoint) SetNewDestinationRate(rate float64, burst int) {}
func (*Exchange) Cancel()                                       {}
func (*Exchange) GetAcknowledgedBytes() int                     { return 0 }
func (*Request) Context() context.Context                       { return context.Background() }
func (*Request) ReadBody(context.Context) ([]byte, error)       { return nil, errors.ErrUnsupported }
func (*Request) Respond(Message) error                          { return errors.ErrUnsupported }
func (*Request) GetQueuedBytes() int                            { return 0 }
