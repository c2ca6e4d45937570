package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFollowStartsDuringAnOutage(t *testing.T) {
	for _, commandLine := range []string{"sweep follow", "sweep follow 1"} {
		var requestCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case requestCount.Add(1) == 1:
				http.Error(w, `{"error":"no quorum"}`, http.StatusServiceUnavailable)
			case r.URL.Path == "/v1/sweeps":
				_, _ = io.WriteString(w, `{"sweeps":[{"id":1}]}`)
			default:
				_, _ = io.WriteString(w, `{"id":1,"outcome":"published"}`)
			}
		}))
		t.Cleanup(server.Close)
		t.Setenv("GOSSIPMAP_API", server.URL)
		var stderr strings.Builder
		require.NoError(t, executeCommand(t, commandLine, io.Discard, &stderr), commandLine)
		require.Contains(t, stderr.String(), "no quorum", commandLine)
	}
}
