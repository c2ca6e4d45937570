package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/evidence/evidencetest"
	"gossipmap/snapshot"
)

const shortAssumption = "hidden peers expire channels"

func TestMapWithoutReusedChannelsStatesItsAssumption(t *testing.T) {
	cluster := startCluster(t)
	first, second := evidencetest.RunSweep(t, 1, "a", "b", "c"), evidencetest.RunSweep(t, 2, "a", "b", "c")
	first.Snapshot.Settings.ExclusiveChannels = true
	second.Snapshot.Settings.ExclusiveChannels, second.Snapshot.Settings.ReusedChannels = true, true
	cluster.Publish(first)
	cluster.Publish(second)
	for _, command := range []string{"snapshot show", "verify"} {
		output, _ := runCommand(t, command+" 1") // verify fails, because the evidence has no exclusive batch
		require.Contains(t, output, snapshot.ExpiryAssumption, command)
		output, _ = runCommand(t, command+" 2")
		require.Contains(t, output, "links", command)
		require.NotContains(t, output, snapshot.ExpiryAssumption, command)
	}
}

func TestEveryViewOfMapStatesItsAssumption(t *testing.T) {
	cluster := startCluster(t)
	for number := snapshot.SweepID(1); number <= 4; number++ {
		sweep := evidencetest.RunSweep(t, number, "a", "b", "c")
		sweep.Snapshot.Settings.ExclusiveChannels, sweep.Snapshot.Settings.ReusedChannels = true, number > 2
		sweep.Snapshot.UndecidedPairs = [][2]string{{"a", "c"}}
		cluster.Publish(sweep)
		for _, command := range []string{"snapshot list", "snapshot list --json"} {
			output, _ := runCommand(t, command)
			require.Equal(t, min(2, int(number)), strings.Count(output, shortAssumption), output)
		}
	}
	commands := []string{"diff FIRST LAST", "diff FIRST LAST --json", "trend FIRST LAST", "pair a b --snapshot FIRST", "peer a --snapshot FIRST",
		"undecided FIRST", "undecided FIRST --json", "analyze FIRST", "snapshot export FIRST --output - --format graphml"}
	for _, table := range []string{"links", "peers", "evidence", "undecided"} {
		commands = append(commands, "snapshot export FIRST --output - --format csv --table "+table)
	}
	for _, command := range commands {
		output, _ := runCommand(t, strings.NewReplacer("FIRST", "1", "LAST", "2").Replace(command))
		assert.Contains(t, output, shortAssumption, command)
		output, _ = runCommand(t, strings.NewReplacer("FIRST", "3", "LAST", "4").Replace(command))
		assert.NotContains(t, output, shortAssumption, command)
	}
}

func TestMapWithWaivedDefenseStatesItsAssumption(t *testing.T) {
	const expected = "no hidden peer relays"
	cluster := startCluster(t)
	waived, withReceipts := evidencetest.RunSweep(t, 1, "a", "b", "c"), evidencetest.RunSweep(t, 2, "a", "b", "c")
	withReceipts.Snapshot.Settings.Receipts = true
	cluster.Publish(waived)
	cluster.Publish(withReceipts)
	for _, command := range []string{"pair a b --snapshot", "pair a b --json --snapshot", "peer a --snapshot", "undecided", "verify", "snapshot show",
		"snapshot export --output - --format csv --table evidence"} {
		requireOutput(t, command+" 1", expected)
		output, _ := runCommand(t, command+" 2") // verify fails, because the evidence has no receipts
		assert.NotEmpty(t, output, command)
		assert.NotContains(t, output, expected, command)
		assert.NotContains(t, output, shortAssumption, command)
	}
}
