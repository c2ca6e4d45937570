package leader

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/timing"
)

// Without that event, the map would show the links of a hidden peer that has opted out.
func TestOptOutIsSavedWhileTheDirectoryIsUnreadable(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	var readError error
	s.runtime.OpenDirectory = func() DirectoryReader {
		return func(context.Context) (*gossip.Directory, error) {
			if readError != nil {
				return nil, readError
			}
			return &gossip.Directory{Peers: []gossip.DirectoryEntry{{ID: "a"}, {ID: "b"}}}, nil
		}
	}
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(time.Second)
	reply := s.requestSweep()
	hasOptOutsAfter := func(err error) (hasOptOuts bool) {
		readError = err
		s.advanceTime(2 * timing.DirectoryPollInterval)
		require.NotZero(t, reply.ID)
		for event, err := range s.runtime.Store.ReadEvents(t.Context(), reply.ID, 0) {
			require.NoError(t, err)
			hasOptOuts = hasOptOuts || event.Roster != nil && event.Roster.Summary != nil && event.Roster.Summary.HasOptOuts
		}
		return hasOptOuts
	}
	outage := errors.New("the directory is down")
	require.False(t, hasOptOutsAfter(nil))
	require.False(t, hasOptOutsAfter(outage))
	require.True(t, hasOptOutsAfter(OptOutReadError{Cause: outage}))
}
