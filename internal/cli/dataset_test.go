package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/evidence/evidencetest"
)

func TestDatasetIsExportedAndVerified(t *testing.T) {
	cluster := startCluster(t)
	cluster.Publish(evidencetest.RunSweep(t, 1, "w", "x", "y", "z"))
	cluster.Publish(evidencetest.RunSweep(t, 2, "w", "x", "y", "z"))
	cluster.Withdraw(1, "wrong budget")
	output := requireOutput(t, "dataset export --output set --key-file key --creator Lab", `(?s)snapshots +2\nWITHDRAWN +snapshot 1: wrong budget\ncitation +Lab \(2027\)`)
	digest := output[strings.LastIndex(output, " ")+1:]
	require.Equal(t, output, requireOutput(t, "dataset verify set --digest "+digest, ""))
	require.Equal(t, output, requireOutput(t, "dataset export 1 latest --output same --key-file key --creator Lab", ""))
	require.NotContains(t, requireOutput(t, "dataset export --output other --key-file other-key --creator Lab", ""), digest)
	requireFailure(t, "dataset verify other --digest "+digest, "but --digest is")
	requireFailure(t, "dataset export --output set --key-file key", "set exists")
	requireFailure(t, "dataset export 3 4 --output empty --key-file key", "no snapshot is selected")
	requireOutput(t, "verify set/evidence/2.tar.zst", `verified +true`)
	requireOutput(t, "analyze set/snapshots/2.json", `peer-[0-9a-f]{20}`)
}
