package wallet

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Each word is a poll, 2 s after the previous one. It has b for an own layer, c for another
// cluster's claim, and ! for an expected refusal. The leader is paused during each _.
func TestClaimRefusesSweepUnlessLayerDefeatsIt(t *testing.T) {
	config := &Config{QuietTime: 10 * time.Second, ClaimTime: 10 * time.Second}
	for name, polls := range map[string]string{
		"old claim between layers":   "b c . . b . . . . . . . . .",
		"layer soon after the claim": "b . . . . . . c b . . . . . . . . .",
		"no layer after the claim":   "b . . . . . . c . !",
		"claim during a pause":       "b _ _ _ _ _ _ _ _ c!",
		"both during a pause":        ". _ _ _ _ _ _ _ _ bc!",
		"layer after the deadline":   "b . . . . . . c _ _ b!",
	} {
		var monitor clusterMonitor
		now := time.Now()
		polledAt := now
		for index, poll := range strings.Fields(polls) {
			if now = now.Add(pollInterval); poll == "_" {
				continue
			}
			others := clusterActivity{startedAt: polledAt, claims: make([]claim, strings.Count(poll, "c"))}
			err := monitor.checkActivity(others, strings.Contains(poll, "b"), config, now)
			assert.Equal(t, strings.Contains(poll, "!"), err != nil, "%s, poll %d: %v", name, index, err)
			polledAt = now
		}
	}
}
