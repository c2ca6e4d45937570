package devp2p

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/protocols/eth"
	"github.com/ethereum/go-ethereum/rlp"
)

// transactionHash decodes a transaction of any type as its hash. That of a blob transaction is wrong,
// because it covers the sidecar, but no version is one.
type transactionHash common.Hash

// DecodeRLP implements rlp.Decoder.
func (h *transactionHash) DecodeRLP(stream *rlp.Stream) error {
	kind, _, err := stream.Kind()
	if err != nil {
		return err
	}
	readEncoding := stream.Bytes
	if kind == rlp.List { // a legacy transaction
		readEncoding = stream.Raw
	}
	encoding, err := readEncoding()
	*h = transactionHash(crypto.Keccak256Hash(encoding))
	return err
}

// receivedTransactions is a list of transactions from a peer.
type receivedTransactions []transactionHash

func (r receivedTransactions) listHashes() []common.Hash {
	hashes := make([]common.Hash, len(r))
	for index, hash := range r {
		hashes[index] = common.Hash(hash)
	}
	return hashes
}

// answerPacket is eth.PooledTransactionsPacket. A prober sends it only without transactions.
type answerPacket struct {
	RequestID    uint64
	Transactions receivedTransactions
}

// announcementPacket is the NewPooledTransactionHashes message of all versions.
type announcementPacket struct {
	Types  []byte
	Sizes  []uint32
	Hashes []common.Hash
	// CellMask has one element from eth/72 on, and none before.
	CellMask []types.CustodyBitmap `rlp:"tail"`
}

func (t *transport) newAnnouncement(transactions []*types.Transaction) *announcementPacket {
	announcement := &announcementPacket{Hashes: listHashes(transactions)}
	for _, transaction := range transactions {
		announcement.Types, announcement.Sizes = append(announcement.Types, transaction.Type()), append(announcement.Sizes, uint32(transaction.Size()))
	}
	if t.version >= eth.ETH72 {
		announcement.CellMask = make([]types.CustodyBitmap, 1)
	}
	return announcement
}

// answerBlockRequest sends an empty list, because a node drops a peer that leaves a request unanswered.
func (t *transport) answerBlockRequest(code uint64, payload []byte) error {
	var request struct {
		RequestID uint64
		Arguments []rlp.RawValue `rlp:"tail"`
	}
	err := rlp.DecodeBytes(payload, &request)
	if err != nil {
		return err
	}
	response := []any{request.RequestID, []any{}}
	if code == codeBlockReceiptRequest && t.version >= eth.ETH70 {
		response = slices.Insert(response, 1, any(false)) // the last block is not incomplete
	}
	return t.writePacket(code+1, response)
}

func listHashes(transactions []*types.Transaction) []common.Hash {
	hashes := make([]common.Hash, len(transactions))
	for index, transaction := range transactions {
		hashes[index] = transaction.Hash()
	}
	return hashes
}
