package directory

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCommentsAreNotData(t *testing.T) {
	expected := readListing(t, Reader{Location: writeFile(t, "a,h:1\nb,h:2,europe\n")})
	for _, text := range []string{
		"id,address,region\na,h:1  # bootstrap\nb,h:2,europe # old, \"slow\n",
		"id,address,region # 2 peers, by hand\na,h:1 # bootstrap, old\nb,h:2,europe #slow\n",
		"  # peers; all of them\nid,address,region\n  # c,h:3\n\t#d,h:4\na,h:1 #bootstrap\nb,h:2,europe\t#\n",
		"a,h:1# bootstrap\nb,h:2,europe ## old",
		"a,h:1,# bootstrap\nb,h:2,europe, # old\n",
		"\"a\",\"h:1\" # bootstrap\n\"b\",\"h:2\",\"europe\" # old\n",
		"a h:1 # bootstrap, old\n   # c h:3\nb h:2 europe #old and slow\n",
		"id address region client\na h:1\t# bootstrap\nb h:2 europe    # old\n",
		"id address region client\na h:1   #bootstrap node\nb h:2 europe\n",
		"id\taddress\tregion\tclient\na\th:1\t# bootstrap\nb\th:2\teurope\t# old\n",
	} {
		assert.Equal(t, expected, readListing(t, Reader{Location: writeFile(t, text)}), text)
	}
	listing := readListing(t, Reader{Location: writeFile(t, "id,ip,port\na,h,1 #bootstrap\nb,h,2 # 5\n"), Fields: parseFields("address=ip,port=port")})
	assert.Equal(t, "a [h:1] map[]; b [h:2] map[]", formatEntries(listing))

	attributes, err := ReadAttributeFile(strings.NewReader("id,client\n  # b,besu\na,geth  # by mail\n"), "")
	require.NoError(t, err)
	assert.Equal(t, map[string]map[string]string{"a": {"client": "geth"}}, attributes)
}

func TestNumberSignInValueIsData(t *testing.T) {
	for text, expected := range map[string]string{
		"address,id\nh:1,node #1\nh:2,node # 2\n":                   "node #1 [h:1] map[]; node # 2 [h:2] map[]",
		"id,name,address\na,Acme # West,h:1\n":                      "a [h:1] map[name:Acme # West]",
		"id,address,name\na,h:1,\"x \"\" # y\n # z\"\nb,h:2,C# z\n": "a [h:1] map[name:x \" # y # z]; b [h:2] map[name:C# z]",
		"id address color\na ws://h:1/#x #ff0000\n":                 "a [ws://h:1/#x] map[color:#ff0000]",
		"id\taddress\t# of links\na\th:1\t5\n":                      "a [h:1] map[# of links:5]",
		"peer #,id,address\n1,a,h:1\n":                              "a [h:1] map[peer #:1]",
	} {
		assert.Equal(t, expected, formatEntries(readListing(t, Reader{Location: writeFile(t, text)})), text)
	}
}

func TestNumberSignHidesNoOptOut(t *testing.T) {
	for _, row := range []string{"a,h:1,#N/A,192.0.2.2:1,geth", "a,h:1,#N/A,192.0.2.2:1", `a,h:1,"eu #west",192.0.2.2:1,geth`} {
		location := writeFile(t, "id,address,region,alternate_addresses,client\nb,h:2,,,\n"+row)
		assert.Equal(t, "b [h:2] map[]", formatEntries(readListing(t, Reader{Location: location, OptOutPath: writeFile(t, "192.0.2.2")})), row)
	}
	for _, line := range []string{"ticket #12: a", "ticket #12. a", "ticket #12-3 a"} {
		assert.Equal(t, "b [h:2] map[]", formatEntries(readListing(t, Reader{Location: writeFile(t, "a,h:1\nb,h:2"), OptOutPath: writeFile(t, line)})), line)
	}
}

func TestNumberSignInHeaderNameIsData(t *testing.T) {
	for text, expected := range map[string]string{
		"id,address,peer # total,client\na,h:1,5,geth\n":                  "client:geth peer # total:5",
		"Peers\nid;address;peer # total;client # a, b\na;h:1;5;geth\n":    "client:geth peer # total:5",
		"my peer # total,id,address\n5,a,h:1\n":                           "my peer # total:5",
		"\tid\taddress\tAS #\tclient\n0\ta\th:1\t5\tgeth\n":               "as #:5 client:geth",
		"id,address,AS #\na,h:1,5\nid,address,AS #\n":                     "as #:5",
		"Peers # id, address\nid,address\na,h:1\n":                        "",
		"id address # id, address\na h:1\n":                               "",
		"id,address #\na,h:1\n":                                           "",
		"id,address,\"client\" #\na,h:1,geth\n":                           "client:geth",
		"id,address,client # later: version, region\na,h:1,geth, # old\n": "client:geth",
		"id,address,\"x # y\" # by hand, old\na,h:1,5\n":                  "x # y:5",
	} {
		assert.Equal(t, "a [h:1] map["+expected+"]", formatEntries(readListing(t, Reader{Location: writeFile(t, text)})), text)
	}
	listing := readListing(t, Reader{Location: writeFile(t, "address,node # id\nh:1,a\n"), Fields: parseFields("id=node # id")})
	assert.Equal(t, "a [h:1] map[]", formatEntries(listing))

	attributes, err := ReadAttributeFile(strings.NewReader("id,peer # total,AS #\na,5,7\n"), "")
	require.NoError(t, err)
	assert.Equal(t, map[string]map[string]string{"a": {"peer # total": "5", "as #": "7"}}, attributes)
}

func TestTicketNumberOptsOutNoPeer(t *testing.T) {
	location := writeFile(t, "id,address\na1,192.0.2.0:9000\n12,192.0.2.0:12\n")
	for _, line := range []string{"a1 #12", "a1#12", "ticket #12: a1", `"Acme (#12)",a1`, "192.0.2.0:9000 #12"} {
		assert.Equal(t, "12 [192.0.2.0:12] map[]", formatEntries(readListing(t, Reader{Location: location, OptOutPath: writeFile(t, line)})), line)
	}
	for _, line := range []string{"peer #12", "Acme, IDs: #11, #12", "12 #7", "ticket #7: 12"} {
		assert.Equal(t, "a1 [192.0.2.0:9000] map[]", formatEntries(readListing(t, Reader{Location: location, OptOutPath: writeFile(t, line)})), line)
	}
	listing := readListing(t, Reader{Location: writeFile(t, "address,id\nh:1,#12\nh:2,12\n"), OptOutPath: writeFile(t, `"#12"`)})
	assert.Equal(t, "12 [h:2] map[]", formatEntries(listing))
}

func TestNumberSignInRegionKeepsLaterColumns(t *testing.T) {
	for row, expected := range map[string]string{
		`"a","h:1","zone #A","geth",""`: "zone #A", `a,h:1,zone #A,geth,`: "zone #A", `a,h:1,zone #A,geth`: "zone #A",
		`a, h:1, zone #A, geth, `: "zone #A", `a,h:1,#n/a,geth,x`: "#n/a", `a, h:1, "#west", geth`: "#west",
	} {
		entry := readListing(t, Reader{Location: writeFile(t, "Peers\nid,address,region,client,note\n"+row)}).Peers[0]
		assert.Equal(t, []string{expected, "geth"}, []string{entry.Region, entry.Attributes["client"]}, row)
	}
}

func TestOptOutMatchesAfterAnyNumberSign(t *testing.T) {
	for _, rows := range []string{"a,h:1,zone #A,192.0.2.2:1,", "a, h:1, zone #A, 192.0.2.2:1", "a,h:1\na,#N/A,,192.0.2.2:1,", "a,h:1\na, #N/A, eu, 192.0.2.2:1"} {
		location := writeFile(t, "id,address,region,alternate_addresses,client\nb,h:2\n"+rows)
		assert.Equal(t, "b [h:2] map[]", formatEntries(readListing(t, Reader{Location: location, OptOutPath: writeFile(t, "192.0.2.2")})), rows)
	}
	for _, line := range []string{"ticket #12:a", "ticket #12:192.0.2.2:1", "ticket #12/3 192.0.2.2", "a #2001:db8::1 was b"} {
		assert.Equal(t, "b [h:2] map[]", formatEntries(readListing(t, Reader{Location: writeFile(t, "a,192.0.2.2:1\nb,h:2"), OptOutPath: writeFile(t, line)})), line)
	}
}

func TestSpreadsheetErrorKeepsColumnsAfterSpace(t *testing.T) {
	const header = "id,address,region,alternate_addresses,client\nb,h:3\n"
	for _, row := range []string{"a,h:1,#n/a,h:2,geth", "a,h:1,#n/a,h:2", "a,h:1,#ref!,,geth", "a,#N/A,eu,h:2,geth"} {
		expected := readListing(t, Reader{Location: writeFile(t, header+row)})
		assert.Equal(t, expected, readListing(t, Reader{Location: writeFile(t, strings.ReplaceAll(header+row, ",", ", "))}), row)
	}
}
