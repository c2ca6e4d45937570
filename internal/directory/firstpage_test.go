package directory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/platform/knownbug"
)

func TestDocumentWithEarlierPageIsRefused(t *testing.T) {
	for _, fields := range []string{
		`"start":2,"limit":2,"isLastPage":true`, `"offset":2,"last":true`, `"offset":2,"count":2`, `"from":3,"has_more":false`, `"pagination":{"offset":2}`,
		`"previous":"/p?page=1"`, `"_links":{"prev":{"href":"/p/1"}}`, `"links":[{"rel":"prev","href":"/p/1"}]`, `"paging":{"previous":"/p/1"}`,
		`"prev_page":1,"next_page":null`, `"prev_cursor":"x","next_cursor":null`, `"page":{"number":2}`, `"prev":1,"next":null`, `"previous_cursor":-137,"next_cursor":0`,
	} {
		assert.ErrorContains(t, readEnvelopeError(t, "", `{"peers":ENTRIES,`+fields+`}`, ""), "earlier page", fields)
		assert.ErrorContains(t, readEnvelopeError(t, "data.peers", `{"data":{"peers":ENTRIES,`+fields+`}}`, ""), "earlier page", fields)
		assert.NoError(t, readEnvelopeError(t, "", `{"total":2,"peers":ENTRIES,`+fields+`}`, ""), fields)
	}
}

func TestDocumentWithoutEarlierPageIsAccepted(t *testing.T) {
	for _, fields := range []string{
		`"start":0,"limit":2,"isLastPage":true`, `"start":1,"limit":9`, `"start":1799000000,"limit":9`, `"start":"2027-01-08","next":null`, `"start":900,"count":2`,
		`"page":1,"prev_cursor":"x","next":null`, `"previous":"2027-01-01","next":null`,
		`"clock":{"offset":5},"limit":9`, `"previous":"/crawls/7","count":2`, `"previous":1900,"limit":9`, `"previous_cursor":0,"next_cursor":0`,
		`"prev_cursor":"x","has_previous":false,"has_more":false`, `"links":[{"rel":"prev","href":null}]`, `"_links":{"prev":null}`, `"page":1,"prev_page":1,"pages":1`,
	} {
		assert.NoError(t, readEnvelopeError(t, "", `{"peers":ENTRIES,`+fields+`}`, ""), fields)
	}
}

func TestURLMustNameFirstPage(t *testing.T) {
	for _, test := range []struct {
		target, fields, link, contentRange string
		isRefused                          bool
	}{
		{target: "/p", fields: `,"offset":2,"next":"/last"`, isRefused: true},
		{target: "/p/2", fields: `,"previous":"/p/1","next":"/p/3"`, isRefused: true},
		{target: "/p?cursor=b", fields: `,"prev_cursor":"a","next":"?cursor=c"`, isRefused: true},
		{target: "/p?page=1", fields: `,"previous":"?page=0","next":"?page=2"`, isRefused: true},
		{target: "/p/2", link: `</p/1>; rel="prev"`, isRefused: true},
		{target: "/p/2", link: `</p/3>; rel=next, </p/1>; rel="first previous"`, isRefused: true},
		{target: "/p?page=2", isRefused: true},
		{target: "/p?offset=2", isRefused: true},
		{target: "/p", contentRange: "items 2-3/*", isRefused: true},
		{target: "/p", contentRange: "items 0-1/*"},
		{target: "/p?cursor=b", isRefused: true},
		{target: "/p?cursor=*"},
		{target: "/p?from=500"},
		{target: "/p?page=1&limit=2"},
		{target: "/p?from=500", fields: `,"next":"?from=500&page=2"`},
		{target: "/p?offset=0", fields: `,"offset":2,"previous":"?offset=-2","next":"?offset=2"`},
		{target: "/p?page=1", fields: `,"previous":"?page=1","next":"?page=2"`},
		{target: "/p?size=2", fields: `,"links":{"prev":"?size=2&before=a","next":"?size=2&after=b"}`},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.RequestURI != test.target {
				_, _ = fmt.Fprint(w, `[{"id":"c","address":"h:3"}]`)
				return
			}
			w.Header().Set("Link", test.link)
			w.Header().Set("Content-Range", test.contentRange)
			_, _ = fmt.Fprint(w, `{"peers":`+twoEntries+test.fields+`}`)
		}))
		t.Cleanup(server.Close)
		if _, err := (&Reader{Location: server.URL + test.target}).ReadListing(t.Context()); test.isRefused {
			assert.ErrorContains(t, err, "earlier page", test)
		} else {
			assert.NoError(t, err, test)
		}
	}
}

// The second page of a server that counts from 0 has the fields of the only page of one that counts from 1.
func TestKnownBugAmbiguousLaterPageIsAccepted(t *testing.T) {
	for _, fields := range []string{`"page":1,"last":true`, `"offset":12`, `"prev_cursor":"x"`, `"prev_offset":0,"next":null`} {
		err := readEnvelopeError(t, "", `{"peers":ENTRIES,`+fields+`}`, "")
		knownbug.RequireSymptom(t, "client-40", err == nil, "a later page with %s has the error %v", fields, err)
	}
}
