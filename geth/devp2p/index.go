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
const indexRetention = 2 * time.Minute

// versionIndex converts between the versions and transactions of one sweep. It is safe for concurrent use.
type versionIndex struct {
	signer *chain.Signer
	mutex  sync.Mutex
	// batches is in order of creation. It is replaced, never modified.
	batches []*batchIndex
	// fullPools has the address of each node that is left out of the sweep for errPoolFull.
	fullPools sync.Map
	// nodeIDs maps the ID of each directory entry to the enode.ID that first answered for it.
	nodeIDs sync.Map
}

// batchIndex holds the transactions of one batch.
type batchIndex struct {
	createdAt    time.Time
	transactions map[gossip.Message]func() (*types.Transaction, error)
	// getVersions blocks until all transactions are signed.
	getVersions func() map[common.Hash]gossip.Message
}

// addBatch signs versions in the background.
func (i *versionIndex) addBatch(versions []gossip.Message) error {
	batch := &batchIndex{createdAt: time.Now(), transactions: map[gossip.Message]func() (*types.Transaction, error){}}
	for _, version := range versions {
		if _, err := i.signer.FindAccount(version); err != nil {
			return err
		}
		batch.transactions[version] = sync.OnceValues(func() (*types.Transaction, error) { return i.signer.SignMessage(version) })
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
		if transaction, err := getTransaction(); err == nil { // Send reports the error
			versions[transaction.Hash()] = version
		}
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
			return getTransaction()
		}
	}
	return i.signer.SignMessage(version)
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
// added after the time since, and far versions of any age. It searches the newest batch
// last, because that one can block.
func (i *versionIndex) findVersions(hashes []common.Hash, since time.Time) []gossip.Message {
	var versions []gossip.Message
	batches := i.listBatches()
	for _, hash := range hashes {
		for _, batch := range batches {
			if version, found := batch.getVersions()[hash]; found && (!batch.createdAt.Before(since) || chain.IsFar(version)) {
				versions = append(versions, version)
				break
			}
		}
	}
	return versions
}
