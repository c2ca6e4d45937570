package directory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"gossipmap/gossip"
	"gossipmap/internal/platform/codec"
)

func writeFile(t testing.TB, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "peers")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func readListing(t testing.TB, reader Reader) gossip.Directory {
	t.Helper()
	listing, err := reader.ReadListing(t.Context(), nil)
	require.NoError(t, err)
	return *listing
}

func TestFormatsGiveEqualListings(t *testing.T) {
	const clean = "id,address,region\n007,h:1,europe\nü,h:2,\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	require.NoError(t, err)
	expected := gossip.Directory{Peers: []gossip.DirectoryEntry{{ID: "007", Address: "h:1", Region: "europe"}, {ID: "ü", Address: "h:2"}}}
	for name, content := range map[string]string{
		"object":          `{"peers":[{"id":"007","address":"h:1","region":"europe"},{"id":"ü","address":"h:2","region":null}],"crawler":1}`,
		"array with BOM":  "\ufeff\r\n" + `[{"ID":"007","Address":"h:1","region":"europe"},{"id":"ü","address":"h:2"}]`,
		"clean":           clean,
		"title":           "Crawl of 1 May, 12:00\n\nPeers\n" + strings.ReplaceAll(clean, ",", ";"),
		"concatenated":    clean + clean,
		"UTF-16":          utf16,
		"carriage return": strings.ReplaceAll(clean, "\n", "\r"),
		"no header":       "007  h:1 europe\nü h:2\n",
		"index column":    ",id,address,region\n0,007,h:1,europe\n1,ü,h:2,\n",
		"spreadsheet":     "\ufeffsep=;\r\n# a, \"b, c\r\nRegion; Address ;ID;\r\n;;;\r\n\r\n\"europe\"; \"h:1\";007;\r\n;h:2;ü\r\n",
	} {
		expected.Omissions.MergedCount = map[string]int{"concatenated": 2}[name]
		require.Equal(t, expected, readListing(t, Reader{Location: writeFile(t, content)}), name)
	}
}

func TestInvalidEntriesAreSkippedAndIDsMerged(t *testing.T) {
	long := strings.Repeat("x", maxFieldSize+1)
	listing := readListing(t, Reader{Location: "file://" + writeFile(t, `[{"id":"a","address":"h:1","client":"geth","port":30303},
		{"id":"b"}, {"address":"h:2"}, 7, null, {"id":["c"],"address":"h:3"}, {"id":"`+long+`","address":"h:4"},
		{"id":"a","address":"h:5","alternate_addresses":["h:1","h:6"],"region":"asia","client":"besu","record":"`+long+`"}]`)})
	entry := gossip.DirectoryEntry{
		ID: "a", Address: "h:1", Region: "asia", AlternateAddresses: []string{"h:5", "h:6"},
		Attributes: map[string]string{"client": "geth", "port": "30303"},
	}
	moved := gossip.PeerDescription{Region: "asia", Attributes: map[string]string{"client": "besu", "port": "30303"}}
	entry.AlternateDescriptions = []gossip.PeerDescription{moved, moved}
	require.Equal(t, gossip.Directory{
		Peers:     []gossip.DirectoryEntry{entry},
		Omissions: gossip.DirectoryOmissions{SkippedCount: 6, SkipReason: "entry 1 has no address", MergedCount: 1, DroppedAttributeCount: 1},
	}, listing)
	for failureCount, expected := range []string{"h:1", "h:5", "h:6", "h:1"} {
		require.Equal(t, expected, entry.SelectAddress(failureCount).Address)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	var manyEntries strings.Builder
	for index := range MaxEntryCount + 1 {
		fmt.Fprintf(&manyEntries, "%d,h:1\n", index)
	}
	oversized := writeFile(t, "")
	require.NoError(t, os.Truncate(oversized, maxDocumentSize+1))
	for expected, location := range map[string]string{
		"is empty":              writeFile(t, " \n"),
		"HTML":                  writeFile(t, "<html>"),
		"invalid JSON":          writeFile(t, `{"peers":[{"id":"a"`),
		`no "peers" array`:      writeFile(t, `{"nodes":[]}`),
		"invalid CSV":           writeFile(t, "a,h:1\n\"b,h:2"),
		"line 2 is not UTF-8":   writeFile(t, "a,h:1\n\xfc,h:2"),
		"expected a header":     writeFile(t, "node,ip\na,h:1"),
		"line 2 has no address": writeFile(t, "id,address\na,\nb,\n"),
		"limit of 125000 ids":   writeFile(t, manyEntries.String()),
		"limit of 67108864":     oversized,
		"not a regular file":    t.TempDir(),
		"no such file":          filepath.Join(t.TempDir(), "\xff"),
		"expected an http":      "ftp://localhost/peers",
	} {
		_, err := (&Reader{Location: location}).ReadListing(t.Context(), nil)
		require.ErrorContains(t, err, expected)
		require.True(t, utf8.ValidString(err.Error()))
	}
}

func TestOnlyChangesAreReturned(t *testing.T) {
	path := writeFile(t, "")
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		content, _ := os.ReadFile(path)
		writer.Header().Set("ETag", fmt.Sprintf(`"%x"`, content))
		http.ServeFile(writer, request, path)
	}))
	defer server.Close()
	for _, location := range []string{path, server.URL} {
		reader := Reader{Location: location}
		for index, content := range []string{"a,h:1", "a,h:1", "b,h:1", "b,h:1"} {
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			listing, err := reader.ReadListing(t.Context(), nil)
			require.NoError(t, err)
			require.Equal(t, index%2 == 0, listing != nil)
		}
	}
}

func TestStoredEntryKeepsItsEncoding(t *testing.T) {
	stored, err := codec.Marshal(map[string]string{"id": "a", "address": "h:1", "region": ""})
	require.NoError(t, err)
	var entry gossip.DirectoryEntry
	require.NoError(t, codec.Unmarshal(stored, &entry))
	encoded, err := codec.Marshal(entry)
	require.NoError(t, err)
	require.Equal(t, stored, encoded)
}
