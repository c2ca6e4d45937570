package directory

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/directory/optout"
)

func readOptOutEntries(t testing.TB, text string) []string {
	t.Helper()
	entries, err := (&optout.File{Path: writeFile(t, text)}).ReadEntries()
	require.NoError(t, err, text)
	return entries
}

func readWithOptOuts(t testing.TB, location, optOutText string) gossip.Directory {
	t.Helper()
	listing, err := (&Reader{Location: location}).ReadListing(t.Context(), readOptOutEntries(t, optOutText))
	require.NoError(t, err)
	return *listing
}

func TestOptOutEntryMatchesOnlyItsPeers(t *testing.T) {
	location := writeFile(t, "id,address\nrelay one,192.0.2.1:9\n0xAB,192.0.2.2:9\nb,h:2\nskipped,\n")
	unmatched := []string{"192.0.2.1:10", "192.0.3.0/24", "b:x", "relay", "relay one b", "user@192.0.2.1"}
	listing := readWithOptOuts(t, location, "ab\n192.0.2.2\nskipped\n\""+strings.Join(unmatched, "\"\n\"")+"\"")
	assert.Equal(t, "relay one [192.0.2.1:9] map[]; b [h:2] map[]", formatEntries(listing))
	assert.Equal(t, unmatched, listing.UnmatchedOptOuts)
}

func TestChangedOptOutListAppliesToUnchangedDirectory(t *testing.T) {
	reader := Reader{Location: writeFile(t, "a,h:1\nb,h:2\n")}
	for _, entries := range [][]string{nil, {"a"}, nil} {
		listing, err := reader.ReadListing(t.Context(), entries)
		require.NoError(t, err)
		require.Len(t, listing.Peers, 2-len(entries))
	}
}

func TestNumberSignInRowHidesNoOptOut(t *testing.T) {
	for _, rows := range []string{"a,h:1,#N/A,192.0.2.2:1", "a,h:1,zone #A,192.0.2.2:1", "a,h:1,,\na,h:1,zone # A,192.0.2.2:1", "a,h:1,,\na,#N/A,,192.0.2.2:1"} {
		location := writeFile(t, "id,address,region,alternate_addresses\nb,h:2,,\n"+rows)
		assert.Equal(t, "b [h:2] map[]", formatEntries(readWithOptOuts(t, location, "192.0.2.2")), rows)
	}
}

func TestOptOutList(t *testing.T) {
	location := writeFile(t, `a,h:1
my node,h:2
c,h:3
c,Host.example:4
d,192.0.2.9:5
e,enode://key@[2001:db8::1]:6?discport=7
f,198.51.100.1:7
kept,198.51.100.1:8`)
	optOut := "\ufeffa # kept\r\n\"my node\"\r\n\r\nhost.example\r\n192.0.2.0/24\r\n2001:DB8:0::1\r\n\"198.51.100.1:7\""
	listing := readWithOptOuts(t, location, optOut)
	require.Equal(t, []gossip.DirectoryEntry{{ID: "kept", Address: "198.51.100.1:8"}}, listing.Peers)
	require.Equal(t, 6, listing.Omissions.OptOutCount)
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
		{"enode://ab12@192.0.2.7:30303", "0xAB12"},
		{"/ip4/192.0.2.7/tcp/4001/p2p/Qa", "/p2p/Qa"},
		{"192.0.2.7:9000", "\u200e192.0.2.7\u2060:9000"},
		{"192.0.2.7:9000", "0xA"},
		{"02ab@192.0.2.7:9735", "192.0.2.7"},
	} {
		listing := readWithOptOuts(t, writeFile(t, "kept,198.51.100.7:9000\na,"+test[0]), test[1])
		require.Equal(t, "kept [198.51.100.7:9000] map[]", formatEntries(listing), test)
	}
}

func TestSkippedRowOptsOutItsIDAndAliases(t *testing.T) {
	const validRows = "\nx,alias,h:2\nx,b,h:3\nx,kept,h:4\n"
	optOutText, oversized := "192.0.2.0/24", strings.Repeat("x", maxFieldSize+1)
	for _, text := range []string{
		"name,id,address\nx,a,192.0.2.1:1,excess\nx,b,192.0.2.2:1,excess" + validRows,
		"name,id,address\nAcme, Inc,a,192.0.2.1:1\n#1 hub,b,192.0.2.2:1" + validRows,
		`[{"id":"a","address":"192.0.2.1:1","region":"` + oversized + `"},{"id":"b","address":["192.0.2.2:1","` + oversized + `"]},
		{"id":"alias","address":"h:2"},{"id":"b","address":"h:3"},{"id":"kept","address":"h:4"}]`,
	} {
		history := History{Peers: []AliasedPeer{{IDs: []string{"a", "alias"}}}}
		listing := readWithOptOuts(t, writeFile(t, text), optOutText)
		assert.Equal(t, 2, listing.Omissions.SkippedCount, text)
		history.AddOptOuts(listing)
		later := readWithOptOuts(t, writeFile(t, "name,id,address"+validRows), optOutText)
		assert.Regexp(t, `^kept [^;]*$`, formatEntries(history.RemoveOptedOut(listing)), text)
		assert.Regexp(t, `^kept [^;]*$`, formatEntries(history.RemoveOptedOut(later)), text)
	}
}

func TestEachAddressOfOneValueIsDialedAndMatched(t *testing.T) {
	for _, cell := range []string{`"h:2,[::1]:3"`, `"h:2; [::1]:3"`, `h:2 [::1]:3`, `h:2|[::1]:3`, `"['h:2', '[::1]:3']"`, `"[""h:2"",""[::1]:3""]"`, `[h:2 [::1]:3]`, `"{h:2,[::1]:3}"`} {
		location := writeFile(t, "id,address,alternate_addresses\na,h:1,"+cell+"\nb,"+cell+",\nc,\"ws://h:4/?x=y:1,z:2\",[]\n")
		const kept = "c [ws://h:4/?x=y:1,z:2] map[]"
		assert.Equal(t, "a [h:1 h:2 [::1]:3] map[]; b [h:2 [::1]:3] map[]; "+kept, formatEntries(readListing(t, Reader{Location: location})), cell)
		assert.Equal(t, kept, formatEntries(readWithOptOuts(t, location, "::1")), cell)
	}
}

func TestOptOutOutlastsItsRowUntilTheListOmitsIt(t *testing.T) {
	var history History
	countPeers := func(rows, optOut string) int {
		listing := readWithOptOuts(t, writeFile(t, rows), optOut)
		history.AddOptOuts(listing)
		require.False(t, history.AddOptOuts(listing))
		return len(history.RemoveOptedOut(listing).Peers)
	}
	require.Zero(t, countPeers("a,x:1\na,y:1", "x"))
	require.Zero(t, countPeers("a,y:1", "x"))
	require.Equal(t, 1, countPeers("a,y:1\nb,y:2", "x"))
	require.Equal(t, 1, countPeers("a,y:1", "z"))
	require.Empty(t, history.OptOutAddresses)
}
