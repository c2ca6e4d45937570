package calibrationtest

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/calibrate"
)

const stepInterval = 20 * time.Millisecond

func parseScenario(t *testing.T, overrides ...string) *scenario.Scenario {
	t.Helper()
	config, err := scenario.Parse([]byte("{name: calibration, network: {peers: 100, links: 300, churn: {links_per_hour: 0}}, mapper: {probers: 6, reused_channels: false}}"), "", overrides...)
	require.NoError(t, err)
	return config
}

// host runs a Calibrator alone, with one connection to each entry.
type host struct {
	network     *virtual.Network
	config      calibrate.Config
	calibrator  *calibrate.Calibrator
	connections map[measurement.PeerIndex]*virtual.Connection
	// offline holds the entries that are unavailable although they have a connection.
	offline         bitset.BitSet
	hasFailedProber bool
	// creditReturnTimes has one element for each message sent.
	creditReturnTimes map[measurement.PeerIndex][]*time.Duration
	// answerLossRate is the share of answers that are reported as unknown.
	answerLossRate float64
	random         *rand.Rand
	results        map[string]measurement.PeerCalibration
	latest         measurement.Calibration
}

func newHost(t *testing.T, overrides ...string) *host {
	t.Helper()
	config := parseScenario(t, overrides...)
	network, err := virtual.New(config)
	require.NoError(t, err)
	h := &host{
		network: network, random: rand.New(rand.NewPCG(config.Seed, 0)),
		config:      calibrate.Config{MinBudget: 3, Roster: &measurement.Roster{}},
		connections: map[measurement.PeerIndex]*virtual.Connection{}, creditReturnTimes: map[measurement.PeerIndex][]*time.Duration{},
	}
	rules := config.GetMapperRules()
	h.config.Sweep.Settings = measurement.Settings{Rules: rules, Budget: rules.FloodLimit, ExclusiveChannels: true}
	h.config.Roster.Apply(measurement.RosterChange{Joined: network.GetDirectory().Peers})
	h.startSweep()
	return h
}

// dialEntries connects each entry at a random time within period.
func (h *host) dialEntries(period time.Duration) {
	for index, entry := range h.config.Roster.Peers {
		h.network.ScheduleAfter(time.Duration(h.random.Float64()*float64(period)), func() {
			var connection *virtual.Connection
			var keepAlive func()
			keepAlive = func() {
				connection.SendQuery(nil, func([]bool) { h.connections[measurement.PeerIndex(index)] = connection })
				h.network.ScheduleAfter(gossip.IdleTimeout/2, keepAlive)
			}
			connection = h.network.DialEntry(entry, virtual.Client{HandleOpen: keepAlive, HandleEcho: func([]gossip.Message) {
				h.calibrator.HandleEcho(measurement.PeerIndex(index))
			}})
		})
	}
}

func (h *host) startSweep() {
	h.network.BeginSweep()
	h.config.Sweep.ID++
	h.config.FirstChannel += calibrate.ChannelCount
	h.config.Sweep.StartedAt, h.config.Events = h.network.GetWallTime(), nil
	h.results, h.latest = map[string]measurement.PeerCalibration{}, measurement.Calibration{}
	h.replaceLeader()
}

func (h *host) replaceLeader() { h.calibrator = calibrate.New(h.config, h, h.network.GetWallTime()) }

func (h *host) runFor(duration time.Duration) error {
	for range duration / stepInterval {
		h.network.AdvanceTime(stepInterval)
		event, err := h.calibrator.Step(h.network.GetWallTime())
		if err != nil {
			return err
		} else if event != nil {
			h.latest, h.config.Events = *event, append(h.config.Events, event)
			for _, result := range event.Peers {
				h.results[h.config.Roster.Peers[result.Peer].ID] = result
			}
		}
	}
	return nil
}

func (h *host) IsAvailable(peer measurement.PeerIndex) bool {
	return h.connections[peer] != nil && h.config.Roster.Listed[peer] && !h.offline.Test(uint(peer))
}

// CountConnections includes that of a witness, which sends no exchange and so is not modeled.
func (*host) CountConnections(measurement.PeerIndex) int { return 2 }

func (h *host) IsConnecting() bool { return h.network.GetTime() < time.Second }

func (h *host) MayHaveOccupiedSlots() bool { return h.hasFailedProber }

func (*host) HasSentBeacon() bool { return true }

func (h *host) SaveState(state calibrate.State) { h.config.State = state }

func (h *host) CountUsedCredits(peer measurement.PeerIndex) (count int) {
	for _, returnTime := range h.creditReturnTimes[peer] {
		if *returnTime > h.network.GetTime() {
			count++
		}
	}
	return count
}

func (h *host) SendExchange(peer measurement.PeerIndex, messages, query []gossip.Message, token calibrate.Token) bool {
	if len(messages) > 0 && h.CountUsedCredits(peer)+len(messages) > h.calibrator.GetBudget() {
		return false
	}
	sentAt, returnTime, calibrator := h.network.GetTime(), h.network.GetTime()+time.Hour, h.calibrator
	for range messages {
		h.creditReturnTimes[peer] = append(h.creditReturnTimes[peer], &returnTime)
	}
	if len(messages) > 0 {
		h.connections[peer].SendMessages(messages)
	}
	h.connections[peer].SendQuery(query, func(held []bool) {
		returnTime = h.network.GetTime() + gossip.FloodWindow
		answer := calibrate.Answer{Peer: peer, Token: token, IsAnswered: h.random.Float64() >= h.answerLossRate}
		if now := h.network.GetWallTime(); answer.IsAnswered {
			answer.RoundTrip, answer.EarliestAt, answer.LatestAt = h.network.GetTime()-sentAt, now, now
			for index, isHeld := range held {
				if isHeld {
					answer.Held |= 1 << index
				}
			}
		}
		calibrator.HandleAnswer(answer)
	})
	return true
}
