package delay

import (
	"fmt"
	"math"
)

// The values of measurement.Settings.RelayModel.
const (
	// RelayImmediate is the default: a marker's transit time is the link's delay.
	RelayImmediate = "immediate"
	// RelayPushOrAnnounce is go-ethereum's behavior. A peer either sends the marker
	// immediately, or announces it and the neighbor requests it at least 400 ms later.
	RelayPushOrAnnounce = "push-or-announce"
)

// ValidateRelayModel returns an error unless name is empty or names a relay model.
func ValidateRelayModel(name string) error {
	if name != "" && name != RelayImmediate && name != RelayPushOrAnnounce {
		return fmt.Errorf("unknown relay model %q: expected %q or %q", name, RelayImmediate, RelayPushOrAnnounce)
	}
	return nil
}

// announcedCrossingCount counts the announcement, the request and the response.
const announcedCrossingCount = 3

// relayModel bounds the time that an idle peer waits before it requests an announced
// marker. A transit shorter than minRequestWait was not announced.
type relayModel struct {
	minRequestWait, maxRequestWait float64
}

func getRelayModel(name string) relayModel {
	if name == RelayPushOrAnnounce {
		return relayModel{minRequestWait: 400, maxRequestWait: 640}
	}
	return relayModel{minRequestWait: math.Inf(1), maxRequestWait: math.Inf(1)}
}

func (m relayModel) hasAnnouncements() bool { return !math.IsInf(m.minRequestWait, 1) }

// appendDirect appends the samples of link that measure exactly one crossing.
func (m relayModel) appendDirect(direct []*sample, link linkSamples) []*sample {
	for index := range link.samples {
		if candidate := &link.samples[index]; !candidate.isUpperBound && candidate.transit < m.minRequestWait {
			direct = append(direct, candidate)
		}
	}
	return direct
}
