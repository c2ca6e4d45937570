package devp2p

import (
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"gossipmap/geth/chain"
	"gossipmap/gossip"
)

// indexRetention exceeds the time from the staging of a batch to its check.
const indexRetention = 2 * gossip.ChannelExpiry

// versionIndex converts between versions and transactions. It is safe for concurrent use.
type versionIndex struct {
	chain *chain.Chain
	mutex sync.Mutex
	// batches is in order of creation. It is replaced, never modified.
	batches []*batchIndex
}

// batchIndex holds the transactions of one batch.
type batchIndex struct {
	createdAt    time.Time
	transactions map[gossip.Message]func() *types.Transaction
	// getVersions blocks until all transactions are signed.
	getVersions func() map[common.Hash]gossip.Message
}

// addBatch signs versions, which are on channel, in the background.
func (i *versionIndex) addBatch(channel uint64, versions []gossip.Message) error {
	account, err := i.chain.GetAccount(channel)
	if err != nil {
		return err
	}
	batch := &batchIndex{createdAt: time.Now(), transactions: map[gossip.Message]func() *types.Transaction{}}
	for _, version := range versions {
		batch.transactions[version] = sync.OnceValue(func() *types.Transaction { return account.SignMessage(version) })
	}
	batch.getVersions = sync.OnceValue(batch.hashVersions)
	go batch.getVersions()

	i.mutex.Lock()
	defer i.mutex.Unlock()
	isExpired := func(b *batchIndex) bool { return time.Since(b.createdAt) > indexRetention }
	i.batches = append(slices.DeleteFunc(slices.Clone(i.batches), isExpired), batch)
	return nil
}

func (b *batchIndex) hashVersions() map[common.Hash]gossip.Message {
	versions := make(map[common.Hash]gossip.Message, len(b.transactions))
	for version, getTransaction := range b.transactions {
		versions[getTransaction().Hash()] = version
	}
	return versions
}

func (i *versionIndex) listBatches() []*batchIndex {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.batches
}

// getTransaction signs version unless a batch contains it.
func (i *versionIndex) getTransaction(version gossip.Message) (*types.Transaction, error) {
	for _, batch := range slices.Backward(i.listBatches()) {
		if getTransaction, found := batch.transactions[version]; found {
			return getTransaction(), nil
		}
	}
	account, err := i.chain.GetAccount(version.Channel)
	if err != nil {
		return nil, err
	}
	return account.SignMessage(version), nil
}

func (i *versionIndex) listTransactions(versions []gossip.Message) (transactions []*types.Transaction, err error) {
	transactions = make([]*types.Transaction, len(versions))
	for index, version := range versions {
		if transactions[index], err = i.getTransaction(version); err != nil {
			return nil, err
		}
	}
	return transactions, nil
}

// findVersions returns the versions with the given hashes in the batches that were
// added after the time since. It searches the newest batch last, because that one
// can block.
func (i *versionIndex) findVersions(hashes []common.Hash, since time.Time) []gossip.Message {
	var versions []gossip.Message
	batches := i.listBatches()
	for _, hash := range hashes {
		for _, batch := range batches {
			if batch.createdAt.Before(since) {
				continue
			}
			if version, found := batch.getVersions()[hash]; found {
				versions = append(versions, version)
				break
			}
		}
	}
	return versions
}
