package api

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/security"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
)

func TestRefusalsOfEarlierReleasesAreServedWithoutCredentials(t *testing.T) {
	member, term := replicatest.NewCluster(t, 1).Start().AwaitLeader()
	store := archive.New(member.GetNode())
	handler := NewHandler(Config{Archive: store, Node: member.GetNode()})
	for reason, expected := range map[string]string{
		`Get "https://SECRET:***@crawler.invalid:8443/SECRET?key=SECRET": EOF`:                              `https://crawler.invalid:8443\": EOF`,
		`GET http://crawler.invalid?key=SECRET returned 403 Forbidden`:                                      "GET http://crawler.invalid returned 403",
		`the directory is not readable: stat user:SECRET@crawler.invalid/SECRET: no such file or directory`: "no such file or directory",
		`Get "user:SECRET@crawler.invalid": unsupported protocol scheme "user"`:                             "unsupported protocol scheme",
		`dial unix node.invalid/v3/SECRET: connect: no such file or directory`:                              "no such file or directory",
		`opt-out list: open /etc/opt-out.txt: permission denied`:                                            "open /etc/opt-out.txt: permission denied",
	} {
		record, err := store.NewWriter(term).CreateSweep(t.Context(), measurement.Sweep{Outcome: measurement.OutcomeRefused, Reason: reason})
		require.NoError(t, err)
		for _, path := range []string{"", fmt.Sprint("/", record.ID)} {
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost/v1/sweeps"+path, nil))
			assert.Contains(t, response.Body.String(), expected)
			require.NotContains(t, response.Body.String(), "SECRET")
		}
	}
}

func TestTokenIsNotForwardedWithoutTLS(t *testing.T) {
	leader := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("the leader received %q without TLS", r.Header.Get("Authorization"))
	}))
	defer leader.Close()
	s := &server{Config: Config{Access: security.Access{ForwardTLS: new(tls.Config)}}, leaderTransport: new(http.Transport)}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/cluster", nil)
	request.Header.Set("Authorization", "Bearer SECRET")
	_, _, err := s.forwardRequest(request, nil, leader.URL)
	require.ErrorContains(t, err, "https")
}
