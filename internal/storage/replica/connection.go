package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
)

const (
	protocolVersion  = 1
	handshakeTimeout = 2 * time.Second
	idleChunkBytes   = 64 << 10
)

// hello is the first frame in each direction of a connection.
type hello struct {
	Version       int
	Name          string
	Members       []string
	IncarnationID uint64
	// ClusterID is 0 if the member has applied no write.
	ClusterID uint64
	// IsTransfer is true if the dialer sends one state transfer instead of messages.
	IsTransfer bool
	History    history
	// ResumesTransfers is false in releases up to 07b5534, which exchange no segments.
	ResumesTransfers bool `cbor:",omitempty"`
}

// closeOnCancel closes connection when ctx ends.
func closeOnCancel(ctx context.Context, connection net.Conn) {
	context.AfterFunc(ctx, func() { _ = connection.Close() })
}

// dialMember connects to member id. The connection is closed when ctx ends.
func (i *incarnation) dialMember(ctx context.Context, id uint64, address string, isTransfer bool) (net.Conn, *hello, error) {
	dialContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	connection, err := i.config.Dial(dialContext, "tcp", address)
	if err != nil {
		return nil, nil, err
	}
	closeOnCancel(ctx, connection)
	if config := i.config.ClientTLS.Clone(); config != nil {
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address) // validateMember has parsed it
		}
		connection = tls.Client(connection, config)
	}
	answer, err := i.exchangeHello(connection, isTransfer)
	if errors.Is(err, ErrDiscardedHistory) { // only a member at a configured address can stop this one
		i.cancel(err)
	}
	if err == nil && answer.Name != i.names.getName(id) {
		err = fmt.Errorf("%w: address %q belongs to member %q, expected %q", ErrInvalidMember, address, answer.Name, i.names.getName(id))
	}
	return connection, answer, err
}

func (i *incarnation) exchangeHello(connection net.Conn, isTransfer bool) (*hello, error) {
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	clusterID, err := getRecord[uint64](i.db, []byte(keyClusterID))
	own, historyErr := readHistory(i.db)
	if err := errors.Join(err, historyErr); err != nil {
		return nil, err
	}
	if err := writeControlFrame(connection, frameHello, hello{protocolVersion, i.config.Name, i.names, i.id, clusterID, isTransfer, own, true}); err != nil {
		return nil, err
	}
	received := new(hello)
	switch err := readControlFrame(connection, frameHello, received); {
	case err != nil:
		return nil, err
	case received.Version != protocolVersion:
		return nil, fmt.Errorf("member %q has protocol version %d, expected %d", received.Name, received.Version, protocolVersion)
	case areDifferentClusters(received.ClusterID, clusterID):
		return nil, fmt.Errorf("%w: member %q has the data of cluster %x, expected %x", ErrInvalidMember, received.Name, received.ClusterID, clusterID)
	case !slices.Equal(received.Members, i.names) || i.names.getID(received.Name) == 0 || received.Name == i.config.Name:
		return nil, fmt.Errorf("%w: the remote is %q of members %q, this is %q of members %q",
			ErrInvalidMember, received.Name, received.Members, i.config.Name, i.names)
	case own.checkPosition(received.History.Last) != nil:
		return nil, fmt.Errorf("%w: member %q has a data directory from before the restore of the cluster", ErrInvalidMember, received.Name)
	}
	return received, errors.Join(received.History.checkPosition(own.Last), connection.SetDeadline(time.Time{}))
}

// idleConnection fails a read, or the write of idleChunkBytes, that takes longer than timeout.
type idleConnection struct {
	connection net.Conn
	timeout    time.Duration
}

func (c idleConnection) Read(data []byte) (int, error) {
	if err := c.connection.SetReadDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.connection.Read(data)
}

func (c idleConnection) Write(data []byte) (writtenBytes int, _ error) {
	for chunk := range slices.Chunk(data, idleChunkBytes) {
		if err := c.connection.SetWriteDeadline(time.Now().Add(c.timeout)); err != nil {
			return writtenBytes, err
		}
		count, err := c.connection.Write(chunk)
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
