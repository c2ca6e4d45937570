package api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/evidence/evidencetest"
	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/api/apitest"
	"gossipmap/snapshot/snapshottest"
)

// slowClient blocks the first write of its response.
type slowClient struct {
	*httptest.ResponseRecorder
	block func()
}

func (c slowClient) Write(data []byte) (int, error) {
	c.block()
	return c.ResponseRecorder.Write(data)
}

func TestSlowReadersBlockNoDownload(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, nil)
	cluster.Publish(&evidencetest.Sweep{Record: measurement.Sweep{}, Snapshot: snapshottest.NewRandom(1000, 6000, 1)})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	formats := []string{"json", "csv", "graphml"} // one more than the cache holds
	download := func(format string, block func()) string {
		client := slowClient{httptest.NewRecorder(), sync.OnceFunc(block)}
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, cluster.Servers[0].URL+"/v1/snapshots/1?format="+format, nil)
		cluster.Servers[0].Config.Handler.ServeHTTP(client, request)
		client.block() // a request that timed out has no response
		return client.Body.String()
	}

	var blocked, finished sync.WaitGroup
	resumed, slowBodies := make(chan struct{}), make([]string, 12)
	for index := range slowBodies {
		blocked.Add(1)
		finished.Go(func() {
			slowBodies[index] = download(formats[index%len(formats)], func() { blocked.Done(); <-resumed })
		})
	}
	blocked.Wait()
	var bodies []string
	for _, format := range formats {
		bodies = append(bodies, download(format, func() {}))
	}
	close(resumed)
	finished.Wait()
	for index, body := range slowBodies {
		require.Greater(t, len(body), 1<<20)
		isEqual := bodies[index%len(formats)] == body // a difference is too long to print
		require.True(t, isEqual, "reader %d", index)
	}
}

func TestFailedRangeOrPreconditionIsJSONError(t *testing.T) {
	t.Parallel()
	s := startSession(t, nil)
	s.Publish(evidencetest.RunSweep(t, 1, "a", "b", "c"))
	for _, path := range []string{"/v1/snapshots/1", "/v1/snapshots/1?format=csv", "/v1/snapshots/1/undecided", "/v1/snapshots/1/analysis"} {
		complete := s.send("GET "+path, "")
		require.Equal(t, http.StatusOK, complete.statusCode, path)
		for expectedStatusCode, header := range map[int]string{
			http.StatusRequestedRangeNotSatisfiable: fmt.Sprintf("Range: bytes=%d-", len(complete.body)),
			http.StatusPreconditionFailed:           `If-Match: "other"`,
		} {
			failed := s.send("GET "+path, "", header, "If-Range: "+complete.header.Get("ETag"))
			require.Equal(t, expectedStatusCode, failed.statusCode, path)
			require.Regexp(t, `^\{"error":".+"\}\n$`, failed.body, path)
			require.Empty(t, failed.header.Get("Content-Disposition")+failed.header.Get("ETag"), path)
			require.NotEqual(t, complete.header.Get("Repr-Digest"), failed.header.Get("Repr-Digest"), path)
			if expectedStatusCode == http.StatusRequestedRangeNotSatisfiable {
				require.Equal(t, fmt.Sprintf("bytes */%d", len(complete.body)), failed.header.Get("Content-Range"), path)
			}
		}
	}
}
