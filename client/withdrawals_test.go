package client

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/status"
	"gossipmap/snapshot"
)

func TestWithdrawalOfAnyUnconfirmedCoordinatorApplies(t *testing.T) {
	serveStale := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(status.UnconfirmedHeader, "1")
		_, _ = io.WriteString(w, `{"number":1}`)
	}
	// The coordinator with the withdrawal fails after answerCount answers.
	for answerCount := 1; answerCount <= 3; answerCount++ {
		remainingCount := answerCount
		c := newTestClient(t, serveStale, func(w http.ResponseWriter, _ *http.Request) {
			if remainingCount--; remainingCount < 0 {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			w.Header().Set(status.UnconfirmedHeader, "1")
			w.Header().Set(status.WithdrawalHeader, status.FormatWithdrawal(1, snapshot.Withdrawal{Reason: "wrong"}))
			_, _ = io.WriteString(w, `{"number":1,"withdrawal":{"reason":"wrong"}}`)
		})
		c.handleWarning, c.handleWithdrawal = func(string) {}, func(uint64, snapshot.Withdrawal) {}
		manifest, err := c.GetManifest(t.Context(), 1)
		if answerCount > 1 {
			require.NoError(t, err)
			assert.Equal(t, "wrong", manifest.Withdrawal.Reason)
			_, err = c.GetManifest(t.Context(), 1)
		}
		assert.ErrorContains(t, err, `"wrong"`)
	}
}

func TestPeerAndPairAreCheckedAgainstDigest(t *testing.T) {
	c := newTestClient(t, newContentHandler(`{"snapshot":123}`))
	_, err := c.GetNeighborhood(t.Context(), 1, "a")
	assert.ErrorIs(t, err, ErrChecksum)
	_, err = c.GetPair(t.Context(), 1, "a", "b")
	assert.ErrorIs(t, err, ErrChecksum)
}
