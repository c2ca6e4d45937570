package directory

import (
	"strings"
	"testing"

	"gossipmap/internal/platform/knownbug"
)

func TestKnownBugTotalBesideNestedEntriesIsIgnored(t *testing.T) {
	path := writeFile(t, `{"data":{"total":4,"peers":[{"id":"a","address":"h:1"},{"id":"b","address":"h:2"}]}}`)
	_, err := (&Reader{Location: path, EntriesPath: "data.peers"}).ReadListing(t.Context())
	knownbug.RequireSymptom(t, "client-24", err == nil, "reading 2 of 4 entries returned the error %v", err)
}

func TestKnownBugTrailingCommentBecomesPartOfTheAddress(t *testing.T) {
	listing := readListing(t, Reader{Location: writeFile(t, "id,address\na,h:1  # bootstrap\nb,h:2\n")})
	knownbug.RequireSymptom(t, "client-25", strings.Contains(formatEntries(listing), "bootstrap"), "the entries are %s", formatEntries(listing))
}
