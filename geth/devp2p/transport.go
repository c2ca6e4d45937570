package devp2p

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/eth/protocols/eth"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/rlpx"
	"github.com/ethereum/go-ethereum/rlp"

	"gossipmap/protocol"
)

// The message codes. Those of eth follow the 16 that the base protocol reserves.
const (
	codeHello      = 0x00
	codeDisconnect = 0x01
	codePing       = 0x02
	codePong       = 0x03

	ethCodeOffset    = 0x10
	codeStatus       = ethCodeOffset + eth.StatusMsg
	codeTransactions = ethCodeOffset + eth.TransactionsMsg
	codeAnnouncement = ethCodeOffset + eth.NewPooledTransactionHashesMsg
	codeQuery        = ethCodeOffset + eth.GetPooledTransactionsMsg
	codeAnswer       = ethCodeOffset + eth.PooledTransactionsMsg

	// The response to each of these has the next code.
	codeHeaderRequest       = ethCodeOffset + eth.GetBlockHeadersMsg
	codeBodyRequest         = ethCodeOffset + eth.GetBlockBodiesMsg
	codeBlockReceiptRequest = ethCodeOffset + eth.GetReceiptsMsg
	codeAccessListRequest   = ethCodeOffset + eth.GetBlockAccessListsMsg
)

// writeTimeout bounds a write that finds the socket buffer full.
const writeTimeout = 2 * time.Second

// transport is an RLPx connection with one reader and any number of writers.
type transport struct {
	socket     *rlpx.Conn
	writeMutex sync.Mutex
	// version is that of eth. The hello sets it.
	version uint
	// earlyArrivals holds the announcements from before the end of the handshake, with which a node offers its pool.
	earlyArrivals []arrival
}

// writePacket closes the transport if the write fails, because the stream may end inside a frame.
func (t *transport) writePacket(code uint64, packet any) error {
	payload, err := rlp.EncodeToBytes(packet)
	if err != nil {
		return err
	}
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	if err = t.socket.SetWriteDeadline(time.Now().Add(writeTimeout)); err == nil {
		_, err = t.socket.Write(code, payload)
	}
	if err != nil {
		_ = t.Close()
	}
	return err
}

// readMessage answers pings and requests for blocks, and returns the next other message. The payload is
// valid until the next call.
func (t *transport) readMessage() (code uint64, payload []byte, err error) {
	for {
		code, payload, _, err = t.socket.Read()
		switch {
		case err != nil:
			return 0, nil, err
		case code == codeDisconnect:
			return 0, nil, decodeDisconnect(payload)
		case code == codePing:
			err = t.writePacket(codePong, []any{})
		case code == codeHeaderRequest, code == codeBodyRequest, code == codeBlockReceiptRequest, code == codeAccessListRequest:
			err = t.answerBlockRequest(code, payload)
		default:
			return code, payload, nil
		}
		if err != nil {
			return 0, nil, err
		}
	}
}

// disconnectError is the reason that a node gave for closing a connection. It does not wrap
// protocol.ErrClosedByPeer, because the status shows only the innermost error.
type disconnectError p2p.DiscReason

func (e disconnectError) Error() string {
	return fmt.Sprintf("%v: %v", protocol.ErrClosedByPeer, p2p.DiscReason(e))
}

func (e disconnectError) Is(target error) bool { return target == protocol.ErrClosedByPeer }

// decodeDisconnect accepts both encodings in use: a reason, and a list of one reason.
func decodeDisconnect(payload []byte) disconnectError {
	if content, _, err := rlp.SplitList(payload); err == nil {
		payload = content
	}
	var reason p2p.DiscReason
	if err := rlp.DecodeBytes(payload, &reason); err != nil {
		reason = p2p.DiscInvalid
	}
	return disconnectError(reason)
}

// Close implements protocol.Connection.
func (t *transport) Close() error {
	err := t.socket.Close()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}
