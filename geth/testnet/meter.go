package testnet

import (
	"bytes"
	"io"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/protocols/eth"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/rlp"

	"gossipmap/geth/chain"
	"gossipmap/gossip"
)

const proberClientName = "gossipmap"

// budgetMeter counts the marked transactions that reach one node, pushed or fetched. The zero value is ready for concurrent use.
type budgetMeter struct {
	mutex sync.Mutex
	// arrivalTimes holds the latest flood window of each neighbor, and of all probers together.
	arrivalTimes map[string][]time.Time
	peakCount    int
}

// observeConnections reports the eth connections of server, which must not have started, to meter and to their links.
func observeConnections(server *p2p.Server, meter *budgetMeter) {
	for index, protocol := range server.Protocols {
		if protocol.Name != eth.ProtocolName {
			continue
		}
		server.Protocols[index].Run = func(peer *p2p.Peer, stream p2p.MsgReadWriter) error {
			sender := peer.Fullname()
			if sender != proberClientName {
				sender = peer.ID().String()
			}
			address, _ := peer.RemoteAddr().(linkAddress)
			return protocol.Run(peer, &observedStream{MsgReadWriter: stream, meter: meter, sender: sender, link: address.link})
		}
	}
}

func (m *budgetMeter) recordArrival(sender string, arrivedAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.arrivalTimes == nil {
		m.arrivalTimes = map[string][]time.Time{}
	}
	isExpired := func(at time.Time) bool { return arrivedAt.Sub(at) >= gossip.FloodWindow }
	m.arrivalTimes[sender] = append(slices.DeleteFunc(m.arrivalTimes[sender], isExpired), arrivedAt)
	m.peakCount = max(m.peakCount, len(m.arrivalTimes[sender]))
}

type observedStream struct {
	p2p.MsgReadWriter
	meter  *budgetMeter
	sender string
	// link is nil for a socket.
	link      *Link
	readCount int
}

// ReadMsg returns the next message unchanged.
func (s *observedStream) ReadMsg() (p2p.Msg, error) {
	if s.readCount++; s.readCount == 2 && s.link != nil { // the node has accepted the status and registered the peer
		s.link.recordHandshake()
	}
	message, err := s.MsgReadWriter.ReadMsg()
	if err != nil || message.Code != eth.TransactionsMsg && message.Code != eth.PooledTransactionsMsg {
		return message, err
	}
	payload, err := io.ReadAll(message.Payload)
	if err != nil {
		return message, err
	}
	var packet struct {
		RequestID    uint64
		Transactions []*types.Transaction
	}
	if message.Payload = bytes.NewReader(payload); message.Code == eth.TransactionsMsg {
		err = rlp.DecodeBytes(payload, &packet.Transactions)
	} else {
		err = rlp.DecodeBytes(payload, &packet)
	}
	for _, transaction := range packet.Transactions {
		if isMarked(transaction) {
			s.meter.recordArrival(s.sender, message.ReceivedAt)
		}
	}
	return message, err
}

// isMarked excludes the transfers of users and of a settlement. It assumes the default --min-tip.
func isMarked(transaction *types.Transaction) bool {
	return transaction.GasTipCapIntCmp(big.NewInt(chain.ReplacementPriceFactor)) <= 0
}

// GetPeakMarkedCount returns the most marked transactions that the node has received in one sliding
// second, on one link or from all probers together.
func (n *Node) GetPeakMarkedCount() int {
	n.meter.mutex.Lock()
	defer n.meter.mutex.Unlock()
	return n.meter.peakCount
}

// GetPeakMarkedCount returns the highest count of any node.
func (n *Network) GetPeakMarkedCount() (peakCount int) {
	for _, node := range n.ListNodes() {
		peakCount = max(peakCount, node.GetPeakMarkedCount())
	}
	return peakCount
}
