package api_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/evidence/evidencetest"
)

func TestUploadReportsSizeAndUnlistedIDs(t *testing.T) {
	t.Parallel()
	const requestLine = "POST /v1/snapshots/1/ranking?by=host"
	s := startSession(t, nil)
	s.Publish(evidencetest.RunSweep(t, 1, "a", "b", "c", "d"))
	assert.Equal(t, "2", s.send(requestLine, "id,host\nc,x\n0xa,x\n0xb,x").header.Get("Gossipmap-Unlisted-Id-Count"))
	s.requireResponse(requestLine, strings.Repeat("\n", 32<<20+1), 413, "limit")
}

func TestQueuedUploadHasItsOwnReadTimeout(t *testing.T) {
	t.Parallel()
	s := startSession(t, nil)
	s.Publish(evidencetest.RunSweep(t, 1, "a", "b", "c", "d"))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.NoError(t, http.NewResponseController(w).SetReadDeadline(time.Now())) // as after a long wait for a slot
		s.Servers[0].Config.Handler.ServeHTTP(w, r)
	}))
	defer server.Close()
	response, err := http.Post(server.URL+"/v1/snapshots/1/ranking?by=host", "text/csv", strings.NewReader("id,host\nc,x"+strings.Repeat("\n", 32<<10)))
	require.NoError(t, err)
	defer response.Body.Close()
	assert.Equal(t, http.StatusOK, response.StatusCode)
}

func TestRangeOfChangeableResponseNeedsIfRange(t *testing.T) {
	t.Parallel()
	s := startSession(t, nil)
	s.Publish(evidencetest.RunSweep(t, 1, "a", "b", "c", "d"))
	hasRange := func(path string) bool {
		return s.send("GET /v1/snapshots/1"+path, "", "Range: bytes=5-").header.Get("Content-Range") != ""
	}
	assert.True(t, hasRange("?format=csv"))
	assert.False(t, hasRange("/diff/latest"))
	s.Withdraw(1, "wrong")
	assert.False(t, hasRange("?format=csv"))
	assert.True(t, hasRange("?compression=zstd"))
}
