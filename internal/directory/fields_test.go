package directory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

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

func TestEntryWithInvalidAddressIsSkipped(t *testing.T) {
	for _, text := range []string{
		"192.0.2.1", "192.0.2", "192.0.2.1:", "192.0.2.1:0", "192.0.2.1:65536", "192.0.2.1:90x0", "192.0.2.256:1", "2001:db8::1:9000", "[2001:db8::1", ":9000",
		"#N/A", "a b:1", "tcp://192.0.2.1:x", "enode://ab@192.0.2", "/ip4/192.0", "192.0.2.1:tcp://0.0.0.0:1",
	} {
		listing := readListing(t, Reader{Location: writeFile(t, fmt.Sprintf(`[{"id":"a","address":%q},{"id":"b","address":"h:1"}]`, text))})
		assert.Equal(t, "b [h:1] map[]", formatEntries(listing), text)
		assert.Regexp(t, `^entry 0 has an invalid address: [^/]*$`, listing.Omissions.SkipReason, text)
	}
}

func TestPortThatIsNoNumberIsSkipped(t *testing.T) {
	location := writeFile(t, "id,ip,port\na,192.0.2.1,tcp://0.0.0.0:25956\nb,192.0.2.2,9\n")
	listing := readListing(t, Reader{Location: location, Fields: parseFields("address=ip,port=port")})
	assert.Equal(t, "b [192.0.2.2:9] map[]", formatEntries(listing))
	assert.Equal(t, 1, listing.Omissions.SkippedCount)
}
