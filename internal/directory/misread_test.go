package directory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEachHostGetsItsOwnPort(t *testing.T) {
	for entry, expected := range map[string]string{
		`"a":[{"host":"x","port":1},{"port":2,"host":"y"}]`:           "a [x:1 y:2] map[]; ",
		`"a":[{"host":["x","y"],"port":1},{"host":"z","port":[2,3]}]`: "a [x:1 y:1 z:2 z:3] map[]; ",
		`"a":{"host":["x","y"],"port":[1,2]}`:                         "a [x:1 y:2] map[]; ",
		`"a":{"host":["x","y"],"port":1}`:                             "a [x:1 y:1] map[]; ",
		`"a":[{"host":"x"},{"host":"y","port":2}]`:                    "",
	} {
		path := writeFile(t, `[{"id":"a",`+entry+`},{"id":"b","a":{"host":"h","port":9}}]`)
		listing := readListing(t, Reader{Location: path, Fields: parseFields("address=a.host,port=a.port")})
		assert.Equal(t, expected+"b [h:9] map[]", formatEntries(listing), entry)
		assert.Equal(t, 2, len(listing.Peers)+listing.Omissions.SkippedCount, entry)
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
	_, err := (&Reader{Location: server.URL + "/0?more"}).ReadListing(t.Context())
	require.ErrorContains(t, err, `"has_more" shows`)
}

func TestEverySignOfFurtherPagesIsRefused(t *testing.T) {
	for envelope, isComplete := range map[string]bool{
		`"cursor":"x"`: false, `"continuation_token":"x"`: false, `"page":1,"total_pages":3`: false, `"total":2`: false,
		`"meta":{"current_page":1,"last_page":3}`: false, `"paging":{"next":{"after":"x"}}`: false, `"IsTruncated":true`: false,
		`"links":[{"rel":"next","href":"/2"}]`: false, `"meta":{"totalElements":2}`: false, `"@odata.nextLink":"/2"`: false,
		`"page":1,"total_pages":1,"total":1`: true, `"pageInfo":{"endCursor":"x","hasNextPage":false}`: true,
		`"links":[{"rel":"self","href":"/1"}]`: true, `"errors":{"count":7}`: true, `"cursor":null`: true,
	} {
		_, err := (&Reader{Location: writeFile(t, `{"peers":[{"id":"a","address":"h:1"}],`+envelope+`}`)}).ReadListing(t.Context())
		if isComplete {
			assert.NoError(t, err, envelope)
		} else {
			assert.ErrorContains(t, err, "entries follow the first 1", envelope)
		}
	}
}

func TestAmbiguousRowIsCountedAsSkipped(t *testing.T) {
	for text, expected := range map[string]string{
		"name,id,address\n# a note, with, commas\n#1 hub,a,h:1\n,b,h:2\n": "line 3 starts with #",
		"id address region client\na h:1  besu\nb h:2\n":                  "line 2 has 3 of 4 fields",
		"id,address\n#a,h:1\nb,h:2\n":                                     "^$",
	} {
		listing := readListing(t, Reader{Location: writeFile(t, text)})
		assert.Equal(t, "b [h:2] map[]", formatEntries(listing))
		assert.Regexp(t, expected, listing.Omissions.SkipReason)
	}
	for text, expected := range map[string]string{"name,id\n#1 hub,a\nx,b\n": "line 2", "id region client\nb x y\na  besu\n": "line 3"} {
		_, err := ReadAttributeFile(strings.NewReader(text), "")
		assert.ErrorContains(t, err, expected)
	}
}

func TestOptOutLineExcludesItsPeerOrIsRefused(t *testing.T) {
	location := writeFile(t, "id,address\na,192.0.2.2:9\nb,node.example:9\n")
	for _, line := range []string{
		"/ip4/192.0.2.0/ipcidr/24", "192.0.2.1-192.0.2.9", "192.0.2.1-9", "192.0.2.0 - 192.0.2.255", "192.0.2.1 to 192.0.2.9", "192.0.2.*", "192.0.2.x",
		"192.0.2.2:*", "192.0.2.2:1-10", "192.0.2", "192.0.2.0 255.255.255.0", "192.0.2.0 /24", "192.0.2/24", "*.example", ".example", "node.example:*",
		"2001:db8::*", "2001:db8::1-2001:db8::9", "/p2p/a",
	} {
		_, err := (&Reader{Location: location, OptOutPath: writeFile(t, "c\n"+line)}).ReadListing(t.Context())
		assert.ErrorContains(t, err, "line 2 of", line)
	}
	for _, text := range []string{
		"192.0.2.2# by mail", "a#by mail", "c\n\ufeff192.0.2.2", "- '192.0.2.2'", "192.0.2.2,08.01.2027 12:30:00,v1.2.3 - by mail", "[192.0.2.2]\n1.2.3.4.example\n/base64/id=",
	} {
		assert.Equal(t, "b [node.example:9] map[]", formatEntries(readListing(t, Reader{Location: location, OptOutPath: writeFile(t, text)})), text)
	}
}
