package directory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func writeNote(t *testing.T, note string) string {
	return writeFile(t, fmt.Sprintf(`[{"id":"a","address":["192.0.2.1:9000","Node.example:9000"],"note":%q,"client":"x/1"},
		{"id":"b","address":"192.0.2.2:9000","note":"text"}]`, note))
}

func TestAttributeWithAddressIsOmittedFromAllPeers(t *testing.T) {
	for _, note := range []string{
		"198.51.100.7", "tcp://198.51.100.7:26656", "/ip4/198.51.100.7/tcp/1", "seen at 198.051.100.007.", "ip198.51.100.7", "7.100.51.198.in-addr.arpa", "198.51.100.0/24",
		"2001:db8::1", "[2001:DB8::1]:9000", "/ip6/::1/tcp/1", "peer:2001:db8:0:0:0:0:0:1:9000", "fe80::1%eth0", "::ffff:c633:6407", "enr:-abc",
		"node.example", "https://NODE.example/rpc", "ec2-192-0-2-1.cloud.example", "1-2-0-192.isp.example", "3221225985",
	} {
		listing := readListing(t, Reader{Location: writeNote(t, note)})
		assert.Equal(t, "a [192.0.2.1:9000 Node.example:9000] map[client:x/1]; b [192.0.2.2:9000] map[]", formatEntries(listing), note)
		assert.Equal(t, []string{"note"}, listing.Omissions.AddressAttributes, note)
		assert.Nil(t, listing.Peers[0].AlternateDescriptions, note)
	}
}

func TestAttributeWithoutAddressIsKept(t *testing.T) {
	for _, note := range []string{
		"Geth/v1.13.5-stable/go1.21.4", "besu/v23.10.3.1", "2027-01-08T12:30:00.5+01:00", "std::vector", "00:1b:44:11:3a:b7", "1.2.3.456", "mynode.example", "192-0-2-10",
	} {
		listing := readListing(t, Reader{Location: writeNote(t, note)})
		assert.Equal(t, note, listing.Peers[0].Attributes["note"])
		assert.Zero(t, listing.Omissions, note)
	}
}

func TestNamedAttributeWithAddressIsPublished(t *testing.T) {
	listing := readListing(t, Reader{Location: writeNote(t, "192.0.2.1"), Fields: parseFields("ip=note")})
	assert.Equal(t, map[string]string{"ip": "192.0.2.1"}, listing.Peers[0].Attributes)
	assert.Zero(t, listing.Omissions)
}

func TestAddressInAttributeNameIsOmittedAndNotReported(t *testing.T) {
	listing := readListing(t, Reader{Location: writeFile(t, `[{"id":"a","address":"h:1","latency":{"192.0.2.1:9":5,"192.0.2.2:9":7}}]`)})
	assert.Equal(t, "a [h:1] map[]", formatEntries(listing))
	assert.Equal(t, []string{privateName}, listing.Omissions.AddressAttributes)
}

func TestRemoteIPOfTendermintIsOmitted(t *testing.T) {
	location := writeFile(t, `{"result":{"peers":[{"node_info":{"id":"aa","listen_addr":"tcp://0.0.0.0:1","moniker":"one"},"remote_ip":"192.0.2.1"}]}}`)
	listing := readListing(t, Reader{Location: location, EntriesPath: "result.peers", Fields: parseFields("id=node_info.id,address=node_info.listen_addr")})
	assert.Equal(t, "aa [tcp://0.0.0.0:1] map[node_info.moniker:one]", formatEntries(listing))
	assert.Equal(t, []string{"remote_ip"}, listing.Omissions.AddressAttributes)
}
