package devp2p

import (
	"crypto/ecdsa"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/forkid"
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

// eth68 is the oldest version that a prober offers. go-ethereum has removed it.
const eth68 = 68

// listEthVersions returns the versions that a prober offers, newest first.
func listEthVersions() []uint { return []uint{eth.ETH72, eth.ETH71, eth.ETH70, eth.ETH69, eth68} }

// status68Packet is the status of eth/68.
type status68Packet struct {
	ProtocolVersion uint32
	NetworkID       uint64
	TotalDifficulty *big.Int
	Head, Genesis   common.Hash
	ForkID          forkid.ID
}

// newStatus describes a node that has only the genesis block. Nodes at any later fork accept its fork ID,
// unless genesis lacks the first fork after that block.
func newStatus(genesis *core.Genesis) eth.StatusPacket {
	block := genesis.ToBlock()
	return eth.StatusPacket{
		NetworkID: genesis.Config.ChainID.Uint64(), Genesis: block.Hash(), LatestBlockHash: block.Hash(),
		ForkID: forkid.NewID(genesis.Config, block, 0, block.Time()),
	}
}

// forkIDError is the failure of a handshake in which the two fork IDs differed.
type forkIDError struct {
	error
	remote forkid.ID
}

func (e forkIDError) Unwrap() error { return e.error }

// performHandshake ends with an empty query, because a node can still refuse the
// connection after its status, and relays to it only from then on.
func (t *transport) performHandshake(key *ecdsa.PrivateKey, versions []uint, status eth.StatusPacket) error {
	err := t.exchangeHello(key, versions)
	if err != nil {
		return err
	}
	remote, err := t.exchangeStatus(status)
	if err != nil {
		return err
	}
	if remote.NetworkID != status.NetworkID || remote.Genesis != status.Genesis {
		return fmt.Errorf("peer has network ID %d and genesis %s, expected %d and %s",
			remote.NetworkID, remote.Genesis, status.NetworkID, status.Genesis)
	}
	err = t.exchangePackets(codeQuery, new(eth.GetPooledTransactionsPacket), codeAnswer, new(answerPacket))
	if err != nil && remote.ForkID != status.ForkID {
		return forkIDError{err, remote.ForkID}
	}
	return err
}

// exchangeStatus writes first, because some clients wait for the status of the dialer.
func (t *transport) exchangeStatus(status eth.StatusPacket) (remote eth.StatusPacket, err error) {
	status.ProtocolVersion = uint32(t.version)
	if t.version > eth68 {
		err = t.exchangePackets(codeStatus, &status, codeStatus, &remote)
		return remote, err
	}
	var remote68 status68Packet
	err = t.exchangePackets(codeStatus, &status68Packet{eth68, status.NetworkID, new(big.Int), status.Genesis, status.Genesis, status.ForkID}, codeStatus, &remote68)
	return eth.StatusPacket{NetworkID: remote68.NetworkID, Genesis: remote68.Genesis, ForkID: remote68.ForkID}, err
}

// exchangeHello sets t.version to the first of versions that the peer offers.
func (t *transport) exchangeHello(key *ecdsa.PrivateKey, versions []uint) error {
	if _, err := t.socket.Handshake(key); err != nil {
		return fmt.Errorf("%w: %s", errKeyExchange, err.Error()) // the status shows the innermost error, which must name no address
	}
	hello := helloPacket{
		Version: baseProtocolVersion, ClientName: "gossipmap",
		PublicKey: crypto.FromECDSAPub(&key.PublicKey)[1:], // without the format byte
	}
	for _, version := range versions {
		hello.Capabilities = append(hello.Capabilities, p2p.Cap{Name: eth.ProtocolName, Version: version})
	}
	var remote helloPacket
	if err := t.exchangePackets(codeHello, &hello, codeHello, &remote); err != nil {
		return err
	}
	index := slices.IndexFunc(hello.Capabilities, func(offered p2p.Cap) bool { return slices.Contains(remote.Capabilities, offered) })
	if index < 0 {
		return fmt.Errorf("peer has capabilities %q, expected one of %q", remote.Capabilities, hello.Capabilities)
	}
	t.version = versions[index]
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

// readPacket skips messages until it can decode response, and keeps the first announcements among them.
func (t *transport) readPacket(responseCode uint64, response any) error {
	for {
		code, payload, err := t.readMessage()
		if err != nil {
			return err
		}
		if code == responseCode {
			return rlp.DecodeBytes(payload, response)
		}
		if code == codeAnnouncement && len(t.earlyArrivals) < arrivalQueueLength {
			t.earlyArrivals = append(t.earlyArrivals, newArrival(code, payload))
		}
	}
}
