package api_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/evidence/evidencetest"
	"gossipmap/internal/serve/api/apitest"
	"gossipmap/snapshot/snapshottest"
)

func TestReadRoutes(t *testing.T) {
	t.Parallel()
	s := startSession(t, nil)
	s.requireResponse("GET /v1/snapshots", "", 200, `{"snapshots":[]}`)
	s.requireResponse("GET /v1/sweeps", "", 200, `{"sweeps":[]}`)
	s.requireResponse("GET /v1/snapshots/latest", "", 404, "latest snapshot")
	s.requireResponse("GET /readyz", "", 200, "ok")
	s.Publish(evidencetest.RunSweep(t, 1, "a", "b", "c", "d"))
	s.requireResponse("GET /v1/snapshots/latest/pairs/b/a", "", 200, `"state":"linked"`)
	s.Publish(evidencetest.RunSweep(t, 2, "a", "c", "b", "d"))
	for path, expected := range map[string]string{
		"/":                                      "<html",
		"/healthz":                               "ok",
		"/metrics":                               "",
		"/openapi.yaml":                          "openapi:",
		"/v1/node":                               `"name":"c1"`,
		"/v1/cluster":                            `"leader":"c0"`,
		"/v1/sweeps":                             `"id":2`,
		"/v1/sweeps/1":                           `"outcome":"published"`,
		"/v1/observations/1-1-p0":                `"id":"1-1-p0"`,
		"/v1/snapshots":                          `"number":2`,
		"/v1/snapshots/latest":                   `"number":2`,
		"/v1/snapshots/1?format=csv":             "\na,b,",
		"/v1/snapshots/2?format=csv":             "\na,c,",
		"/v1/snapshots/1?format=csv&table=peers": "a,europe,measured",
		"/v1/snapshots/1?format=graphml":         `<edge source="a" target="b">`,
		"/v1/snapshots/1?format=parquet":         "PAR1",
		"/v1/snapshots/1/manifest":               `"link_count":2`,
		"/v1/snapshots?since=2000-01-01":         `"number":2`,
		"/v1/snapshots?since=2100-01-01":         `{"snapshots":[]}`,
		"/v1/sweeps?until=2000-01-01T00:00:00Z":  `{"sweeps":[]}`,
		"/v1/snapshots/1/undecided":              `"default_peers":[]`,
		"/v1/snapshots/1/graph":                  `"a":[0,2],"b":[1,3]`,
		"/v1/snapshots/1/peers/a":                `"neighbors":[{"id":"b"`,
		"/v1/snapshots/latest/pairs/b/a":         `"state":"absent"`,
		"/v1/snapshots/1/diff/latest":            `"gone":[["a","b"],["c","d"]]`,
		"/v1/snapshots/1/diff/1":                 `"gone":[]`,
		"/v1/snapshots/1/analysis":               `"seed":0`,
		"/v1/snapshots/1/analysis?seed=5":        `"seed":5`,
		"/v1/snapshots/1/verify":                 `"verified":true`,
		"/v1/snapshots/1/what-if?peer=a&peer=c":  `"removed_peer_count":2`,
		"/v1/snapshots/1/ranking":                `"value":"europe"`,
		"/v1/snapshots/1/trend/latest":           `"gone":2`,
	} {
		s.requireResponse("GET "+path, "", 200, expected)
	}
	s.requireResponse("GET /v1/snapshots/1/cut?from_peer=a&to_peer=b", "", 200, `"links":[["a","b"]],"peers":null`)
	s.requireResponse("POST /v1/snapshots/1/cut?from_peer=a&to_attribute=host=x", "id,host\nc,x", 200, `"links":[],"peers":[]`)
	s.requireResponse("POST /v1/snapshots/1/ranking?by=host", "id,host\nc,x", 200, `"unlabelled_peer_count":3`)
	s.requireResponse("POST /v1/snapshots/1/ranking?by=host", "id,host\nc,x\nd,y", 200, `"unlabelled_peer_count":2`)
	s.requireResponse("POST /v1/snapshots/1/ranking?by=host&key_column=key", "key,Host\nc,x", 200, `"unlabelled_peer_count":3`)
	s.requireResponse("GET /v1/snapshots/1/ranking?by=host", "", 400, "no measured peer has the attribute")
}

func TestInvalidRequests(t *testing.T) {
	t.Parallel()
	s := startSession(t, nil)
	s.Publish(evidencetest.RunSweep(t, 1, "a", "control\x01"))
	s.requireResponse("GET /v1/snapshots/0", "", 404, "snapshot 0")
	s.requireResponse("GET /v1/snapshots/9/evidence", "", 404, "snapshot 9")
	s.requireResponse("GET /v1/snapshots/-1", "", 400, "positive integer or latest")
	s.requireResponse("GET /v1/snapshots/1?format=xlsx", "", 400, "xlsx")
	s.requireResponse("GET /v1/snapshots/1?format=csv&table=nodes", "", 400, "nodes")
	s.requireResponse("GET /v1/snapshots/1?compression=gzip", "", 400, "not none or zstd")
	s.requireResponse("GET /v1/snapshots/1?type=csv", "", 400, "not one of format")
	s.requireResponse("GET /v1/snapshots?from=2027-01-01", "", 400, "not one of since, until")
	s.requireResponse("GET /v1/snapshots?since=monday", "", 400, "not a date")
	s.requireResponse("GET /v1/snapshots/latest/graph?since=2027-01-01", "", 400, "has none")
	s.requireResponse("GET /v1/snapshots/1/trend/1?since=2100-01-01", "", 400, "has 0 snapshots")
	s.requireResponse("GET /v1/snapshots/1/ranking?by=a&by=b", "", 400, "has 2 values")
	s.requireResponse("POST /v1/sweeps?budget=3", "", 400, "has none")
	s.requireResponse("GET /v1/snapshots/1?table=peers", "", 400, "requires format csv or parquet")
	s.requireResponse("GET /v1/snapshots/1?format=graphml", "", 422, "XML excludes")
	s.requireResponse("GET /v1/snapshots/1/peers/x", "", 404, "unknown peer")
	s.requireResponse("GET /v1/snapshots/1/pairs/a/a", "", 400, "two different peers")
	s.requireResponse("GET /v1/snapshots/1/diff/9", "", 404, "snapshot 9")
	s.requireResponse("GET /v1/snapshots/1/analysis?source_count=99999", "", 400, "source_count")
	s.requireResponse("GET /v1/snapshots/1/what-if", "", 400, "requires a peer or an attribute")
	s.requireResponse("GET /v1/snapshots/1/what-if?peer=x", "", 404, "unknown peer")
	s.requireResponse("GET /v1/snapshots/1/what-if?peer=a&peer=b;c", "", 400, "percent-encode")
	s.requireResponse("GET /v1/snapshots/1/what-if?attribute=region", "", 400, "not NAME=VALUE")
	s.requireResponse("GET /v1/snapshots/1/what-if?attribute=region=europa", "", 400, "the values are")
	s.requireResponse("GET /v1/snapshots/1/cut?from_peer=a&to_attribute=region=europe", "", 400, "in both groups")
	s.requireResponse("POST /v1/snapshots/1/ranking", "a,x", 400, "has no header with the key column")
	s.requireResponse("POST /v1/snapshots/1/ranking", "id,host\nA,x", 400, "no id of the attributes is a peer")
	s.requireResponse("PUT /v1/snapshots/latest/withdrawal", `{"reason":"r"}`, 400, "not a positive integer")
	s.requireResponse("PUT /v1/snapshots/1/withdrawal", "", 400, "invalid reason")
	s.requireResponse("GET /v1/observations/nonsense", "", 404, "nonsense")
	s.requireResponse("GET /v1/sweeps/x", "", 400, "sweep id")
	s.requireResponse("GET /v1/maps", "", 404, `{"error":"unknown path`)
	s.requireResponse("DELETE /v1/snapshots/1", "", 405, "GET, HEAD")
	s.requireResponse("POST /v1/sweeps/9/cancel", "", 404, "sweep 9")
	s.requireResponse("POST /v1/sweeps", `{"limit":3}`, 400, "limit")
	s.requireResponse("POST /v1/sweeps", `{}{}`, 400, "data follows")
	s.requireResponse("POST /v1/sweeps", strings.Repeat(" ", 20_000), 413, "16384 bytes")
	s.requireResponse("PUT /v1/probers/p9/drain", "", 404, "unknown prober")
	s.requireResponse("PUT /v1/members/c9", `{"address":"127.0.0.1:1"}`, 404, "unknown member")
	s.requireResponse("PUT /v1/members/c9", `{"address":"member.invalid:1"}`, 400, "not on loopback")
}

func TestConditionalAndRangeDownloads(t *testing.T) {
	t.Parallel()
	s := startSession(t, nil)
	manifest := s.Publish(evidencetest.RunSweep(t, 1, "a", "b"))
	whole := s.send("GET /v1/snapshots/latest", "")
	etag := whole.header.Get("ETag")
	require.Equal(t, manifest.SHA256, fmt.Sprintf("%x", sha256.Sum256([]byte(whole.body))))
	require.Equal(t, `"`+manifest.SHA256+`"`, etag)
	require.Equal(t, http.StatusNotModified, s.send("GET /v1/snapshots/latest", "", "If-None-Match: "+etag).statusCode)
	require.Equal(t, whole.body[100:], s.send("GET /v1/snapshots/latest", "", "Range: bytes=100-", "If-Range: "+etag).body)

	s.Publish(evidencetest.RunSweep(t, 2, "a", "b"))
	require.Equal(t, http.StatusOK, s.send("GET /v1/snapshots/latest", "", "If-None-Match: "+etag).statusCode)
	require.Equal(t, http.StatusOK, s.send("GET /v1/snapshots/latest", "", "Range: bytes=100-", "If-Range: "+etag).statusCode)
	require.Equal(t, http.StatusOK, s.send("GET /v1/snapshots/latest", "", "Range: bytes=100-").statusCode)
	require.Equal(t, whole.body[100:], s.send("GET /v1/snapshots/1", "", "Range: bytes=100-").body)
}

func TestCompressedDownloadsHaveEqualContent(t *testing.T) {
	t.Parallel()
	s := startSession(t, nil)
	s.Publish(&evidencetest.Sweep{Snapshot: snapshottest.NewRandom(500, 5000, 1)}) // It is stored in two chunks.
	for _, format := range []string{"json", "csv", "graphml", "parquet"} {
		requestLine := "GET /v1/snapshots/1?format=" + format
		compressed := s.send(requestLine+"&compression=zstd", "")
		require.Contains(t, compressed.header.Get("Content-Disposition"), format+".zst")
		require.Equal(t, fmt.Sprintf(`"%x"`, sha256.Sum256([]byte(compressed.body))), compressed.header.Get("ETag"))
		content, err := zstd.DecodeTo(nil, []byte(compressed.body))
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf(`"%x"`, sha256.Sum256(content)), s.send(requestLine, "").header.Get("ETag"), format)
	}
}

func TestFollowerForwardsToLeader(t *testing.T) {
	t.Parallel()
	s := startSession(t, nil)
	s.requireResponse("POST /v1/sweeps", `{"budget":7}`, 200, `"budget":7`)
	s.requireResponse("POST /v1/sweeps", "", 409, "already running")
	s.requireResponse("GET /v1/sweeps/1", "", 200, `"phase":"discover"`)
	s.requireResponse("POST /v1/sweeps/1/cancel", "", 204, "")
	s.requireResponse("POST /v1/sweeps/1/cancel", "", 409, "not running")
	s.requireResponse("POST /v1/sweeps", "", 200, `"id":2`)
	require.Equal(t, http.StatusServiceUnavailable, s.send("GET /v1/cluster", "", "Gossipmap-Forwarded: 1").statusCode)

	s.Servers[0].Close()
	s.requireResponse("GET /v1/cluster", "", 503, "forward to the leader")
	s.requireResponse("GET /v1/sweeps/2", "", 200, `"outcome":"running"`)
}

func TestEveryResponseStatesWithdrawal(t *testing.T) {
	t.Parallel()
	s := startSession(t, nil)
	s.Publish(evidencetest.RunSweep(t, 1, "a", "b"))
	s.Publish(evidencetest.RunSweep(t, 2, "a", "b"))
	paths := []string{
		"2/manifest", "latest/graph", "2/peers/a", "2/pairs/a/b", "1/diff/2", "2/diff/1", "2/analysis", "2/what-if?peer=a", "2/ranking",
		"2/cut?from_peer=a&to_peer=b", "1/trend/2", "2?format=graphml",
		"2?format=csv", "2?format=csv&table=peers", "2?format=csv&table=evidence",
	}
	for _, path := range paths {
		before, reason := s.send("GET /v1/snapshots/"+path, ""), fmt.Sprintf("reason-%x", path)
		require.Equal(t, http.StatusOK, before.statusCode, path)
		s.Withdraw(2, reason)
		after := s.send("GET /v1/snapshots/"+path, "")
		require.Contains(t, after.body, reason, path)
		require.Contains(t, after.header.Get("Gossipmap-Withdrawn"), "reason="+reason+"&snapshot=2", path)
	}
	document := s.send("GET /v1/snapshots/1", "")
	require.Empty(t, document.header.Values("Gossipmap-Withdrawn"))
	s.Withdraw(1, "line 1,\nline 2")
	require.Equal(t, document.body, s.send("GET /v1/snapshots/1", "").body)
	for _, path := range []string{"1", "1/evidence", "1/verify"} {
		received := s.send("GET /v1/snapshots/"+path, "", "If-None-Match: "+document.header.Get("ETag"))
		require.Contains(t, received.header.Get("Gossipmap-Withdrawn"), "reason=line+1%2C%0Aline+2", path)
	}
}

func TestTokenRejectedOnlyByLeaderIsBadGateway(t *testing.T) {
	t.Parallel()
	s := startSession(t, nil)
	s.Servers[0].Close()
	s.Servers[0] = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error":"invalid token"}`, http.StatusUnauthorized)
	}))
	defer s.Servers[0].Close()
	s.requireResponse("GET /v1/cluster", "", 502, "token replacement is incomplete")
}

func TestIsolatedMemberServesNumbersButNotLatest(t *testing.T) {
	t.Parallel()
	s := startSession(t, nil)
	s.Publish(evidencetest.RunSweep(t, 1, "a", "b"))
	s.requireResponse("GET /v1/snapshots/latest", "", 200, `"number":1`)
	s.Members[1].SetIsolated(true)
	s.requireResponse("GET /v1/snapshots/latest", "", 503, "unavailable")
	s.requireResponse("GET /readyz", "", 503, "unavailable")
	s.requireResponse("GET /healthz", "", 200, "ok")
	s.requireResponse("GET /v1/snapshots/1/peers/a", "", 200, `"id":"b"`)
}

func TestEveryOperationEnforcesItsPermission(t *testing.T) {
	t.Parallel()
	credentials, readToken := apitest.IssueCredentials(t)
	s := startSession(t, credentials)
	for path, item := range s.specification.Paths.Map() {
		for method, operation := range item.Operations() {
			requestLine, permission := method+" "+path, operation.Extensions["x-permission"]
			require.Equal(t, permission != "none", s.send(requestLine, "").statusCode == http.StatusUnauthorized, requestLine)
			withToken := s.send(requestLine, "", "Authorization: Bearer "+readToken)
			require.NotEqual(t, http.StatusUnauthorized, withToken.statusCode, requestLine)
			require.Equal(t, permission == "admin", withToken.statusCode == http.StatusForbidden, requestLine)
		}
	}
}
