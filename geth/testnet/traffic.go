package testnet

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"
)

const transfersPerSecond = 10

// ProduceBlock makes the node at producerIndex build a block, which all nodes import.
func (n *Network) ProduceBlock(ctx context.Context, producerIndex int) error {
	n.blockMutex.Lock()
	defer n.blockMutex.Unlock()
	return n.nodes[producerIndex].ProduceBlock(ctx, n.nodes...)
}

// RunTraffic produces a block at a random node in every slot, and transfersPerSecond
// transactions of the funded senders, each of which uses one node. It returns when ctx ends.
func (n *Network) RunTraffic(ctx context.Context, senders []*ecdsa.PrivateKey, seed uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		random := rand.New(rand.NewPCG(seed, 1))
		return repeatAction(ctx, slotSeconds*time.Second, func() error {
			return n.ProduceBlock(ctx, random.IntN(len(n.nodes)))
		})
	})
	group.Go(func() error {
		random := rand.New(rand.NewPCG(seed, 2))
		return repeatAction(ctx, time.Second/transfersPerSecond, func() error {
			index := random.IntN(len(senders))
			err := n.nodes[index%len(n.nodes)].Transfer(senders[index], crypto.PubkeyToAddress(senders[0].PublicKey), 1)
			if err != nil && !errors.Is(err, txpool.ErrAlreadyKnown) { // the pool gave the nonce of the previous transfer again
				return fmt.Errorf("transfer of sender %d: %w", index, err)
			}
			return nil
		})
	})
	return group.Wait()
}

// repeatAction catches up after a delay, so that load does not lower the rate.
func repeatAction(ctx context.Context, interval time.Duration, action func() error) error {
	for dueAt := time.Now().Add(interval); ; dueAt = dueAt.Add(interval) {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Until(dueAt)):
		}
		if err := action(); err != nil {
			return err
		}
	}
}
