package directory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOptOutOfSeveralHostsIsNotIgnored(t *testing.T) {
	location := writeFile(t, "id,address\na,node.example:9000\nb,h:9\n")
	for _, line := range []string{
		"192.0.2.0 / 24", "a,192.0.2.0 / 24 by mail", "2001:db8:: / 32", "192.0.2.1 - 20", "192.0.2.1 to 20;by mail", "192.0/16", "192.0.", "2001:db8/32",
		"2001:db8:1:2:3:4:5:1-2001:db8:1:2:3:4:5:9", "2001:DB8:1:2:0:0:0:0 - 2001:DB8:1:2:ffff:ffff:ffff:ffff", "node.example:8000 - 9000",
		"10.0.2", "- 10.0.2", "10.0.2,10.0.3", "192.0.2.7,198.51.100",
	} {
		_, err := (&Reader{Location: location, OptOutPath: writeFile(t, line)}).ReadListing(t.Context())
		assert.ErrorContains(t, err, "line 1 of", line)
	}
	for _, line := range []string{"node.example:9000/tcp", "node.example/", "node.example:7000,8000, 9000"} {
		assert.Equal(t, "b [h:9] map[]", formatEntries(readListing(t, Reader{Location: location, OptOutPath: writeFile(t, line)})), line)
	}
}

func TestOptOutLineAcceptsDateOrVersion(t *testing.T) {
	location := writeFile(t, "id,address\na,192.0.2.7:9\nb,h:9\n")
	for _, line := range []string{
		"192.0.2.7;08.01.27", "08.01.27;192.0.2.7", "a;8.1.", "192.0.2.7,Geth 1.13.5", "192.0.2.7.", "192.0.2.7 - 20 January",
		"192.0.2.7 - 2027-01-08", "192.0.2.7 / 08.01.27", "192.0.2.7,12:30:00 - 13:30:00", "192.0.2.7:9,2027",
	} {
		assert.Equal(t, "b [h:9] map[]", formatEntries(readListing(t, Reader{Location: location, OptOutPath: writeFile(t, line)})), line)
	}
}

func TestInvalidOptOutLineFailsReadingButNotStartup(t *testing.T) {
	reader := Reader{Location: writeFile(t, "a,h:1"), OptOutPath: writeFile(t, "192.0.2.*")}
	require.NoError(t, reader.Validate())
	_, err := reader.ReadListing(t.Context())
	require.ErrorContains(t, err, "line 1 of")
	reader.OptOutPath += "-missing"
	require.ErrorContains(t, reader.Validate(), "opt-out list")
}

func TestArraysOfDifferentLengthsGiveEachHostEveryPort(t *testing.T) {
	for entry, expected := range map[string]string{
		`{"host":["x"],"port":[1,2]}`:                             "x:1 x:2",
		`{"host":["x","y"],"port":[1]}`:                           "x:1 y:1",
		`{"host":["x","y"],"port":[1,2,3]}`:                       "x:1 x:2 x:3 y:1 y:2 y:3",
		`{"host":["x",null],"port":[1,2]}`:                        "x:1",
		`[{"host":["x"],"port":[1,2]},{"host":["y"],"port":[3]}]`: "x:1 x:2 y:3",
	} {
		listing := readListing(t, Reader{Location: writeFile(t, `[{"id":"a","a":`+entry+`}]`), Fields: parseFields("address=a.host,port=a.port")})
		assert.Equal(t, "a ["+expected+"] map[]", formatEntries(listing), entry)
	}
}

func TestCursorOfLastPageIsAccepted(t *testing.T) {
	const lastPage = `{"peers":[{"id":"a","address":"h:1"}],%s}`
	for _, envelope := range []string{`"prev_cursor":"x"`, `"meta":{"previousPageToken":"x"}`, `"cursor":"x","next":null`, `"Marker":"x","IsTruncated":false`} {
		_, err := (&Reader{Location: writeFile(t, fmt.Sprintf(lastPage, envelope))}).ReadListing(t.Context())
		assert.NoError(t, err, envelope)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Fprintf(w, lastPage, map[string]string{"/1": `"next":"/2"`, "/2": `"cursor":"x"`, "/3": `"next":null,"next_cursor":"x"`}[r.URL.Path])
	}))
	defer server.Close()
	assert.Len(t, readListing(t, Reader{Location: server.URL + "/1"}).Peers, 1)
	_, err := (&Reader{Location: server.URL + "/3"}).ReadListing(t.Context())
	require.ErrorContains(t, err, `"next_cursor" shows`)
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
