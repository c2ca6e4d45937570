package cli

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/evidence/evidencetest"
	"gossipmap/internal/serve/api/apitest"
	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

// publishMonth publishes 120 random maps of the full size, with 1,000 providers. Each replaces about a quarter of the links.
func publishMonth(cluster *apitest.Cluster) {
	const linkCount, period = snapshottest.FullLinkCount, snapshot.Time(6 * time.Hour / time.Microsecond)
	source, random := snapshottest.NewRandom(snapshottest.FullPeerCount, 3*linkCount, 1), rand.New(rand.NewPCG(1, 0))
	for index := range source.Peers {
		source.Peers[index].Attributes = map[string]string{"provider": fmt.Sprint(random.IntN(1000))}
	}
	unused := slices.Clone(source.Links[linkCount:])
	source.Links = source.Links[:linkCount]
	for range 120 {
		for range linkCount / 3 {
			closed, opened := &source.Links[random.IntN(linkCount)], &unused[random.IntN(len(unused))]
			*closed, *opened = *opened, *closed
		}
		source.Window.Instant += period
		source.Window.End += period
		cluster.Publish(&evidencetest.Sweep{Snapshot: source})
	}
}

// BenchmarkFindings includes each command's download. Each request has a new query, which no cache holds.
func BenchmarkFindings(b *testing.B) {
	cluster, requestCount := apitest.StartCluster(b, nil), 0
	publishMonth(cluster)
	requireSuccess(b, http.MethodPost, cluster.GetFollowerURL()+"/v1/sweeps")
	for _, finding := range []struct{ commandLine, path string }{
		{"analyze", "analysis?"},
		{"what-if --attribute region=asia", "what-if?attribute=region=asia"},
		{"rank --by provider", "ranking?by=provider"},
		{"cut --from-attribute region=asia --to-attribute region=europe", "cut?from_attribute=region=asia&to_attribute=region=europe"},
		{"trend 1 latest", "trend/latest?"},
	} {
		name := strings.Fields(finding.commandLine)[0]
		b.Run(name+"/command", func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, executeCommand(b, finding.commandLine+" --api "+cluster.GetFollowerURL(), io.Discard, io.Discard))
			}
		})
		for index, role := range []string{"sweeping-leader", "follower"} {
			b.Run(name+"/"+role, func(b *testing.B) {
				for b.Loop() {
					requestCount++
					requireSuccess(b, http.MethodGet, cluster.Servers[index].URL+"/v1/snapshots/1/"+finding.path+strings.Repeat("&", requestCount))
				}
			})
		}
	}
}

func requireSuccess(b *testing.B, method, url string) {
	request, err := http.NewRequestWithContext(b.Context(), method, url, http.NoBody)
	require.NoError(b, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(b, err)
	require.NoError(b, response.Body.Close())
	require.Equal(b, http.StatusOK, response.StatusCode)
}
