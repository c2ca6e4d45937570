package devp2p

import (
	"crypto/ecdsa"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/protocols/eth"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/rlp"
)

// baseProtocolVersion 5 compresses every message after the hello.
const baseProtocolVersion = 5

// helloPacket is the first message of the base protocol.
type helloPacket struct {
	Version      uint64
	ClientName   string
	Capabilities []p2p.Cap
	ListenPort   uint64
	PublicKey    []byte
	Extensions   []rlp.RawValue `rlp:"tail"`
}

// newStatus describes a node that has only the genesis block. It has no fork ID.
func newStatus(genesis *core.Genesis) eth.StatusPacket {
	block := genesis.ToBlock()
	return eth.StatusPacket{
		ProtocolVersion: eth.ETH69, NetworkID: genesis.Config.ChainID.Uint64(), Genesis: block.Hash(),
		LatestBlockHash: block.Hash(),
	}
}

// performHandshake ends with an empty query, because a node can still refuse the
// connection after its status, and relays to it only from then on.
func (t *transport) performHandshake(key *ecdsa.PrivateKey, status eth.StatusPacket) error {
	if err := t.exchangeHello(key); err != nil {
		return err
	}
	var remote eth.StatusPacket
	if err := t.readPacket(codeStatus, &remote); err != nil {
		return err
	}
	if remote.NetworkID != status.NetworkID || remote.Genesis != status.Genesis {
		return fmt.Errorf("peer has network ID %d and genesis %s, expected %d and %s",
			remote.NetworkID, remote.Genesis, status.NetworkID, status.Genesis)
	}
	status.ForkID = remote.ForkID // the chain may have forks that the genesis file lacks
	if err := t.writePacket(codeStatus, &status); err != nil {
		return err
	}
	return t.exchangePackets(codeQuery, new(eth.GetPooledTransactionsPacket), codeAnswer, new(eth.PooledTransactionsPacket))
}

func (t *transport) exchangeHello(key *ecdsa.PrivateKey) error {
	if _, err := t.socket.Handshake(key); err != nil {
		return fmt.Errorf("%w: %s", errKeyExchange, err.Error()) // the status shows the innermost error, which must name no address
	}
	capability := p2p.Cap{Name: eth.ProtocolName, Version: eth.ETH69}
	hello := helloPacket{
		Version: baseProtocolVersion, ClientName: "gossipmap", Capabilities: []p2p.Cap{capability},
		PublicKey: crypto.FromECDSAPub(&key.PublicKey)[1:], // without the format byte
	}
	var remote helloPacket
	if err := t.exchangePackets(codeHello, &hello, codeHello, &remote); err != nil {
		return err
	}
	if !slices.Contains(remote.Capabilities, capability) {
		return fmt.Errorf("peer has capabilities %q, expected %q", remote.Capabilities, capability)
	}
	t.socket.SetSnappy(remote.Version >= baseProtocolVersion)
	return nil
}

// exchangePackets writes request, and reads response.
func (t *transport) exchangePackets(requestCode uint64, request any, responseCode uint64, response any) error {
	if err := t.writePacket(requestCode, request); err != nil {
		return err
	}
	return t.readPacket(responseCode, response)
}

// readPacket skips messages until it can decode response.
func (t *transport) readPacket(responseCode uint64, response any) error {
	for {
		code, payload, err := t.readMessage()
		if err != nil {
			return err
		}
		if code == responseCode {
			return rlp.DecodeBytes(payload, response)
		}
	}
}
