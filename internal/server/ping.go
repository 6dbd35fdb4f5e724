package server

import (
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func (s *Server) handlePing(request *rpc.Request, ping *wire.Ping) {
	serial, _ := s.Authorizer.GetRevocations()
	s.Endpoint.AnswerPing(request, ping, serial)
}
