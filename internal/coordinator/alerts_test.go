package coordinator

import (
	"context"
	"crypto/tls"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/security"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/internal/sweep/calibrate"
)

func gatherGauges(t *testing.T, c *Coordinator) map[string]float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(&gaugeCollector{coordinator: c})
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		values[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
	}
	return values
}

func TestLeaderWithHungDiskExportsNoLeadership(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewCluster(t, 1)
	var isHung atomic.Bool
	cluster.Members[0].WrapDisk = func(disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if isHung.Load() {
				<-t.Context().Done()
			}
			return nil
		}))
	}
	member, term := cluster.Start().AwaitLeader()
	c := startCoordinator(t, newConfig(t), member)
	c.awaitWorkingProbers(t, 0)
	healthy := gatherGauges(t, c.Coordinator)
	isHung.Store(true)
	runInBackground(t, func(ctx context.Context) { _ = c.archive.NewWriter(term).SetLeaderURL(ctx, "") })
	replicatest.WaitUntil(t, "the status has no leader", func() bool { return c.node.GetStatus().Leader == "" })
	hung := gatherGauges(t, c.Coordinator)
	for _, name := range []string{"gossipmap_leader", "gossipmap_ready"} {
		require.Equal(t, []float64{1, 0}, []float64{healthy[name], hung[name]}, name)
	}
}

func TestGaugesDescribeRefusalsOfEarlierProcess(t *testing.T) {
	member, term := replicatest.NewCluster(t, 1).Start().AwaitLeader()
	for index, code := range []measurement.RefusalCode{calibrate.RefusalCircuitBreaker, measurement.RefusalDirectory} {
		record := measurement.Sweep{Outcome: measurement.OutcomeRefused, ReasonCode: code, EndedAt: time.Unix(int64(1000+index), 0)}
		_, err := archive.New(member.GetNode()).NewWriter(term).CreateSweep(t.Context(), record)
		require.NoError(t, err)
	}
	require.Subset(t, gatherGauges(t, startCoordinator(t, newConfig(t), member).Coordinator), map[string]float64{
		"gossipmap_last_circuit_breaker_trip_timestamp_seconds": 1000, "gossipmap_last_refusal_timestamp_seconds": 1001,
	})
}

func TestCoordinatorExportsExpiryOfProberCertificate(t *testing.T) {
	directory := t.TempDir()
	issueCredentials := func(name string, role security.Role) *security.Credentials {
		require.NoError(t, security.IssueCertificates(directory, []security.Node{{Name: name, Role: role}}))
		credentials, err := security.Load(filepath.Join(directory, name))
		require.NoError(t, err)
		return credentials
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", issueCredentials("c0", security.RoleCoordinator).ServerTLS(security.RoleProber))
	require.NoError(t, err)
	member, _ := replicatest.NewCluster(t, 1).Start().AwaitLeader()
	c := &testCoordinator{New(newConfig(t), member.GetNode(), archive.New(member.GetNode()), member.Config.Logger, prometheus.NewRegistry()), listener.Addr().String()}
	runInBackground(t, func(ctx context.Context) { _ = c.Run(ctx, listener) })
	config, credentials := newProberConfig(t, "p0", c), issueCredentials("p0", security.RoleProber)
	config.CoordinatorDialer = &tls.Dialer{Config: credentials.ClientTLS()}
	startProber(t, config)
	c.awaitWorkingProbers(t, 1)
	require.InDelta(t, credentials.GetExpiry().Unix(), gatherGauges(t, c.Coordinator)["gossipmap_earliest_prober_certificate_expiry_timestamp_seconds"], 0)
}
