package protocol_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"gossipmap/gossip"
	"gossipmap/protocol"
	"gossipmap/server"
)

// A mapper for peers that exchange one JSON object for each frame.
func Example() {
	newDialer := func(_, _ string) (protocol.Dialer, error) { return jsonDialer{}, nil }
	capabilities := protocol.Capabilities{ExpiresChannels: true}
	coordinator := server.NewCoordinatorCommand(capabilities, nil)
	os.Exit(server.Execute("gossipmap-json", coordinator, server.NewProberCommand(newDialer), server.NewDirectoryCommand(capabilities)))
}

// jsonFrame is a request, an answer or, without an ID, an echo.
type jsonFrame struct {
	ID              *uint32
	Messages, Query []jsonMessage
	Held            []bool
}

type jsonMessage struct {
	Channel        uint64
	Sequence, Rank uint32
	Tag            []byte
}

type jsonDialer struct{}

func (jsonDialer) Dial(ctx context.Context, peer gossip.DirectoryEntry, handler protocol.Handler) (protocol.Connection, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", peer.Address)
	if err != nil {
		return nil, err
	}
	connection := &jsonConnection{socket: socket, close: sync.OnceValue(func() error {
		return errors.Join(socket.(*net.TCPConn).SetLinger(0), socket.Close()) // discards unsent data
	})}
	go func() { handler.HandleClose(errors.Join(connection.readFrames(handler), connection.Close())) }()
	return connection, nil
}

type jsonConnection struct {
	socket net.Conn
	close  func() error
}

func (c *jsonConnection) Send(request protocol.Request) error {
	if err := c.socket.SetWriteDeadline(time.Now().Add(time.Second)); err != nil {
		return err
	}
	return json.NewEncoder(c.socket).Encode(jsonFrame{ID: &request.ID, Messages: encodeMessages(request.Messages), Query: encodeMessages(request.Query)})
}

func (c *jsonConnection) Close() error { return c.close() }

func (c *jsonConnection) readFrames(handler protocol.Handler) error {
	for decoder := json.NewDecoder(c.socket); ; {
		var frame jsonFrame
		if err := decoder.Decode(&frame); err != nil {
			return err
		}
		receivedAt := protocol.Timestamp{At: time.Now()}
		switch messages, err := decodeMessages(frame.Messages); {
		case err != nil:
			return err
		case frame.ID != nil:
			handler.HandleAnswer(*frame.ID, frame.Held, receivedAt)
		default:
			handler.HandleEcho(messages, receivedAt)
		}
	}
}

func encodeMessages(messages []gossip.Message) (encoded []jsonMessage) {
	for _, message := range messages {
		encoded = append(encoded, jsonMessage{message.Channel, message.Sequence, message.Rank, message.Tag.Bytes()})
	}
	return encoded
}

func decodeMessages(encoded []jsonMessage) (messages []gossip.Message, err error) {
	for _, message := range encoded {
		tag, err := gossip.NewTag(message.Tag)
		if err != nil {
			return nil, err
		}
		messages = append(messages, gossip.Message{Channel: message.Channel, Sequence: message.Sequence, Rank: message.Rank, Tag: tag})
	}
	return messages, nil
}
