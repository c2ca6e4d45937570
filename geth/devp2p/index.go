package devp2p

import (
	"errors"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"gossipmap/geth/chain"
	"gossipmap/gossip"
)

var errMissingParameters = errors.New("the prober has no valid parameters of a sweep")

// roundIndex converts between the messages and the transactions of one round. It is safe for concurrent use.
type roundIndex struct {
	// signer is nil without valid parameters.
	signer *chain.Signer
	// transactions maps a gossip.Message to its *types.Transaction, once that is signed.
	transactions sync.Map
	// getEchoedMessages blocks until the messages whose echoes are reported are signed.
	getEchoedMessages func() map[common.Hash]gossip.Message
}

// newRoundIndex signs echoedMessages in the background.
func newRoundIndex(signer *chain.Signer, echoedMessages []gossip.Message) *roundIndex {
	i := &roundIndex{signer: signer}
	i.getEchoedMessages = sync.OnceValue(func() map[common.Hash]gossip.Message {
		messages := make(map[common.Hash]gossip.Message, len(echoedMessages))
		for _, message := range echoedMessages {
			transaction, err := i.getTransaction(message)
			if err == nil { // a write of message reports the error
				messages[transaction.Hash()] = message
			}
		}
		return messages
	})
	go i.getEchoedMessages()
	return i
}

func (i *roundIndex) getTransaction(message gossip.Message) (*types.Transaction, error) {
	if i.signer == nil {
		return nil, errMissingParameters
	}
	cached, found := i.transactions.Load(message)
	if found {
		return cached.(*types.Transaction), nil
	}
	transaction, err := i.signer.SignMessage(message)
	if err == nil {
		i.transactions.Store(message, transaction)
	}
	return transaction, err
}

func (i *roundIndex) listTransactions(messages []gossip.Message) (transactions []*types.Transaction, err error) {
	transactions = make([]*types.Transaction, len(messages))
	for index, message := range messages {
		transactions[index], err = i.getTransaction(message)
		if err != nil {
			return nil, err
		}
	}
	return transactions, nil
}

// findMessages returns the messages with the given hashes whose echoes are reported.
func (i *roundIndex) findMessages(hashes []common.Hash) (messages []gossip.Message) {
	for _, hash := range hashes {
		message, found := i.getEchoedMessages()[hash]
		if found {
			messages = append(messages, message)
		}
	}
	return messages
}
