package devp2p

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/big"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/protocols/eth"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gossipmap/geth/chain"
	"gossipmap/geth/testnet"
	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
)

// This experiment measures the round trip of every link in one layer. journal/go-ethereum-cut-layers.md has its results.

var (
	fallbackNodeCount = flag.Int("fallback-nodes", 0, "listed nodes of TestFetchFallbackMeasuresDelays, which adds a tenth as many hidden ones; 0 skips the test")
	fallbackSeed      = flag.Uint64("fallback-seed", 1, "seed of that network")
	fallbackTraffic   = flag.Float64("fallback-transfers-per-second", 2, "transactions of its users")
)

// The times of a layer, from the prober's first announcement. A node requests that after 0.5 s, and waits 5 s for the answer.
const (
	versionOffset     = 800 * time.Millisecond
	replacementOffset = 1600 * time.Millisecond
	// The answers of all nodes are spread over answerSpread.
	answerOffset, answerSpread = 3 * time.Second, 2 * time.Second
	layerDuration              = 12 * time.Second
)

// fetchProbe is a prober connection that times the node's requests.
type fetchProbe struct {
	*transport
	roundTrip time.Duration
	requests  chan timedRequest
}

type timedRequest struct {
	eth.GetPooledTransactionsPacket
	receivedAt time.Time
}

// delayRange bounds a one-way delay.
type delayRange struct{ lower, upper time.Duration }

func openFetchProbe(ctx context.Context, privateChain *chain.Chain, address string) (*fetchProbe, error) {
	stream, err := openTransport(ctx, address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	err = stream.performHandshake(privateChain.Keyring.GetNodeKey("prober"), listEthVersions(), newStatus(privateChain.Genesis))
	p := &fetchProbe{transport: stream, roundTrip: time.Hour, requests: make(chan timedRequest, 256)}
	for index := 0; index < 3 && err == nil; index++ {
		sentAt := time.Now()
		err = stream.exchangePackets(codeQuery, new(eth.GetPooledTransactionsPacket), codeAnswer, new(answerPacket))
		p.roundTrip = min(p.roundTrip, time.Since(sentAt))
	}
	go func() {
		for code, payload, err := stream.readMessage(); err == nil; code, payload, err = stream.readMessage() {
			request := timedRequest{receivedAt: time.Now()}
			if code == codeQuery && rlp.DecodeBytes(payload, &request.GetPooledTransactionsPacket) == nil {
				p.requests <- request
			}
		}
	}()
	return p, err
}

// runLayer makes the node fetch each neighbor's version from that neighbor, which has replaced it by then. The
// node's next request for it, to the prober, follows the neighbor's empty answer at once.
func (p *fetchProbe) runLayer(startAt time.Time, answerDelay time.Duration, own, replacement *types.Transaction, others types.Transactions) (map[common.Hash]delayRange, error) {
	announcement := p.newAnnouncement(others)
	for index := range announcement.Sizes {
		announcement.Sizes[index] = 100 // one request must name all of them
	}
	var held timedRequest
	for _, step := range []struct {
		offset time.Duration
		code   uint64
		packet any
	}{{0, codeAnnouncement, announcement}, {versionOffset, codeTransactions, types.Transactions{own}}, {replacementOffset, codeTransactions, types.Transactions{replacement}}} {
		time.Sleep(time.Until(startAt.Add(step.offset)))
		if err := p.writePacket(step.code, step.packet); err != nil {
			return nil, err
		}
	}
	select {
	case held = <-p.requests:
	case <-time.After(time.Until(startAt.Add(answerOffset))):
		return nil, fmt.Errorf("no request within %s", answerOffset)
	}
	time.Sleep(time.Until(startAt.Add(answerOffset + answerDelay)))
	ranges, answeredAt := map[common.Hash]delayRange{}, time.Now()
	err := p.writePacket(codeAnswer, &answerPacket{RequestID: held.RequestId})
	if err == nil {
		err = p.writePacket(codeAnnouncement, announcement)
	}
	for previousAt := answeredAt; err == nil; {
		select {
		case request := <-p.requests:
			err = p.writePacket(codeAnswer, &answerPacket{RequestID: request.RequestId})
			bounds := delayRange{upper: (request.receivedAt.Sub(answeredAt) - p.roundTrip) / 2}
			if bounds.lower = bounds.upper; request.receivedAt.Sub(previousAt) < p.roundTrip+5*time.Millisecond { // the request waited for the previous answer
				bounds.lower = max(0, previousAt.Sub(answeredAt)-p.roundTrip) / 2
			}
			for _, hash := range request.GetPooledTransactionsRequest {
				ranges[hash] = bounds
			}
			previousAt = request.receivedAt
		case <-time.After(time.Until(startAt.Add(layerDuration))):
			return ranges, nil
		}
	}
	return nil, err
}

func TestFetchFallbackMeasuresDelays(t *testing.T) {
	if *fallbackNodeCount == 0 {
		t.Skip("measures times; needs -fallback-nodes")
	}
	const layerCount, meanDegree = 4, 30
	nodeCount, privateChain := *fallbackNodeCount*11/10, generateChain(t, "a")
	config, err := scenario.Load("../cmd/gossipmap-geth/testdata/full.yaml", fmt.Sprint("seed=", *fallbackSeed), fmt.Sprint("network.peers=", nodeCount),
		fmt.Sprint("network.links=", nodeCount*meanDegree/2), fmt.Sprint("network.unreachable_fraction=", 1.0/11), "network.topology.max_degree=100")
	require.NoError(t, err)
	network, err := testnet.Start(testnet.Config{Scenario: config, Genesis: privateChain.Genesis})
	require.NoError(t, err)
	defer network.Close()
	require.NoError(t, network.OpenLinks(t.Context()))
	var directory gossip.Directory
	recorder := httptest.NewRecorder()
	network.ServeHTTP(recorder, nil)
	require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &directory))

	probes, indexes := make([]*fetchProbe, len(directory.Peers)), map[string]int{}
	var group errgroup.Group
	group.SetLimit(32)
	for index, entry := range directory.Peers {
		indexes[entry.ID] = index
		group.Go(func() (err error) {
			probes[index], err = openFetchProbe(t.Context(), privateChain, entry.Address)
			return err
		})
	}
	require.NoError(t, group.Wait())
	delays, neighbors := map[[2]int]float64{}, make([][]int, len(probes))
	for _, link := range network.BuildTruth().Links {
		a, isListedA := indexes[link.A]
		if b, isListedB := indexes[link.B]; isListedA && isListedB {
			delays[[2]int{min(a, b), max(a, b)}], neighbors[a], neighbors[b] = link.DelayMs, append(neighbors[a], b), append(neighbors[b], a)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	var traffic errgroup.Group
	traffic.Go(func() error {
		return network.RunTraffic(ctx, []*ecdsa.PrivateKey{privateChain.Keyring.GetKey(accountCount)}, *fallbackTraffic, *fallbackSeed)
	})
	defer func() { cancel(); require.NoError(t, traffic.Wait()) }()

	samples, medianError := map[[2]int][]delayRange{}, 0.0
	for layer := range uint32(layerCount) {
		runFallbackLayer(t, privateChain, 1+layer, probes, neighbors, samples)
		medianError = logFallbackErrors(t, delays, samples)
	}
	require.LessOrEqual(t, medianError, 25.0, "median error in ms")
	require.LessOrEqual(t, network.GetPeakMarkedCount(), 2, "marked transactions in one second")
}

// runFallbackLayer adds the result of each direction of a link to samples.
func runFallbackLayer(t *testing.T, privateChain *chain.Chain, account uint32, probes []*fetchProbe, neighbors [][]int, samples map[[2]int][]delayRange) {
	t.Helper()
	versions := make(types.Transactions, len(probes))
	for index := range versions { // nodes only announce a transaction of this size
		versions[index] = signTransaction(privateChain, account, types.DynamicFeeTx{
			To: new(common.BigToAddress(big.NewInt(int64(index)))), Gas: 300_000, Data: make([]byte, chain.DelayableDataSize),
		})
	}
	replacement := signTransaction(privateChain, account, types.DynamicFeeTx{GasTipCap: common.Big2, GasFeeCap: common.Big2})
	var group errgroup.Group
	var mutex sync.Mutex
	startAt := time.Now()
	for index, probe := range probes {
		var others types.Transactions
		for _, neighbor := range neighbors[index] {
			others = append(others, versions[neighbor])
		}
		group.Go(func() error {
			ranges, err := probe.runLayer(startAt, answerSpread*time.Duration(index)/time.Duration(len(probes)), versions[index], replacement, others)
			mutex.Lock()
			defer mutex.Unlock()
			for _, neighbor := range neighbors[index] {
				// A lower bound of 0 is also that of a node that was busy with the neighbor, and so asked the prober first.
				if bounds, found := ranges[versions[neighbor].Hash()]; found && bounds.upper > time.Millisecond {
					pair := [2]int{min(index, neighbor), max(index, neighbor)}
					samples[pair] = append(samples[pair], bounds)
				}
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

// logFallbackErrors estimates each delay as the lower median of its samples' midpoints, and returns the median error in ms.
// The bounds are the hull of that sample and its two neighbors, with a margin.
func logFallbackErrors(t *testing.T, delays map[[2]int]float64, samples map[[2]int][]delayRange) float64 {
	t.Helper()
	const marginMs = 5
	var absoluteErrors, halfWidths []float64
	coveredCount := 0
	for pair, ranges := range samples {
		slices.SortFunc(ranges, func(a, b delayRange) int { return int(a.lower + a.upper - b.lower - b.upper) })
		middle, lowerMs, upperMs := (len(ranges)-1)/2, math.Inf(1), 0.0
		for _, bounds := range ranges[max(0, middle-1):min(len(ranges), middle+2)] {
			lowerMs, upperMs = min(lowerMs, bounds.lower.Seconds()*1000-marginMs), max(upperMs, bounds.upper.Seconds()*1000+marginMs)
		}
		absoluteErrors = append(absoluteErrors, math.Abs((ranges[middle].lower+ranges[middle].upper).Seconds()*500-delays[pair]))
		if halfWidths = append(halfWidths, (upperMs-lowerMs)/2); lowerMs <= delays[pair] && delays[pair] <= upperMs {
			coveredCount++
		}
	}
	require.NotEmpty(t, absoluteErrors)
	slices.Sort(absoluteErrors)
	slices.Sort(halfWidths)
	count := len(absoluteErrors)
	t.Logf("%d of %d links: median error %.1f ms, 95th percentile %.1f ms, coverage %.1f%%, median half-width %.1f ms",
		count, len(delays), absoluteErrors[count/2], absoluteErrors[count*95/100], 100*float64(coveredCount)/float64(count), halfWidths[count/2])
	return absoluteErrors[count/2]
}
