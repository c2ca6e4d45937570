package web_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/evidence/evidencetest"
	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/api/apitest"
	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

// coordinator serves the API of a real follower, except on the paths that a test overrides.
type coordinator struct {
	*httptest.Server
	t       testing.TB
	cluster *apitest.Cluster
	// overrides maps a path to an http.HandlerFunc.
	overrides sync.Map
}

func startCoordinator(t testing.TB, snapshots ...*snapshot.Snapshot) *coordinator {
	c := &coordinator{t: t, cluster: apitest.StartCluster(t, nil)}
	for _, published := range snapshots {
		publishSnapshot(c.cluster, published)
	}
	c.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		override, _ := c.overrides.Load(r.URL.Path)
		if handler, isOverridden := override.(http.HandlerFunc); isOverridden {
			handler(w, r)
		} else {
			c.serveAPI(w, r)
		}
	}))
	t.Cleanup(c.Close)
	return c
}

func publishSnapshot(cluster *apitest.Cluster, published *snapshot.Snapshot) {
	cluster.Publish(&evidencetest.Sweep{Record: measurement.Sweep{StartedAt: published.Window.Start.Time(), Outcome: measurement.OutcomeRunning}, Snapshot: published})
}

func (c *coordinator) serveAPI(w http.ResponseWriter, r *http.Request) {
	c.cluster.Servers[1].Config.Handler.ServeHTTP(w, r)
}

func (c *coordinator) setResponse(path string, statusCode int, body any) {
	encoded, err := json.Marshal(body)
	require.NoError(c.t, err)
	c.overrides.Store(path, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(statusCode)
		_, _ = w.Write(encoded)
	}))
}

func (c *coordinator) failRequests(path string, statusCode int) {
	c.setResponse(path, statusCode, map[string]string{"error": "injected failure"})
}

// editResponse answers requests for path with the API's current response, as changed by edit.
func editResponse[Body any](c *coordinator, path string, edit func(*Body)) {
	response := httptest.NewRecorder()
	c.serveAPI(response, httptest.NewRequestWithContext(c.t.Context(), http.MethodGet, c.URL+path, nil))
	require.Equal(c.t, http.StatusOK, response.Code)
	var body Body
	require.NoError(c.t, json.Unmarshal(response.Body.Bytes(), &body))
	edit(&body)
	c.setResponse(path, http.StatusOK, body)
}

// newSnapshot returns the given one of a series of snapshots six hours apart.
// peerIDs has the form "a b c", and links the form "a-b b-c".
func newSnapshot(number int, peerIDs, links string) *snapshot.Snapshot {
	var pairs [][2]string
	for link := range strings.FieldsSeq(links) {
		pairs = append(pairs, [2]string(strings.Split(link, "-")))
	}
	s := snapshottest.New(strings.Fields(peerIDs), pairs...)
	offset := snapshot.Time((time.Duration(number-1) * 6 * time.Hour).Microseconds())
	s.Sweep = snapshot.SweepID(number)
	s.Settings.ExclusiveChannels, s.Settings.ReusedChannels = true, true
	s.Window = snapshot.Window{Start: s.Window.Start + offset, Instant: s.Window.Instant + offset, End: s.Window.End + offset}
	for i := range s.Links {
		s.Links[i].Delay = snapshot.Delay{Estimate: 10, Lower: 8, Upper: 13}
		for j := range s.Links[i].Evidence {
			s.Links[i].Evidence[j].ReleasedAt += offset
			s.Links[i].Evidence[j].ObservedAt += offset
		}
	}
	return s
}

// newAnnotatedSnapshot returns a triangle with the bridge hub-leaf, and with every optional field set.
func newAnnotatedSnapshot() *snapshot.Snapshot {
	s := newSnapshot(1, "hub left right leaf dead duplicate", "hub-left hub-right left-right hub-leaf")
	hub, leaf, dead, alias := &s.Peers[0], &s.Peers[3], &s.Peers[4], &s.Peers[5]
	hub.Attributes, hub.Aliases = map[string]string{"provider": "acme"}, []string{alias.ID}
	hub.Rules = snapshot.PeerRules{FloodLimit: 9, ReplaceBumpPercent: 10, ChannelExpiry: 30 * time.Second}
	leaf.Status, s.UndecidedPairs = snapshot.StatusPartial, [][2]string{{"leaf", "left"}}
	dead.Status, dead.UndecidedByDefault = snapshot.StatusUnknown, true
	alias.Status, alias.UndecidedByDefault, alias.AliasOf = snapshot.StatusUnknown, true, hub.ID
	s.Coverage = snapshot.Coverage{EstimatedHiddenRelays: 7.2, AbsenceHorizonMs: 10_000, ExpectedFalseLinks: 0.000123, UndecidedPairCount: 10, SkippedEntryCount: 3}
	s.Coverage.HiddenRelayBounds = &snapshot.CountBounds{Lower: 3, Upper: new(19)}
	s.Quality = snapshot.Quality{Grade: snapshot.GradeDegraded, Reasons: []string{"delay bounds are wide"}, Weakens: []snapshot.ResultKind{snapshot.ResultDelays}}
	s.Provenance = snapshot.Provenance{SoftwareVersion: "v9.9", Network: "testnet", Simulated: true}
	return s
}

// newSeries returns four snapshots, of which the first is newAnnotatedSnapshot.
func newSeries() []*snapshot.Snapshot {
	second := newSnapshot(2, "hub left right leaf joiner", "hub-left hub-right hub-joiner")
	second.Peers[3].Status, second.Peers[3].UndecidedByDefault = snapshot.StatusUnknown, true
	return []*snapshot.Snapshot{
		newAnnotatedSnapshot(),
		second,
		newSnapshot(3, "hub left right joiner", "hub-left hub-right hub-joiner left-joiner right-joiner"),
		newSnapshot(4, "hub left right joiner", "hub-left hub-right hub-joiner left-joiner"),
	}
}
