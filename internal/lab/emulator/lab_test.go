package emulator

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
	"gossipmap/protocol"
	"gossipmap/protocol/native"
)

const testTimeout = time.Minute

// newScenario returns a scenario in one region and without churn.
func newScenario(t testing.TB, peerCount, linkCount int, overrides ...string) *scenario.Scenario {
	t.Helper()
	document := fmt.Sprintf("network: {peers: %d, links: %d, regions: {europe: 1}, churn: {links_per_hour: 0}}", peerCount, linkCount)
	config, err := scenario.Parse([]byte(document), "", overrides...)
	require.NoError(t, err)
	return config
}

// newPathScenario returns a scenario whose peers form a path, so every link is a bridge.
func newPathScenario(t *testing.T, peerCount int) *scenario.Scenario {
	t.Helper()
	var edges bytes.Buffer
	for index := 1; index < peerCount; index++ {
		fmt.Fprintln(&edges, index-1, index)
	}
	path := filepath.Join(t.TempDir(), "path.txt")
	require.NoError(t, os.WriteFile(path, edges.Bytes(), 0o600))
	return newScenario(t, peerCount, peerCount-1, "network.topology.model=file", "network.topology.path="+path)
}

// lab is a running network with assertions.
type lab struct {
	*Local
	t testing.TB
}

func startLab(t testing.TB, config *scenario.Scenario, hostCount int) *lab {
	t.Helper()
	local, err := StartLocal(t.Context(), config, hostCount)
	require.NoError(t, err)
	t.Cleanup(local.Close)
	return &lab{local, t}
}

func (l *lab) sendGet(url, entityTag string) (status int, newEntityTag string, body []byte) {
	request, err := http.NewRequestWithContext(l.t.Context(), http.MethodGet, url, nil)
	require.NoError(l.t, err)
	request.Header.Set("If-None-Match", entityTag)
	response, err := http.DefaultClient.Do(request)
	require.NoError(l.t, err)
	defer response.Body.Close()
	var buffer bytes.Buffer
	_, err = buffer.ReadFrom(response.Body)
	require.NoError(l.t, err)
	return response.StatusCode, response.Header.Get("ETag"), buffer.Bytes()
}

func (l *lab) listPeers() []gossip.DirectoryEntry {
	_, _, body := l.sendGet(l.DirectoryURL, "")
	var directory gossip.Directory
	require.NoError(l.t, json.Unmarshal(body, &directory))
	return directory.Peers
}

func (l *lab) getTruth() *truth.Truth {
	var document bytes.Buffer
	require.NoError(l.t, l.Admin.WriteTruth(l.t.Context(), &document))
	history, err := truth.Read(&document)
	require.NoError(l.t, err)
	return history
}

func (l *lab) getReport() Report {
	report, err := l.Admin.GetReport(l.t.Context())
	require.NoError(l.t, err)
	return report
}

func (l *lab) waitUntil(condition func() bool) {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), testTimeout)
	defer cancel()
	require.NoError(l.t, waitUntil(ctx, condition))
}

type echo struct {
	messages   []gossip.Message
	receivedAt time.Time
}

// client is a prober connection that queues what it receives.
type client struct {
	protocol.Connection
	t       testing.TB
	peer    gossip.DirectoryEntry
	echoes  chan echo
	answers chan []bool
	closed  chan error
}

func (c *client) HandleEcho(messages []gossip.Message, receivedAt protocol.Timestamp) {
	c.echoes <- echo{slices.Clone(messages), receivedAt.At}
}
func (c *client) HandleAnswer(_ uint32, held []bool, _ protocol.Timestamp) {
	c.answers <- slices.Clone(held)
}
func (c *client) HandleClose(err error) { c.closed <- err }

func (l *lab) dialPeer(proberName string, peer gossip.DirectoryEntry) (*client, error) {
	c := &client{t: l.t, peer: peer, echoes: make(chan echo, 32), answers: make(chan []bool, 32), closed: make(chan error, 1)}
	var err error
	if c.Connection, err = native.NewDialer(proberName, peer.Region).Dial(l.t.Context(), peer, c); err != nil {
		return nil, err
	}
	context.AfterFunc(l.t.Context(), func() { _ = c.Close() })
	return c, nil
}

func (l *lab) connectPeer(proberName string, peer gossip.DirectoryEntry) *client {
	c, err := l.dialPeer(proberName, peer)
	require.NoError(l.t, err)
	return c
}

func (l *lab) connectAll(proberName string) []*client {
	peers := l.listPeers()
	clients := make([]*client, len(peers))
	var group errgroup.Group
	group.SetLimit(1000) // a dial needs two descriptors
	for index, peer := range peers {
		group.Go(func() (err error) {
			clients[index], err = l.dialPeer(proberName, peer)
			return err
		})
	}
	require.NoError(l.t, group.Wait())
	return clients
}

func receiveValue[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("received no %T within %v", value, testTimeout)
	}
	return value
}

// sendRequest sends messages and returns the answer to query.
func (c *client) sendRequest(messages []gossip.Message, query ...gossip.Message) []bool {
	c.t.Helper()
	require.NoError(c.t, c.Send(protocol.Request{Messages: messages, Query: query}))
	return receiveValue(c.t, c.answers)
}

// newMessages returns count consecutive sequences of a channel.
func newMessages(channel, firstSequence, count int) []gossip.Message {
	messages := make([]gossip.Message, count)
	for index := range messages {
		messages[index] = gossip.Message{Channel: uint64(channel), Sequence: uint32(firstSequence + index), Rank: 100}
	}
	return messages
}
