package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"gossipmap/gossip"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	for reason, durations := range map[string][]time.Duration{
		"a silence escalates":                        {HeartbeatInterval + ProberTick, SuspectTimeout, TakeoverTimeout, ReassignTimeout},
		"a working leader keeps its probers":         {CommandInterval, ReadinessTimeout, LeaderTimeout},
		"a fence precedes a standing grant's start":  {CommandInterval + TakeoverTimeout + CreditReturn, Lease, StandingDelay, StandingLease, LeaderTimeout},
		"an idle connection stays open":              {KeepaliveInterval + AnswerTimeout, gossip.IdleTimeout},
		"a write can wait for its credits":           {gossip.FloodWindow, CreditReturn, WaveTime + CreditReturn + HeartbeatInterval, Lease},
		"a paced write can wait for its credits":     {MaxSendWindow, WaveTime + MaxSendWindow + CreditReturn, Lease},
		"a witness can repeat a stalled write":       {Lease + CreditReturn + TakeoverTimeout, StagingTimeout, MaxStagedTime},
		"credits outlast a stalled connection":       {CloseTimeout, gossip.IdleTimeout, StalledWriteLifetime, GrantLifetime},
		"a check with unanswered queries is awaited": {AnswerTimeout, ObservationTimeout},
		"stragglers wait for gossip":                 {WaveTime, MinSpreadTime, MaxSpreadTime},
		"a lost peer is dialed again in time":        {MinRedialInterval, MaxRedialInterval, ReassignTimeout + MaxRedialInterval, ReconnectTimeout / 2},
	} {
		assert.IsIncreasing(t, durations, reason)
	}
}
