package server

import (
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func (s *Server) handlePing(request *rpc.Request, ping *wire.Ping) {
	revocations := s.Authorizer.GetRevocationSet()
	serial, _ := revocations.GetLatest()
	s.Endpoint.AnswerPing(request, ping, s.Takedowns.DescribeSet(wire.Pong{RevocationSerial: serial, RevocationDigest: revocations.Digest()}))
}
