package directory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const twoEntries = `[{"id":"a","address":"h:1"},{"id":"b","address":"h:2"}]`

// firstPage has two entries. Every other URL of its server has one, without a next page.
type firstPage struct{ query, fields, header string }

func (p firstPage) readError(t *testing.T, isComplete bool) error {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/p" || r.URL.RawQuery != p.query {
			_, _ = fmt.Fprint(w, `[{"id":"c","address":"h:3"}]`)
			return
		}
		if name, value, hasHeader := strings.Cut(p.header, ": "); hasHeader {
			w.Header().Set(name, value)
		}
		_, _ = fmt.Fprint(w, strings.TrimSuffix(`{"peers":`+twoEntries+","+p.fields, ",")+"}")
	}))
	defer server.Close()
	_, err := (&Reader{Location: server.URL + "/p?" + p.query, IsComplete: isComplete}).ReadListing(t.Context(), nil)
	return err
}

func TestPossiblePageNeedsMatchingTotalOrOperatorStatement(t *testing.T) {
	for _, p := range []firstPage{
		{fields: `"page":1,"last":true`}, {fields: `"offset":12`}, {fields: `"prev_cursor":"x"`}, {fields: `"prev_offset":0,"next":null`},
		{fields: `"has_more":false,"prev_cursor":"abc"`}, {fields: `"next_start":"2027-01-09T10:00:00Z"`}, {fields: `"limit":2,"count":2`},
		{fields: `"links":[{"rel":"next","href":"/2"}]`}, {fields: `"stats":{"total":2}`}, {fields: `"unknown":{"name":1}`},
		{query: "filter[skip]=2"}, {query: "after=yesterday"}, {query: "page=2"},
		{header: "X-Next-Page-Token: abc"}, {header: `X-Pagination: {"HasNext":true}`}, {header: "x-ms-continuation: abc"}, {header: "X-Has-More: True"},
		{header: "Content-Range: items 2-3/*"}, {header: `Link: </p/1>; rel="first prev"`},
	} {
		assert.ErrorContains(t, p.readError(t, false), "--directory-complete", p)
		assert.NoError(t, p.readError(t, true), p)
		p.fields = strings.TrimPrefix(p.fields+`,"total":2`, ",")
		assert.NoError(t, p.readError(t, false), p)
	}
	assert.NoError(t, firstPage{header: `Link: </style.css>; rel=preload`}.readError(t, false))
}

func TestTotalIsComparedWithEntryCount(t *testing.T) {
	for _, template := range []firstPage{
		{fields: `"total":N`}, {fields: `"meta":{"totalCount":"N"}`}, {fields: `"total_peers":N.0`}, {fields: `"page":{"totalElements":N}`},
		{header: "X-Total-Count: N"}, {header: "Content-Range: items 0-1/N"},
	} {
		withTotal := func(total string) firstPage {
			return firstPage{fields: strings.Replace(template.fields, "N", total, 1), header: strings.Replace(template.header, "N", total, 1)}
		}
		assert.NoError(t, withTotal("2").readError(t, false), template)
		assert.ErrorContains(t, withTotal("4").readError(t, false), "a total of 4", template)
		assert.ErrorContains(t, withTotal("1").readError(t, false), "no matching total", template)
	}
}

func TestChainMustStartAtFirstPage(t *testing.T) {
	for p, isRefused := range map[firstPage]bool{
		{fields: `"previous":"/p/1","next":"/p/3"`}: true, {header: `Link: </p/3>; rel=next, </p/1>; rel="first previous"`}: true,
		{query: "cursor=b", fields: `"next":"?cursor=c"`}: true, {query: "page=2", fields: `"links":{"next":{"href":"?page=3"}}`}: true,
		{query: "page=2", fields: `"next":"?page=3","total":3`}: false, {query: "page=1&size=2", fields: `"previous":null,"next":"?page=2&size=2"`}: false,
		{query: "from=500", fields: `"next_page_url":"?from=500&page=2"`}: false,
	} {
		if err := p.readError(t, false); isRefused {
			assert.ErrorContains(t, err, "later page", p)
		} else {
			assert.NoError(t, err, p)
		}
	}
}

func TestFileIsRefusedOnlyIfItShowsFurtherEntries(t *testing.T) {
	for fields, isRefused := range map[string]bool{
		`"total":4`: true, `"total_relays":4`: true, `"has_more":true`: true, `"next":"/2"`: true,
		`"total":2`: false, `"has_more":false,"prev_cursor":"x"`: false, `"errors":{"total":9},"total_links":9,"next_index":7`: false,
	} {
		reader := Reader{Location: writeFile(t, `{"data":{"relays":`+twoEntries+","+fields+"}}"), EntriesPath: "data.relays"}
		_, err := reader.ReadListing(t.Context(), nil)
		assert.Equal(t, isRefused, err != nil, "%s: %v", fields, err)
	}
}

func TestSkippedRowCountsTowardsTotal(t *testing.T) {
	for _, text := range []string{"id,address\na,h:1\nb,h:2,x\n", "name,id,address\nx,a,h:1\n#1,b,h:2\n"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("X-Total-Count", "2")
			_, _ = fmt.Fprint(w, text)
		}))
		t.Cleanup(server.Close)
		assert.Equal(t, 1, readListing(t, Reader{Location: server.URL}).Omissions.SkippedCount)
	}
}

func TestEmptyPageDoesNotEndDirectory(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		number, _ := strconv.Atoi(r.URL.Path[1:])
		entries := map[int]string{0: `{"id":"a","address":"h:1"}`, 3: `{"id":"b","address":"h:2"}`}
		_, _ = fmt.Fprintf(w, `{"peers":[%s],"next":"/%d?%s","has_more":%t}`, entries[number], number+1, r.URL.RawQuery, r.URL.RawQuery == "more")
	}))
	defer server.Close()
	assert.Equal(t, "a [h:1] map[]; b [h:2] map[]", formatEntries(readListing(t, Reader{Location: server.URL + "/0"})))
	_, err := (&Reader{Location: server.URL + "/0?more"}).ReadListing(t.Context(), nil)
	require.ErrorContains(t, err, "a next page that cannot be read")
}

func TestPagesAreReadOrRefused(t *testing.T) {
	envelopes := map[string]string{
		"/body": `"links":{"next":"/last"}`, "/last": `"next":null,"has_more":false,"page":3,"total":3`, "/header": `"page":1`,
		"/loop": `"next":"/loop"`, "/cursor": `"nextPageToken":"x"`, "/count": `"page":1,"total":9`, "/scheme": `"next":"file:///peers"`,
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/header" {
			writer.Header().Set("Link", `</last>; rel="last", </body>; rel="next"`)
		}
		_, _ = fmt.Fprintf(writer, `{"peers":[{"id":%q,"address":"h:1"}],%s}`, request.URL.Path, envelopes[request.URL.Path])
	}))
	defer server.Close()
	require.Equal(t, "/header [h:1] map[]; /body [h:1] map[]; /last [h:1] map[]", formatEntries(readListing(t, Reader{Location: server.URL + "/header"})))
	for expected, location := range map[string]string{
		"earlier page":      server.URL + "/loop",
		"no matching total": server.URL + "/cursor",
		"a total of 9":      server.URL + "/count",
		"another scheme":    server.URL + "/scheme",
		"cannot be read":    writeFile(t, `{"next":"/peers?page=2","peers":[{"id":"a","address":"h:1"}]}`),
	} {
		_, err := (&Reader{Location: location}).ReadListing(t.Context(), nil)
		require.ErrorContains(t, err, expected)
	}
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
			_, err := reader.ReadListing(t.Context(), nil)
			require.NoError(t, err)
			hasSecondPage = true
			time.Sleep(pagedReadInterval)
			if listing, err := reader.ReadListing(t.Context(), nil); name != "Link" {
				assert.ErrorContains(t, err, "a total of 3", name)
			} else if assert.NotNil(t, listing) {
				assert.Len(t, listing.Peers, 3)
			}
		})
	}
}
