package directory

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOptOutNameIsFoundInsideOtherText(t *testing.T) {
	location := writeFile(t, "id,address\na1,192.0.2.2:9000\nnode #1,192.0.2.2:9000\n9000,h:9\n")
	for _, line := range []string{
		`"Acme (ticket #12)",192.0.2.2`, `"Acme # West",192.0.2.2 # 9000`, "Acme #12;192.0.2.2", "ip=192.0.2.2", "tcp:192.0.2.2:9000", "192.0.2.2:9000.",
		"net=192.0.2.0/24", "Acme->192.0.2.2", "192.0.2.2:", "[a1, c]\nnode #1", "id=a1\n\"node #1\" # by mail", "{c,a1}\nnode #1 # by mail", "id:a1.\nnode #1\nx:9000\n#9000",
	} {
		assert.Equal(t, "9000 [h:9] map[]", formatEntries(readListing(t, Reader{Location: location, OptOutPath: writeFile(t, line)})), line)
	}
	for _, line := range []string{"c #192.0.2.2", "#12 a1", `"# a1, 10.0.*"`, "c # 192.0.2.2", "tcp:192.0.2.2:9001", "192.0.2.2.example", "user@192.0.2.2", "192.0.2.0,9001"} {
		assert.Len(t, readListing(t, Reader{Location: location, OptOutPath: writeFile(t, line)}).Peers, 3, line)
	}
}

func TestOptOutNetworkInTwoFieldsIsRefused(t *testing.T) {
	for _, line := range []string{
		"192.0.2.0,24", `"192.0.2.128";"25"`, "192.0.2.0,192.0.2.255", "192.0.2.1\t192.0.2.255", "192.0.2.0 0.0.0.255", "2001:db8::,32", "2001:db8::,2001:db8::ffff", "ip=192.0.2.1-9",
	} {
		_, err := (&Reader{Location: writeFile(t, "a,h:1"), OptOutPath: writeFile(t, line)}).ReadListing(t.Context())
		assert.ErrorContains(t, err, "line 1 of", line)
	}
}

func TestSkippedRowOptsOutItsIDAndAliases(t *testing.T) {
	const validRows = "\nx,alias,h:2\nx,b,h:3\nx,kept,h:4\n"
	optOutPath, oversized := writeFile(t, "192.0.2.0/24"), strings.Repeat("x", maxFieldSize+1)
	for _, text := range []string{
		"name,id,address\nx,a,192.0.2.1:1,excess\nx,b,192.0.2.2:1,excess" + validRows,
		"name,id,address\nAcme, Inc,a,192.0.2.1:1\n#1 hub,b,192.0.2.2:1" + validRows,
		`[{"id":"a","address":"192.0.2.1:1","region":"` + oversized + `"},{"id":"b","address":["192.0.2.2:1","` + oversized + `"]},
		{"id":"alias","address":"h:2"},{"id":"b","address":"h:3"},{"id":"kept","address":"h:4"}]`,
	} {
		history := History{Peers: []AliasedPeer{{IDs: []string{"a", "alias"}}}}
		listing := readListing(t, Reader{Location: writeFile(t, text), OptOutPath: optOutPath})
		assert.Equal(t, 2, listing.Omissions.SkippedCount, text)
		history.AddOptOuts(listing)
		later := readListing(t, Reader{Location: writeFile(t, "name,id,address"+validRows), OptOutPath: optOutPath})
		assert.Regexp(t, `^kept [^;]*$`, formatEntries(history.RemoveOptedOut(listing)), text)
		assert.Regexp(t, `^kept [^;]*$`, formatEntries(history.RemoveOptedOut(later)), text)
	}
}

func TestOptOutNameIgnoresInvisibleAndDefangingCharacters(t *testing.T) {
	location := writeFile(t, "id,address\na\u200d1,node.example:9\na\u200d1,192.0.2.7:9\nb,h:9\n")
	for _, line := range []string{
		"\u200ea1", "a\u200d1", "\u202anode.example\u202c", "192.0.2.7\u2060:9", "192[.]0[.]2[.]7", "node[.]example[:]9", "[node.example]", "192.0.2.7%eth0", "ip:192.0.2.7",
		"Please exclude 192.0.2.7:9.",
	} {
		assert.Equal(t, "b [h:9] map[]", formatEntries(readListing(t, Reader{Location: location, OptOutPath: writeFile(t, line)})), line)
	}
}

func TestEachAddressOfOneValueIsDialedAndMatched(t *testing.T) {
	for _, cell := range []string{`"h:2,[::1]:3"`, `"h:2; [::1]:3"`, `h:2 [::1]:3`, `h:2|[::1]:3`, `"['h:2', '[::1]:3']"`, `"[""h:2"",""[::1]:3""]"`, `[h:2 [::1]:3]`, `"{h:2,[::1]:3}"`} {
		location := writeFile(t, "id,address,alternate_addresses\na,h:1,"+cell+"\nb,"+cell+"\nc,\"ws://h:4/?x=y:1,z:2\",[]\n")
		const kept = "c [ws://h:4/?x=y:1,z:2] map[]"
		assert.Equal(t, "a [h:1 h:2 [::1]:3] map[]; b [h:2 [::1]:3] map[]; "+kept, formatEntries(readListing(t, Reader{Location: location})), cell)
		assert.Equal(t, kept, formatEntries(readListing(t, Reader{Location: location, OptOutPath: writeFile(t, "::1")})), cell)
	}
}

func TestIDWithSeparatorsOptsOutBesideOtherColumns(t *testing.T) {
	for line, id := range map[string]string{
		`"relay one",2027-01-08`: "relay one", "relay one\t# by mail": "relay one", `"relay #3","by mail"`: "relay #3", "Acme; relay one #12": "relay one",
		`id="Acme, Inc" 2027`: "Acme, Inc", "ticket #5:2001:db8::1": "a", "ticket #1234:[2001:db8::1]:9000": "a",
	} {
		location := writeFile(t, "id,address\nb,h:2\n\""+id+"\",[2001:db8::1]:9000")
		assert.Equal(t, "b [h:2] map[]", formatEntries(readListing(t, Reader{Location: location, OptOutPath: writeFile(t, line)})), line)
	}
}

func listOptedOutIDs(t *testing.T, optOutText string, ids ...string) (optedOut []string) {
	t.Helper()
	var document strings.Builder
	for _, id := range ids {
		fmt.Fprintf(&document, "{\"id\":%q,\"address\":\"h:1\"}\n", id)
	}
	listing := readListing(t, Reader{Location: writeFile(t, document.String()), OptOutPath: writeFile(t, optOutText)})
	for _, entry := range listing.OptedOut {
		assert.True(t, listing.IsOptedOut(entry.ID), optOutText)
		optedOut = append(optedOut, entry.ID)
	}
	for _, entry := range listing.Peers {
		assert.False(t, listing.IsOptedOut(entry.ID), optOutText)
	}
	return optedOut
}

func TestIDWithSeparatorsOptsOutInsideAnyText(t *testing.T) {
	for _, id := range []string{"relay one", "Relay, Öne", "relay #3", "relay #a", `relay "one"`, "relay(1)", "relay[1]", "bob's", "a|b", "Acme Inc."} {
		for _, template := range []string{
			"id=%s", "[%s]", "%s (ticket #12)", "%s.", "'%s' 2027-01-08", "%s 2027-01-08", "“%s”", "- %s", "x\nPlease exclude %s and x # by mail\ny", "ticket #12: %s",
		} {
			line := fmt.Sprintf(template, strings.ToUpper(id))
			assert.Equal(t, []string{id}, listOptedOutIDs(t, line, id, "relay two"), line)
		}
		line := `"` + strings.ReplaceAll(id, `"`, `""`) + `",2027`
		assert.Equal(t, []string{id}, listOptedOutIDs(t, line, id, "relay two"), line)
	}
}

func TestIDInsideCommentOrLongerNameDoesNotOptOut(t *testing.T) {
	for _, text := range []string{"# relay 1", "x # relay 1", "relay 12", "relay 1.5", "relay 1-b", "my_relay 1", "relay,1", "relay\n1", "x #12"} {
		assert.Empty(t, listOptedOutIDs(t, text, "relay 1", "#12"), text)
	}
	ids := []string{"Acme relay", "relay 2", "Acme relay 2"}
	assert.Equal(t, ids[2:], listOptedOutIDs(t, "[Acme relay 2]", ids...))
	assert.Equal(t, ids[1:], listOptedOutIDs(t, "Acme relay 2 and relay 2", ids...))
}

func TestUnlistedIDWithSeparatorsOptsOutItsAlias(t *testing.T) {
	history := History{Peers: []AliasedPeer{{IDs: []string{"relay one", "a"}}}}
	listing := readListing(t, Reader{Location: writeFile(t, "a,h:1\nb,h:2"), OptOutPath: writeFile(t, "id=relay one")})
	assert.Equal(t, "b [h:2] map[]", formatEntries(history.RemoveOptedOut(listing)))
}

func TestAddressAfterFourDigitTicketNumberOptsOut(t *testing.T) {
	location := writeFile(t, "a,[2001:db8::1]:9000\nb,h:2")
	for line, expectedCount := range map[string]int{
		"ticket #1234:2001:db8::1": 1, "ticket #1234:2001:db8::/32, by mail": 1, "(ticket #1234:2001:db8::1).": 1,
		"x #2001:db8::1": 0, "x #2001:db8::/999": 0, "#1234:2001:db8::1": 0,
	} {
		assert.Len(t, readListing(t, Reader{Location: location, OptOutPath: writeFile(t, line)}).OptedOut, expectedCount, line)
	}
}
