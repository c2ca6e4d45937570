package directory

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/knownbug"
)

// pageResponse has two entries. headers has a NAME: VALUE on each line.
type pageResponse struct{ query, fields, headers string }

func (p pageResponse) readError(t *testing.T) error {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for line := range strings.Lines(p.headers) {
			name, value, _ := strings.Cut(strings.TrimSpace(line), ": ")
			w.Header().Set(name, value)
		}
		_, _ = w.Write([]byte(strings.TrimSuffix(`{"peers":`+twoEntries+","+p.fields, ",") + "}"))
	}))
	defer server.Close()
	_, err := (&Reader{Location: server.URL + "/p?" + p.query}).ReadListing(t.Context())
	return err
}

func TestNameOfPagingWordsRefusesPartialDirectory(t *testing.T) {
	for _, fields := range []string{
		`"__next":"/p?$skiptoken=2"`, `"hydra:view":{"hydra:next":"/p?page=2"}`, `"offset":"itrAbC/recXyZ"`, `"after":"t3_a"`, `"next_batch":"abc"`,
		`"next_page_number":2`, `"meta":{"nextPageStart":2}`, `"nextRecordsUrl":"/q/2"`,
	} {
		assert.ErrorContains(t, pageResponse{fields: fields}.readError(t), "entries follow", fields)
		assert.NoError(t, pageResponse{fields: fields + `,"total":2`}.readError(t), fields)
		assert.NoError(t, pageResponse{fields: fields, headers: "X-Has-More: false"}.readError(t), fields)
	}
	for _, header := range []string{
		`X-Pagination: {"TotalCount":4}`, `X-Pagination: {"HasNext":true}`, "Total-Count: 4", "X-WP-TotalPages: 2", "X-Paging-TotalRecordCount: 4",
		"X-Has-More: True", "x-ms-continuation: abc", `x-ms-continuation: {"token":"abc"}`, "X-Next-Page-Token: abc",
	} {
		assert.ErrorContains(t, pageResponse{headers: header}.readError(t), "entries follow", header)
	}
	for _, query := range []string{"_next=n1", "after=n1", "starting_after=n1", "page[after]=a", "nextToken=a", "$skiptoken=2", "_page=2", "_start=2&_limit=9"} {
		assert.ErrorContains(t, pageResponse{query: query}.readError(t), "earlier page", query)
	}
	assert.ErrorContains(t, pageResponse{headers: "X-Page: 2"}.readError(t), "earlier page")
}

func TestCompleteDirectoryWithSimilarNamesIsAccepted(t *testing.T) {
	for _, response := range []pageResponse{
		{fields: `"__next":null,"after":"","next_crawl":"/7","next_update":60,"next_start":"2027-01-09T10:00:00Z","next_batch":1799000000`},
		{fields: `"offset":"+02:00","after":"2027-01-01","fork":{"next_number":7},"filter":{"after":"a"}`},
		{fields: `"offset":"Europe/Berlin","before":5,"after":2`},
		{headers: "X-RateLimit-Total: 60\nX-Rate-Limit-Next: 5\nX-Nextjs-Cache: HIT\nX-Total-Time: 35\nX-Page: 1"},
		{headers: "Total-Count: 2\nX-Next-Page-Token: abc"},
		{headers: `X-Pagination: {"TotalCount":2,"TotalPages":1,"CurrentPage":1,"HasNext":false,"NextPageNumber":1}`},
		{query: "after=2027-01-01&seen_after=a&token=abc&next=/home&_=17"},
		{query: "after=24h"},
		{query: "use_cursor=true"},
		{query: "page=1", headers: `Link: </p?page=1&per_page=9>; rel="prev"`},
	} {
		assert.NoError(t, response.readError(t), response)
	}
}

// A later page has the same fields.
func TestKnownBugOnlyPageWithPreviousCursorIsRefused(t *testing.T) {
	err := pageResponse{fields: `"has_more":false,"prev_cursor":"abc"`}.readError(t)
	knownbug.RequireSymptom(t, "client-47", err != nil && strings.Contains(err.Error(), "shows an earlier page"), "a complete directory has the error %v", err)
}

// handlerTransport answers without a socket, so that synctest can advance the time.
type handlerTransport http.HandlerFunc

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h(recorder, request)
	response := recorder.Result()
	response.Request = request
	return response, nil
}

func TestSecondPageIsDetectedBehindUnchangedETag(t *testing.T) {
	t.Cleanup(func() { httpClient.Transport = nil })
	for name, value := range map[string]string{"Link": `</2>; rel="next"`, "X-Total-Count": "3", "Content-Range": "0-1/3"} {
		synctest.Test(t, func(t *testing.T) {
			hasSecondPage := false
			httpClient.Transport = handlerTransport(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Path == "/2":
					_, _ = w.Write([]byte(`[{"id":"c","address":"h:3"}]`))
				case r.Header.Get("If-None-Match") != "":
					w.WriteHeader(http.StatusNotModified)
				default:
					if w.Header().Set("ETag", `"1"`); hasSecondPage {
						w.Header().Set(name, value)
					}
					_, _ = w.Write([]byte(twoEntries))
				}
			})
			reader := Reader{Location: "http://127.0.0.1/1"}
			_, err := reader.ReadListing(t.Context())
			require.NoError(t, err)
			hasSecondPage = true
			time.Sleep(pagedReadInterval)
			if listing, err := reader.ReadListing(t.Context()); name != "Link" {
				assert.ErrorContains(t, err, "entries follow", name)
			} else if assert.NotNil(t, listing) {
				assert.Len(t, listing.Peers, 3)
			}
		})
	}
}

// A complete list can have the same filter or schedule.
func TestKnownBugPageWithUnrecognizedCursorIsAccepted(t *testing.T) {
	for _, response := range []pageResponse{{query: "filter[skip]=2"}, {fields: `"next_start":"2027-01-09T10:00:00Z"`}} {
		err := response.readError(t)
		knownbug.RequireSymptom(t, "client-45", err == nil, "the partial response %v has the error %v", response, err)
	}
}

// client-54
func TestHeaderThatOnlyEndsInAPagingWordIsNoSign(t *testing.T) {
	for _, header := range []string{"X-Per-Page: 12", "Per-Page: 12", "X-Middleware-Next: 1", "X-Refresh-After: 300", "X-Links-Total: 130"} {
		assert.NoError(t, pageResponse{headers: header}.readError(t), header)
	}
	for _, header := range []string{"X-WP-Total: 4", "X-Pagination-Total: 4", "X-Paging-Next: abc", "X-Pagination-Page: 2"} {
		assert.Error(t, pageResponse{headers: header}.readError(t), header)
	}
}
