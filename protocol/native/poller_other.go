//go:build !linux

package native

import (
	"net"
	"time"

	"gossipmap/gossip/wire"
	"gossipmap/protocol"
)

// readBufferSize holds an echo of 48 messages with 4-byte tags.
const readBufferSize = 1024

// poller leaves polling to the Go runtime.
type poller struct{}

type socket struct{ tcpSocket *net.TCPConn }

// adoptSocket takes ownership of tcpSocket, and passes its events to input.
func (*poller) adoptSocket(tcpSocket *net.TCPConn, input *receiver) (*socket, error) {
	s := &socket{tcpSocket}
	go func() {
		err := s.readUntilError(input)
		s.close()
		input.handleClose(err)
	}()
	return s, nil
}

func (s *socket) readUntilError(input *receiver) error {
	var frame wire.Frame
	buffer := make([]byte, readBufferSize)
	for {
		size, err := s.tcpSocket.Read(buffer)
		if err == nil {
			err = input.handleData(buffer[:size], protocol.Timestamp{At: time.Now()}, &frame)
		}
		if err != nil {
			return err
		}
	}
}

func (s *socket) writeAll(data []byte) error {
	if err := s.tcpSocket.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	_, err := s.tcpSocket.Write(data)
	return err
}

func (s *socket) close() { _ = s.tcpSocket.Close() }
