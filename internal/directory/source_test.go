package directory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestErrorsHaveNoCredential(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Empty(t, request.Referer())
		switch request.URL.Query().Get("case") {
		case "redirect":
			http.Redirect(writer, request, request.URL.String(), http.StatusFound)
		case "location":
			writer.Header().Set("Location", "/%zz?"+request.URL.RawQuery)
			writer.WriteHeader(http.StatusFound)
		case "echo":
			_, _ = fmt.Fprint(writer, "error: invalid key ", request.URL.Query().Get("api_key"))
		default:
			writer.WriteHeader(http.StatusForbidden)
		}
	}))
	location := strings.Replace(server.URL, "//", "//SECRET1:SECRET2@", 1) + "/SECRET3/peers?api_key=SECRET4"
	requireError := func(location, expected string) {
		_, err := (&Reader{Location: location}).ReadListing(t.Context())
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "SECRET")
	}
	requireError(location, "returned 403 Forbidden")
	requireError(location+"&case=redirect", "redirects")
	requireError(location+"&case=echo", "expected a header")
	requireError(location+"&case=location", "Location")
	requireError("x"+location, "expected an http")
	requireError("peers?api_key=SECRET4", "no such file")
	server.Close()
	requireError(location, "refused")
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
		"earlier page":          server.URL + "/loop",
		`"nextpagetoken" shows`: server.URL + "/cursor",
		`"total" shows`:         server.URL + "/count",
		"another scheme":        server.URL + "/scheme",
		`"next" shows`:          writeFile(t, `{"next":"/peers?page=2","peers":[{"id":"a","address":"h:1"}]}`),
	} {
		_, err := (&Reader{Location: location}).ReadListing(t.Context())
		require.ErrorContains(t, err, expected)
	}
}

func TestOptOutMatchesEverySpelling(t *testing.T) {
	for _, test := range [][2]string{
		{"[2001:db8::1]:9000", "[2001:DB8:0:0:0:0:0:1]:9000"},
		{"[::ffff:192.0.2.7]:9000", "192.0.2.7:09000"},
		{"192.0.2.7:9000", "::ffff:192.0.2.0/120"},
		{"192.000.002.007:9000", "192.0.2.7"},
		{"[fe80::1%eth0]:9000", "fe80::1"},
		{"node.example.:9000", "Node.Example"},
		{"enode://ab@192.0.2.7:30303?discport=0", "enode://ab@192.0.2.7:30303"},
		{"192.0.2.7:30303", "enode://ab@192.0.2.7:30303?discport=1"},
		{"enode://AB@192.0.2.8:1", "enode://ab@192.0.2.7:30303"},
		{"/ip4/192.0.2.7/tcp/4001/p2p/Qa", "192.0.2.0/24"},
		{"/dns4/node.example/tcp/4001", "node.example:4001"},
		{"02ab@192.0.2.7:9735", "192.0.2.7"},
	} {
		listing := readListing(t, Reader{Location: writeFile(t, "kept,198.51.100.7:9000\na,"+test[0]), OptOutPath: writeFile(t, test[1])})
		require.Equal(t, "kept [198.51.100.7:9000] map[]", formatEntries(listing), test)
	}
}

func TestURLWithoutSchemeIsNotRepeatedInError(t *testing.T) {
	for _, location := range []string{
		"crawler:secret@crawler.invalid:80/peers", "crawler.invalid/v3/secret", "//secret@crawler.invalid", "https:/crawler.invalid/secret",
	} {
		_, err := (&Reader{Location: location}).ReadListing(t.Context())
		require.Error(t, err)
		require.NotContains(t, err.Error(), "secret")
		require.ErrorContains(t, err, "no such file")
	}
}
