package harness

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/emulator"
	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/history"
)

func TestSavedIsNotKeptWithoutAnAcknowledgement(t *testing.T) {
	var report Report
	report.addHistory(&history.History{})
	require.Contains(t, report.Promises, PromiseReport{Name: "saved"})
	require.Contains(t, report.Promises, PromiseReport{Name: "budget", Checked: true, Kept: true})
	var summary strings.Builder
	report.writeVerdicts(&summary)
	require.Contains(t, summary.String(), "NOT CHECKED: saved\n")
}

func TestFailedEmulatorHostFailsTheRun(t *testing.T) {
	report := Report{Hosts: []emulator.HostReport{{Index: 0, Alive: true}, {Index: 1}}}
	report.addHistory(&history.History{})
	require.Len(t, report.Failures, 1)
	require.ErrorContains(t, report.err, "emulator host 1")
	require.Contains(t, report.Promises, PromiseReport{Name: "budget"})
}

func TestBudgetComesFromTheOperatorsFlags(t *testing.T) {
	for flags, expected := range map[string]int{
		"": 0, "--budget=5": 5, "--max-window 90s --budget 4 --flood-limit=8": 4, "--exclusive-channels --flood-limit 7": 7,
	} {
		require.Equal(t, expected, cluster.Launch{CoordinatorFlags: strings.Fields(flags)}.ParseBudget(), flags)
	}
}
