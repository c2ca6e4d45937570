package directory

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
)

func parseFields(text string) map[string]string {
	fields := map[string]string{}
	for assignment := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		name, path, _ := strings.Cut(assignment, "=")
		fields[name] = path
	}
	return fields
}

func compressText(t *testing.T, text string) string {
	t.Helper()
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, err := writer.Write([]byte(text))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return buffer.String()
}

func formatEntries(listing gossip.Directory) string {
	var rows []string
	for _, entry := range listing.Peers {
		rows = append(rows, fmt.Sprintf("%s %v %v", entry.ID, append([]string{entry.Address}, entry.AlternateAddresses...), entry.Attributes))
	}
	return strings.Join(rows, "; ")
}

// These are the recipes of docs/directory.md.
func TestCrawlerFormats(t *testing.T) {
	for name, test := range map[string]struct{ entries, fields, content, expected string }{
		"Nebula": {
			fields: "id=PeerID,address=Maddrs,client=AgentVersion",
			content: `{"PeerID":"Qa","Maddrs":["/ip4/192.0.2.1/tcp/1","/ip6/2001:db8::1/tcp/1"],"AgentVersion":"x/1","Properties":{"enr":"enr:-a"}}
				{"PeerID":"Qb","Maddrs":["/ip4/192.0.2.2/tcp/1"],"Protocols":null,"AgentVersion":"","Properties":null}`,
			expected: "Qa [/ip4/192.0.2.1/tcp/1 /ip6/2001:db8::1/tcp/1] map[client:x/1]; Qb [/ip4/192.0.2.2/tcp/1] map[]",
		},
		"Bitnodes snapshot": {
			entries: "nodes", fields: "address=@key,client=1,country=7,asn=11",
			content:  `{"total_nodes":1,"nodes":{"[2001:db8::1]:8333":[70016,"/x:1/",1700000000,1033,9,"h",null,"NA",0.5,1.5,"UTC","AS64500","A"]}}`,
			expected: "[2001:db8::1]:8333 [[2001:db8::1]:8333] map[asn:AS64500 client:/x:1/ country:NA]",
		},
		"Bitnodes export": {
			fields: "id=@address,address=0,port=1,client=3", content: `[["192.0.2.1",1,70016,"/x:1/"],["192.0.2.1",2,70016,null],["2001:db8::1",3]]`,
			expected: "192.0.2.1:1 [192.0.2.1:1] map[client:/x:1/]; 192.0.2.1:2 [192.0.2.1:2] map[]; [2001:db8::1]:3 [[2001:db8::1]:3] map[]",
		},
		"DNS seeder": {
			fields: "id=0,address=0,client=11",
			content: `# address   good  lastSuccess    %(2h)   %(8h)   %(1d)   %(7d)  %(30d)  blocks      svcs  version
[2001:db8::1]:8333   1   1700000000  100.00% 99.00% 98.00% 97.00%  96.00%  9  0000040d  70016 "/x:1(a, b; c)/"
192.0.2.1:8333       0   1700000000    0.00%  9.00%  8.00%  7.00%   6.00%  9  0000040d  70016 "/x"2/"`,
			expected: `[2001:db8::1]:8333 [[2001:db8::1]:8333] map[client:/x:1(a, b; c)/]; 192.0.2.1:8333 [192.0.2.1:8333] map[client:/x"2/]`,
		},
		"devp2p": {
			entries: ".", fields: "address=record", content: `{"00Ab": {"seq": 1, "record": "enr:-a"}, "00cd": {"record": "enr:-b"}}`,
			expected: "00Ab [enr:-a] map[seq:1]; 00cd [enr:-b] map[]",
		},
		"array of objects in an entry": {
			entries: "result.nodes", fields: "id=pub_key,address=addresses.addr",
			content:  `{"result":{"edges":[{}],"nodes":[{"pub_key":"02a","addresses":[{"addr":"h:1"},{"addr":"h:2"}]}]}}`,
			expected: "02a [h:1 h:2] map[]",
		},
		"port column":       {fields: "address=IP,port=port", content: "id,ip,Port,client\na,192.0.2.1,1.0,x\n", expected: "a [192.0.2.1:1] map[client:x]"},
		"list of addresses": {fields: "id=0,address=0", content: `["h:1", "h:2"]`, expected: "h:1 [h:1] map[]; h:2 [h:2] map[]"},
		"nested fields": {
			content:  `[{"id":7,"address":"h:1","geo":{"Country":"DE"},"caps":["a","b"],"big":12345678901234567890,"none":null}]`,
			expected: "7 [h:1] map[big:12345678901234567890 caps:a,b geo.country:DE]",
		},
	} {
		for _, content := range []string{test.content, compressText(t, test.content)} {
			listing := readListing(t, Reader{Location: writeFile(t, content), EntriesPath: test.entries, Fields: parseFields(test.fields)})
			require.Equal(t, test.expected, formatEntries(listing), name)
			require.Zero(t, listing.Omissions, name)
		}
	}
}

func TestSpellingsAreUnified(t *testing.T) {
	listing := readListing(t, Reader{Location: writeFile(t, `
		{"id":"a","address":"h:1","region":"Europe","Host  City":"ZU\u0308RICH\u00a0west"}
		{"id":"A","address":"h:2","region":"europe","host city":" Zu\u0308rich  West"}
		{"id":"c","address":"h:3","region":"europe ","HOST CITY ":"Zu\u0308rich  West"}`)})
	require.Len(t, listing.Peers, 3, "ids keep their case")
	for _, entry := range listing.Peers {
		require.Equal(t, gossip.PeerDescription{Region: "europe", Attributes: map[string]string{"host city": "Zürich West"}}, entry.GetDescription(0))
	}
}

func TestNoColumnOrRowVanishes(t *testing.T) {
	var header strings.Builder
	for index := range 100 {
		fmt.Fprintf(&header, "c%d,", index)
	}
	listing := readListing(t, Reader{Location: writeFile(t, header.String()+"id,address\n"+strings.Repeat(`"#1",`, 100)+"a,h:1")})
	require.Len(t, listing.Peers[0].Attributes, 100)
	_, err := (&Reader{Location: writeFile(t, "id\taddress\tclient\na\th:1\t\"x\nb\th:2\tx\"\n")}).ReadListing(t.Context(), nil)
	require.ErrorContains(t, err, "a quote on line 2 encloses further rows")
}

func BenchmarkReadListing(b *testing.B) {
	for name, format := range map[string][2]string{
		"JSON Lines without attributes": {"", `{"id":"%016x","address":"10.%d.%d.1:%d","region":"europe"}` + "\n"},
		"CSV":                           {"id,address,region,client,country,asn,seen\n", "%064x,10.%d.%d.1:30303,europe,x/%d,DE,64500,%[1]d\n"},
		"JSON Lines":                    {"", `{"id":"%064x","address":"10.%d.%d.1:30303","region":"europe","client":"x/%d","geo":{"country":"DE","asn":64500},"seen":%[1]d}` + "\n"},
	} {
		content := []byte(format[0])
		for index := range MaxEntryCount {
			content = fmt.Appendf(content, format[1], index, index>>9, index&255, 1+index%50)
		}
		location := writeFile(b, string(content))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.Len(b, readWithOptOuts(b, location, "192.0.2.0/24").Peers, MaxEntryCount)
			}
		})
	}
}
