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
