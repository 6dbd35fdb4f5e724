package carrierserver

import (
	"cmp"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/sctp"
	"github.com/lumen-archive/lumen/internal/udp"
)

// conn is the socket that the transport gets. Trains that have nothing to do with carriers pass through as they are.
type conn struct {
	udp.HostConn
	server *Server
	reader reader
}

type parallelConn struct{ *conn }

// NewReader implements udp.ParallelConn.
func (c parallelConn) NewReader() udp.Reader {
	return &reader{server: c.server, socket: c.HostConn.(udp.ParallelConn).NewReader()}
}

// Conn returns the node's socket. Closing it closes s.
func (s *Server) Conn() udp.Conn {
	c := &conn{HostConn: s.socket, server: s, reader: reader{server: s, socket: s.socket}}
	if _, isParallel := s.socket.(udp.ParallelConn); isParallel {
		return parallelConn{c}
	}
	return c
}

func (c *conn) Read() ([]udp.Train, error) { return c.reader.Read() }
func (c *conn) Close() error               { return c.server.close() }

// reader replaces the trains of WebRTC with the datagrams that they carry.
type reader struct {
	server *Server
	socket udp.Reader
	trains []udp.Train
}

// isWebRTCTrain looks only at the first packet, because no peer sends both kinds from one port.
func isWebRTCTrain(train udp.Train) bool { return isWebRTC(train.Data) }

func (r *reader) Read() ([]udp.Train, error) {
	for {
		trains, err := r.socket.Read()
		if !slices.ContainsFunc(trains, isWebRTCTrain) {
			return trains, err
		}
		r.trains = r.trains[:0]
		for _, train := range trains {
			switch {
			case !isWebRTCTrain(train):
				r.trains = append(r.trains, train)
			case r.server.isServing.Load():
				r.trains = r.server.receiveWebRTC(r.trains, origin{remote: train.Address}, train)
			}
		}
		if len(r.trains) > 0 || err != nil {
			return r.trains, err
		}
	}
}

// output is the scratch memory of one Write. trains are for the UDP socket, and may point into buffer.
type output struct {
	buffer []byte
	trains []udp.Train
}

var outputPool = sync.Pool{New: func() any { return new(output) }}

func isCarriedTrain(train udp.Train) bool { return udp.IsCarrierAddress(train.Address) }

// Write drops the datagrams of a carrier that has closed.
func (c *conn) Write(trains []udp.Train) error {
	if !slices.ContainsFunc(trains, isCarriedTrain) {
		return c.HostConn.Write(trains)
	}
	o := outputPool.Get().(*output)
	defer outputPool.Put(o)
	o.buffer, o.trains = o.buffer[:0], o.trains[:0]
	for _, train := range trains {
		if isCarriedTrain(train) {
			c.server.addCarriedTrain(o, train)
		} else {
			o.trains = append(o.trains, train)
		}
	}
	defer clear(o.trains)
	return c.HostConn.Write(o.trains)
}

func (s *Server) addCarriedTrain(o *output, train udp.Train) {
	s.mutex.RLock()
	p := s.pathsByAddress[train.Address]
	s.mutex.RUnlock()
	if p == nil || len(train.Data) == 0 {
		return
	}
	s.sentBytes.Add(int64(len(train.Data)))
	if p.channel == nil {
		s.writeTrain(p, train)
		return
	}
	segmentSize := cmp.Or(train.SegmentSize, len(train.Data))
	maxCount := max(udp.MaxTrainSize/(segmentSize+recordOverhead+sctp.DataOverhead), 1)
	for data := range slices.Chunk(train.Data, maxCount*segmentSize) {
		start, records := len(o.buffer), udp.Train{Address: p.remote}
		o.buffer, records.SegmentSize = p.channel.appendRecords(o.buffer, udp.Train{Data: data, SegmentSize: segmentSize})
		records.Data = o.buffer[start:]
		if p.stream != nil {
			s.writeTrain(p, records)
		} else if len(records.Data) > 0 {
			o.trains = append(o.trains, records)
		}
	}
}
