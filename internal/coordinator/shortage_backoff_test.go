package coordinator

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/control"
	"gossipmap/internal/timing"
)

// connectWithoutHeartbeats keeps a connection to address, on which it sends only a hello.
func connectWithoutHeartbeats(t *testing.T, name, address string) {
	for sleep(t.Context(), timing.MinRedialInterval) == nil {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		if err != nil {
			continue
		}
		connection := control.NewConnection(t.Context(), socket)
		connection.Send(control.Hello{Version: control.ProtocolVersion, Name: name, Region: "europe"})
		for err == nil {
			err = connection.Receive(new(control.Command))
		}
	}
}

func TestLeadershipSettlesIfProbersSendNoHeartbeats(t *testing.T) {
	t.Parallel()
	coordinators := startCluster(t, newConfig(t))
	getTerm := func() uint64 { return coordinators[0].node.GetStatus().Term }
	initialTerm := getTerm()
	for _, c := range coordinators {
		go connectWithoutHeartbeats(t, "p0", c.proberAddress)
		go connectWithoutHeartbeats(t, "p1", c.proberAddress)
	}
	const transferPeriod = (announcementPollCount + requestPollCount) * shortagePollInterval
	term, changedAt := initialTerm, time.Now()
	require.Eventually(t, func() bool {
		if current := getTerm(); current != term {
			term, changedAt = current, time.Now()
		}
		return term != initialTerm && time.Since(changedAt) > 2*transferPeriod
	}, 2*time.Minute, shortagePollInterval, "the leadership keeps moving")
}
