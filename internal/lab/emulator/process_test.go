package emulator

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/emulator/host"
	"gossipmap/internal/lab/network"
	"gossipmap/protocol"
)

// hostVariable makes the test binary run as a host of the directory that it names.
const hostVariable = "EMULATOR_TEST_DIRECTORY"

func TestMain(m *testing.M) {
	address := os.Getenv(hostVariable)
	if address == "" {
		os.Exit(m.Run())
	}
	if err := host.Run(context.Background(), newLocalHostConfig(address)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// startProcessLab runs each host as a process. The order of the processes is arbitrary.
func startProcessLab(t testing.TB, config DirectoryConfig) (*lab, <-chan *os.Process) {
	t.Helper()
	processes := make(chan *os.Process, config.HostCount)
	local, err := startLocal(t.Context(), config, func(ctx context.Context, directoryAddress string) error {
		command := exec.CommandContext(ctx, os.Args[0])
		command.Env, command.Stderr = append(os.Environ(), hostVariable+"="+directoryAddress), os.Stderr
		if err := command.Start(); err != nil {
			return err
		}
		processes <- command.Process
		if err := command.Wait(); command.ProcessState.Exited() {
			return err
		}
		return nil
	})
	require.NoError(t, err)
	t.Cleanup(local.Close)
	return &lab{local, t}, processes
}

func TestLagNeitherCausesNorHidesFloodDrops(t *testing.T) {
	t.Parallel()
	for burstSize, expectedDrops := range map[int]int{10: 0, 11: 4} { // two bursts on each of two connections
		t.Run(fmt.Sprint("bursts of ", burstSize), func(t *testing.T) {
			t.Parallel()
			l, processes := startProcessLab(t, newLocalConfig(newScenario(t, 2, 1), 2))
			clients, suspended := l.connectAll("p0"), <-processes
			clients[0].sendRequest(nil)
			clients[1].sendRequest(nil)
			require.NoError(t, suspended.Signal(syscall.SIGSTOP))
			// The suspended host will read both bursts at once, from its prober and from its link.
			for burst := range 2 {
				time.Sleep(time.Duration(burst) * 2 * gossip.FloodWindow)
				for index, c := range clients {
					require.NoError(t, c.Send(protocol.Request{Messages: newMessages(2*burst+index, 0, burstSize)}))
				}
			}
			require.NoError(t, suspended.Signal(syscall.SIGCONT))
			for _, c := range slices.Repeat(clients, 2) {
				require.Len(t, receiveValue(t, c.echoes).messages, 10)
			}
			report := l.getReport().Network
			require.Equal(t, expectedDrops, report.FloodDrops)
			require.Equal(t, burstSize, report.PeakConnectionRate)
			require.Greater(t, report.LagMaxMs, 1500.0)
		})
	}
}

func TestFailedHostIsAGroupOfPeersLeaving(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			const hostCount, peerCount, survivorCount = 20, 40, 38
			config := newLocalConfig(newScenario(t, peerCount, 300), hostCount)
			config.HostTimeout = 6 * time.Second
			l, processes := startProcessLab(t, config)
			clients := l.connectAll("p0")
			_, entityTag, _ := l.sendGet(l.DirectoryURL, "")
			failedAt := time.Now()
			require.NoError(t, (<-processes).Signal(signal))
			l.waitUntil(func() bool { return len(l.listPeers()) == survivorCount })
			unlistedAt := time.Now()
			status, _, _ := l.sendGet(l.DirectoryURL, entityTag)
			require.Equal(t, http.StatusOK, status)

			history, hasLeft := l.getTruth(), map[string]bool{}
			for _, peer := range history.Peers {
				if !peer.Left.IsZero() {
					hasLeft[peer.ID] = true
					require.WithinRange(t, peer.Left, failedAt.Add(-time.Second), unlistedAt.Add(time.Second/2-network.DirectoryLag))
				}
			}
			require.Len(t, hasLeft, peerCount-survivorCount)
			for _, link := range history.Links {
				require.Equal(t, hasLeft[link.A] || hasLeft[link.B], !link.Down.IsZero())
			}
			clients = slices.DeleteFunc(clients, func(c *client) bool { return hasLeft[c.peer.ID] })
			clients[0].sendRequest(newMessages(1, 0, 1))
			for _, c := range clients[1:] {
				receiveValue(t, c.echoes)
			}
		})
	}
}

// In a complete graph, one message crosses each link between remaining peers in both
// directions, except back to the neighbor from which a peer first received it.
func TestFramesInFlightThroughAFailedHostAreRerouted(t *testing.T) {
	t.Parallel()
	const hostCount, survivorCount = 20, 19
	config := newLocalConfig(newScenario(t, hostCount, hostCount*(hostCount-1)/2), hostCount)
	config.HostTimeout = 6 * time.Second
	l, processes := startProcessLab(t, config)
	clients := l.connectAll("p0")
	initialFrameCount := l.getReport().Network.FrameCount
	suspended := <-processes
	require.NoError(t, suspended.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(suspended.Pid, nil, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	for _, c := range clients {
		require.NoError(t, c.Send(protocol.Request{}))
	}
	hasAnswer := func(c *client) bool { return len(c.answers) > 0 }
	l.waitUntil(func() bool { return slices.ContainsFunc(clients, hasAnswer) })
	require.NoError(t, clients[slices.IndexFunc(clients, hasAnswer)].Send(protocol.Request{Messages: newMessages(1, 0, 1)}))

	const pingFrames, requestFrames, echoFrames = 2 * survivorCount, 3, survivorCount - 1
	expectedFrameCount := initialFrameCount + pingFrames + requestFrames + echoFrames + (survivorCount-1)*(survivorCount-1)
	l.waitUntil(func() bool { return l.getReport().Network.FrameCount >= expectedFrameCount })
	report := l.getReport()
	require.Equal(t, expectedFrameCount, report.Network.FrameCount)
	require.Equal(t, 1, report.Network.PeakConnectionRate)
	require.True(t, slices.ContainsFunc(report.Hosts, func(host HostReport) bool { return host.RetransmissionCount > 0 }))
}
