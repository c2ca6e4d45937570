package api_test

import (
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/internal/evidence/evidencetest"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/security"
	"gossipmap/internal/serve/api"
	"gossipmap/internal/serve/api/apitest"
	"gossipmap/internal/serve/export"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica"
	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

// runWithEmptyCaches calls run with a client of a new handler on node.
func runWithEmptyCaches(b *testing.B, node *replica.Node, run func(*client.Client)) {
	b.Helper()
	server := httptest.NewServer(api.NewHandler(api.Config{Archive: archive.New(node), Node: node}))
	defer server.Close()
	c, err := client.New(client.Config{URLs: []string{server.URL}})
	require.NoError(b, err)
	run(c)
}

func BenchmarkFullSize(b *testing.B) {
	cluster := apitest.StartCluster(b, nil)
	content := snapshottest.NewRandom(snapshottest.FullPeerCount, snapshottest.FullLinkCount, 1)
	cluster.Publish(&evidencetest.Sweep{Record: measurement.Sweep{Outcome: measurement.OutcomeRunning}, Snapshot: content})
	node := cluster.Members[0].GetNode()
	for _, format := range []export.Format{export.FormatJSON, export.FormatCSV, export.FormatGraphML, export.FormatParquet} {
		b.Run("uncached-"+string(format), func(b *testing.B) {
			for b.Loop() {
				runWithEmptyCaches(b, node, func(c *client.Client) {
					require.NoError(b, c.DownloadExport(b.Context(), client.Latest, export.Options{Format: format}, io.Discard))
				})
			}
		})
	}
	b.Run("peer", func(b *testing.B) {
		runWithEmptyCaches(b, node, func(c *client.Client) { measurePeerQueries(b, c, client.Latest, content.Peers) })
	})
}

// BenchmarkLivePeerQuery queries the latest snapshot of a running cluster, with one
// result for each address in GOSSIPMAP_API. GOSSIPMAP_CREDENTIALS is optional.
func BenchmarkLivePeerQuery(b *testing.B) {
	addresses := os.Getenv("GOSSIPMAP_API")
	if addresses == "" {
		b.Skip("set GOSSIPMAP_API to the API addresses of a cluster that has a snapshot")
	}
	credentials, err := security.LoadClient(os.Getenv("GOSSIPMAP_CREDENTIALS"))
	require.NoError(b, err)
	for address := range strings.SplitSeq(addresses, ",") {
		b.Run(address, func(b *testing.B) {
			c, err := client.New(client.Config{URLs: []string{address}, TLS: credentials.TLS, Token: credentials.Token})
			require.NoError(b, err)
			defer c.Close()
			document, err := c.DownloadSnapshot(b.Context(), client.Latest)
			require.NoError(b, err)
			content, err := snapshot.Decode(document)
			require.NoError(b, err)
			for name, number := range map[string]uint64{"latest": client.Latest, "numbered": content.Number} {
				b.Run(name, func(b *testing.B) { measurePeerQueries(b, c, number, content.Peers) })
			}
		})
	}
}

// measurePeerQueries reports latency percentiles after one query that fills the cache.
func measurePeerQueries(b *testing.B, c *client.Client, number uint64, peers []snapshot.Peer) {
	b.Helper()
	timeQuery := func(index int) time.Duration {
		start := time.Now()
		_, err := c.GetNeighborhood(b.Context(), number, peers[index%len(peers)].ID)
		require.NoError(b, err)
		return time.Since(start)
	}
	timeQuery(0)
	var latencies []time.Duration
	for b.Loop() {
		latencies = append(latencies, timeQuery(len(latencies)))
	}
	slices.Sort(latencies)
	for _, percent := range []int{50, 99, 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percent/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percent))
	}
}
