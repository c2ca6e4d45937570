package directory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

const twoEntries = `[{"id":"a","address":"h:1"},{"id":"b","address":"h:2"}]`

func readEnvelopeError(t *testing.T, entriesPath, template, total string) error {
	t.Helper()
	document := strings.NewReplacer("ENTRIES", twoEntries, "TOTAL", total).Replace(template)
	_, err := (&Reader{Location: writeFile(t, document), EntriesPath: entriesPath}).ReadListing(t.Context())
	return err
}

func TestTotalAboveEntryCountIsRefused(t *testing.T) {
	entriesPaths := map[string]string{
		`{"data":{"total":TOTAL,"peers":ENTRIES}}`:                "data.peers",
		`{"result":{"meta":{"total":TOTAL},"Peers":ENTRIES}}`:     "result.Peers",
		`{"data":{"peers":{"totalCount":TOTAL,"nodes":ENTRIES}}}`: "data.peers.nodes",
		`{"hits":{"total":{"value":TOTAL},"hits":ENTRIES}}`:       "hits.hits",
		`{"response":{"numFound":TOTAL,"docs":ENTRIES}}`:          "response.docs",
		`{"total_relays":TOTAL,"relays":ENTRIES}`:                 "relays",
		`{"relayCount":"TOTAL","relays":ENTRIES}`:                 "relays",
		`{"result_info":{"total_count":TOTAL.0},"peers":ENTRIES}`: "",
	}
	for _, name := range []string{"recordsTotal", "total_rows", "totalSize", "@odata.count", "hydra:totalItems", "nbHits", "peer_count", "number_of_nodes", "totalRecordCount"} {
		entriesPaths[`{"peers":ENTRIES,"`+name+`":TOTAL}`] = ""
	}
	for template, entriesPath := range entriesPaths {
		assert.ErrorContains(t, readEnvelopeError(t, entriesPath, template, "4"), "entries follow the first 2", template)
		assert.NoError(t, readEnvelopeError(t, entriesPath, template, "2"), template)
	}
}

func TestTotalOfOtherObjectsIsIgnored(t *testing.T) {
	for _, fields := range []string{`"errors":{"count":9}`, `"total_links":9`, `"dial_count":9`, `"size":9`, `"total_time":9`, `"total":"NaN"`} {
		assert.NoError(t, readEnvelopeError(t, "data.peers", `{"data":{"peers":ENTRIES,`+fields+`}}`, ""), fields)
	}
}

func TestFullPageWithoutSignOfEndIsRefused(t *testing.T) {
	for _, fields := range []string{`"limit":2`, `"offset":0,"limit":2,"count":2`, `"limit":2,"peer_count":2`, `"limit":2,"meta":{"result_count":2}`, `"meta":{"page":1,"per_page":2}`} {
		assert.ErrorContains(t, readEnvelopeError(t, "", `{"peers":ENTRIES,`+fields+`}`, ""), "page is full", fields)
	}
	for _, fields := range []string{`"limit":3`, `"limit":2,"total":2`, `"limit":2,"next":null`, `"page_size":2,"pages":1`} {
		assert.NoError(t, readEnvelopeError(t, "", `{"peers":ENTRIES,`+fields+`}`, ""), fields)
	}
}

func TestContentRangeAboveEntryCountIsRefused(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Range", "items 0-1"+r.URL.Path)
		_, _ = fmt.Fprint(w, twoEntries)
	}))
	defer server.Close()
	assert.Len(t, readListing(t, Reader{Location: server.URL + "/2"}).Peers, 2)
	_, err := (&Reader{Location: server.URL + "/4"}).ReadListing(t.Context())
	assert.ErrorContains(t, err, "entries follow the first 2")
}

func TestSummaryTotalOrFlagOfPartialListIsRefused(t *testing.T) {
	for _, fields := range []string{
		`"stats":{"total":4}`, `"meta":{"summary":{"total_peers":4,"returned":2}}`, `"statistics":{"peers":{"total":4,"count":2}}`, `"window":{"total":4,"returned":2}`,
		`"last":false,"size":2`, `"isLastPage":false`, `"page":{"is_last":false}`, `"end_of_stream":false`, `"complete":false`, `"incomplete_results":true`,
		`"moreDataAvailable":true`, `"has_more_items":true`, `"first":false,"last":true`, `"pageInfo":{"hasPreviousPage":true,"hasNextPage":false}`, `"maxResults":2`,
	} {
		assert.ErrorContains(t, readEnvelopeError(t, "", `{"peers":ENTRIES,`+fields+`}`, ""), "join all pages", fields)
		assert.ErrorContains(t, readEnvelopeError(t, "data.peers", `{"data":{"peers":ENTRIES,`+fields+`}}`, ""), "join all pages", fields)
	}
}

func TestCompleteListWithSummaryOrFlagIsAccepted(t *testing.T) {
	for _, fields := range []string{
		`"stats":{"total":2}`, `"stats":{"total":9,"reachable":2}`, `"stats":{"total":9,"by_state":{"online":2}}`, `"stats":{"total":9},"total":2`,
		`"stats":{"total":9},"has_more":false`, `"stats":{"dials":{"total":9},"total_links":9}`, `"errors":{"stats":{"total":9}}`, `"latency":{"count":2,"total":90}`,
		`"first":true,"last":true,"limit":2`, `"last":"2027-01-01"`, `"crawl":{"last":false,"complete":false}`, `"incomplete_results":false`,
	} {
		assert.NoError(t, readEnvelopeError(t, "", `{"peers":ENTRIES,`+fields+`}`, ""), fields)
	}
}

func TestLaterPageIsRefused(t *testing.T) {
	for _, fields := range []string{
		`"page":2,"per_page":2,"last":true`, `"offset":20,"limit":2,"is_last":true`, `"page":2,"has_more":false`, `"meta":{"offset":20,"limit":50}`,
		`"previous":"/?page=1","next":null`, `"stats":{"total":4,"num_results":2}`, `"stats":{"total":4,"unreachable":2},"took":2`,
	} {
		assert.ErrorContains(t, readEnvelopeError(t, "", `{"peers":ENTRIES,`+fields+`}`, ""), "join all pages", fields)
	}
	for _, fields := range []string{`"page":1,"last":true`, `"page":2,"total":2`, `"offset":0,"limit":50`, `"offset":3600`, `"previous":"/crawls/7"`, `"previous":null,"next":null`} {
		assert.NoError(t, readEnvelopeError(t, "", `{"peers":ENTRIES,`+fields+`}`, ""), fields)
	}
}
