package testnet

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/txpool/legacypool"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"
)

// ProduceBlock makes a running node build a block, which all running nodes import. That is the node at
// producerIndex while none is stopped.
func (n *Network) ProduceBlock(ctx context.Context, producerIndex int) error {
	n.chainMutex.Lock()
	defer n.chainMutex.Unlock()
	nodes := n.listRunningNodes()
	return nodes[producerIndex%len(nodes)].ProduceBlock(ctx, nodes...)
}

// RunTraffic produces a block at a random node in every slot, and transfersPerSecond
// transactions of the funded senders, each of which uses one node. It returns when ctx ends.
func (n *Network) RunTraffic(ctx context.Context, senders []*ecdsa.PrivateKey, transfersPerSecond float64, seed uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		random := rand.New(rand.NewPCG(seed, 1))
		return repeatAction(ctx, slotSeconds*time.Second, func() error {
			return n.ProduceBlock(ctx, random.IntN(len(n.members)))
		})
	})
	group.Go(func() error {
		random := rand.New(rand.NewPCG(seed, 2))
		return repeatAction(ctx, time.Duration(float64(time.Second)/transfersPerSecond), func() error {
			index := random.IntN(len(senders))
			err := n.GetNode(index%len(n.members)).Transfer(senders[index], crypto.PubkeyToAddress(senders[0].PublicKey), 1)
			// The pool can give the nonce of the previous transfer again, or be full.
			isExpected := slices.ContainsFunc([]error{txpool.ErrAlreadyKnown, txpool.ErrUnderpriced, legacypool.ErrTxPoolOverflow}, func(target error) bool { return errors.Is(err, target) })
			if err != nil && !isExpected {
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
		if waitFor(ctx, time.Until(dueAt)) != nil {
			return nil
		}
		if err := action(); err != nil {
			return err
		}
	}
}
