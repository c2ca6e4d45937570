package hiddentest

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/sweep/hidden"
	"gossipmap/scenarios"
)

var (
	seed       = flag.Uint64("seed", 1, "seed of BenchmarkScenarios")
	batchCount = flag.Int("batches", discoveryBatchCount, "most batches of discovery in BenchmarkScenarios")
)

// BenchmarkScenarios maps full-size networks, which takes minutes for each. The lag is that of living on real processes with 12 cores.
func BenchmarkScenarios(b *testing.B) {
	lags := []lagModel{{}, {virtual.Machines{Count: 24, PacketRate: 14_000}, 3 * time.Millisecond}}
	for _, name := range []string{"living", "nat-majority", "hidden-majority", "mainnet", "rotating", "mixed-clients"} {
		for _, lag := range lags {
			b.Run(fmt.Sprintf("%s/lag=%t", name, lag != lagModel{}), func(b *testing.B) {
				config, err := scenarios.Load(name, fmt.Sprint("seed=", *seed))
				require.NoError(b, err)
				for b.Loop() {
					reportMap(b, startSweep(b, config, lag))
				}
			})
		}
	}
}

func reportMap(b *testing.B, s *sweep) {
	b.ReportMetric(float64(s.runBatches(*batchCount)), "discovery-batches")
	s.commitInstant()
	b.ReportMetric(float64(s.runBatches(hidden.MaxBatchCount)), "confirmation-batches")
	built, accuracy := s.scoreMap(s.network.BuildTruth())
	b.ReportMetric(100*getShare(accuracy.Recall), "recall-%")
	b.ReportMetric(100*getShare(accuracy.Precision), "precision-%")
	b.ReportMetric(100*built.Precision, "estimated-precision-%")
	b.ReportMetric(float64(built.WithheldLinkCount), "withheld-links")
	b.ReportMetric(100*getShare(accuracy.Delay.Coverage), "coverage-%")
	b.ReportMetric(accuracy.Delay.MedianErrorMs, "error-ms")
	b.ReportMetric(accuracy.Delay.MedianHalfWidthMs, "half-width-ms")
	b.ReportMetric(s.mapperTime.Seconds()*1000/float64(s.batchCount), "mapper-ms/batch")
	b.ReportMetric(s.longestCall.Seconds(), "longest-call-s")
}
