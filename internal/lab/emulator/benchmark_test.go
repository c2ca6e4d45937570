package emulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/protocol"
)

// BenchmarkBatch stages six layers on every peer, releases them and checks them,
// with one connection for each peer. It reports the cost of the host processes.
func BenchmarkBatch(b *testing.B) {
	for _, size := range []struct{ peerCount, hostCount int }{{2000, 2}, {2000, 100}, {15000, 4}} {
		b.Run(fmt.Sprintf("peers=%d,hosts=%d", size.peerCount, size.hostCount), func(b *testing.B) {
			config := scenario.NewDefault()
			config.Network.Links, config.Network.Peers = config.Network.Links*size.peerCount/config.Network.Peers, size.peerCount
			l, _ := startProcessLab(b, newLocalConfig(config, size.hostCount))
			clients := l.connectAll("p0")
			before := l.getReport()
			for channel := 1; b.Loop(); channel++ {
				runBatch(b, clients, newMessages(channel, 0, 7))
			}
			after := l.getReport()
			require.Zero(b, after.Network.FloodDrops)
			var cpuSeconds, memoryBytes float64
			for index, host := range after.Hosts {
				cpuSeconds += host.CPUSeconds - before.Hosts[index].CPUSeconds
				memoryBytes += float64(host.PeakMemoryBytes)
			}
			b.ReportMetric(cpuSeconds*1000/float64(b.N), "host-cpu-ms/op")
			b.ReportMetric(float64(after.Network.FrameCount-before.Network.FrameCount)/float64(b.N), "frames/op")
			b.ReportMetric(memoryBytes/(1<<20), "host-MiB")
			b.ReportMetric(after.Network.LinkLagP50Ms, "link-lag-p50-ms")
			b.ReportMetric(after.Network.EchoLagP50Ms, "echo-lag-p50-ms")
			b.ReportMetric(after.Network.LagP99Ms, "lag-p99-ms")
		})
	}
}

func runBatch(b *testing.B, clients []*client, batch []gossip.Message) {
	b.Helper()
	const originSpacing = 100
	exchangeRequests(b, clients, 1, protocol.Request{Messages: batch[1:], Query: batch[1:]})
	exchangeRequests(b, clients, originSpacing, protocol.Request{Messages: batch[:1]})
	for index, c := range clients {
		if index%originSpacing != 0 || len(c.echoes) > 0 { // an origin echoes only if a neighbor was faster
			receiveValue(b, c.echoes)
		}
	}
	time.Sleep(gossip.FloodWindow + 100*time.Millisecond)
	exchangeRequests(b, clients, 1, protocol.Request{Query: batch})
}

func exchangeRequests(b *testing.B, clients []*client, spacing int, request protocol.Request) {
	b.Helper()
	for index := 0; index < len(clients); index += spacing {
		require.NoError(b, clients[index].Send(request))
	}
	for index := 0; index < len(clients); index += spacing {
		require.NotContains(b, receiveValue(b, clients[index].answers), false)
	}
}
