package coordinator

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/serve/api"
	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

func TestOnlyRepeatedFailuresOfCurrentTermEndReadiness(t *testing.T) {
	var failures failureLog
	now := time.Unix(1_800_000_000, 0)
	failures.addFailure(1, io.EOF, now)
	failures.addFailure(2, io.EOF, now)
	require.NoError(t, failures.checkTerm(2, now))
	failures.addFailure(2, io.ErrUnexpectedEOF, now)
	require.ErrorIs(t, failures.checkTerm(2, now), io.ErrUnexpectedEOF)
	require.NoError(t, failures.checkTerm(3, now))
	require.NoError(t, failures.checkTerm(2, now.Add(failureWindow)))
}

func TestUnreadableRecordFailsReadinessProbe(t *testing.T) {
	member, term := replicatest.NewCluster(t, 1).Start().AwaitLeader()
	damage := new(replica.Transaction).Put("sweep/00000000000000000001", []byte("not a record"))
	require.NoError(t, member.GetNode().Write(t.Context(), term.Term, damage))
	c := startCoordinator(t, newConfig(t), member)
	handler := api.NewHandler(api.Config{Archive: c.archive, Node: c.node, Controller: c})
	replicatest.WaitUntil(t, "/readyz reports the failing core", func() bool {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost/readyz", nil))
		return response.Code == http.StatusServiceUnavailable && strings.Contains(response.Body.String(), "leader core fails repeatedly")
	})
}
