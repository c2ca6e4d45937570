package scenario

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOmittedKeysKeepDefaults(t *testing.T) {
	parsed, err := Parse([]byte(`
network: {peers: 600, links: 9, delay: {jitter: 0}}
faults: [{at: 5s, action: kill, target: "region:asia"}]`), "", "network.links=2400", "mapper.planner=pairwise")
	require.NoError(t, err)
	expected := NewDefault()
	expected.Network.Peers, expected.Network.Links, expected.Network.Delay.Jitter, expected.Mapper.Planner = 600, 2400, 0, "pairwise"
	expected.Faults = []Fault{{At: new(5 * time.Second), Action: ActionKill, Target: "region:asia", Count: 1}}
	assert.Equal(t, expected, parsed)

	document, err := parsed.Encode()
	require.NoError(t, err)
	parsed, err = Parse(document, "")
	require.NoError(t, err)
	assert.Equal(t, expected, parsed)
}

func TestRegionSharesReplaceOrMerge(t *testing.T) {
	parsed, err := Parse([]byte("network: {regions: {europe: 1}}"), "")
	require.NoError(t, err)
	assert.Equal(t, map[string]float64{"europe": 1}, parsed.Network.Regions)
	parsed, err = Parse([]byte("network: {regions: {europe: 0.47, africa: 0}}"), "")
	require.NoError(t, err)
	assert.Len(t, parsed.Network.Regions, RegionCount)
	assert.NotContains(t, parsed.Network.AssignRegions(100), Africa)
}

func TestErrorsNameKeyAndValue(t *testing.T) {
	for _, test := range [][2]string{
		{"", "empty"},
		{"name: [", "yaml:"},
		{"a b c", `the document is "a b c"; expected a mapping`},
		{"name: a\n---\nname: b", "one document"},
		{"seed: 1\nseed: 2", `"seed" already defined`},
		{"seed: -1", `seed is "-1"; expected a non-negative integer`},
		{"network:\n  delay: {jiter: 2ms}", `line 2: unknown key "network.delay.jiter"`},
		{"network: [1]", "network must be a mapping"},
		{"network: {peers: 1.5}", `network.peers is "1.5"; expected an integer`},
		{"network: {peers: 1}", "network.peers is 1"},
		{"network: {peers: 200001}", "from 2 to 200000"},
		{"network: {peers: 10, links: 46}", "at most 45 links"},
		{"network: {topology: {max_degree: 4}}", "at most 30000 links"},
		{"network: {topology: {model: ring}}", `model is "ring"`},
		{"network: {topology: {model: file}}", "needs a path"},
		{"network: {topology: {path: a.txt}}", `path is "a.txt" with model random`},
		{"network: {topology: {model: file, path: missing.txt}}", "missing.txt"},
		{"network: {regions: {mars: 1}}", `unknown region "mars"`},
		{"network: {regions: {europe: 0.9}}", "sum to 1"},
		{"network: {delay: {jitter: 2}}", `jitter is "2"; expected a duration`},
		{"network: {delay: {jitter: -2ms}}", "jitter is -2ms"},
		{"network: {delay: {spread: .nan}}", "spread is NaN"},
		{"network: {silent_fraction: 0.6, unreachable_fraction: 0.6}", "sum to 1.2"},
		{"network: {channel_expiry: -1s}", "channel_expiry is -1s"},
		{"network: {churn: {delisted_per_hour: -1}}", "delisted_per_hour is -1"},
		{"network: {directory: {dead_fraction: 1}}", "dead_fraction is 1"},
		{"network: {peers: 200000, directory: {dead_fraction: 0.95}}", "4000000 entries"},
		{"network: {peer_classes: [{flood_limit: 8}]}", "peer_classes[0].share is 0"},
		{"network: {peer_classes: [{share: 1, flood_limit: 0}]}", "peer_classes[0].flood_limit is 0"},
		{"network: {peer_classes: [{share: 0.6}, {share: 0.5}]}", "sum to 1.1"},
		{"mapper: {flood_limit: 0}", "mapper.flood_limit is 0"},
		{"mapper: {probers: 0}", "mapper.probers is 0"},
		{"faults: [{action: kill, target: leader}]", "faults[0] needs exactly one"},
		{"faults: [{at_progress: 2, action: kill, target: leader}]", "at_progress is 2"},
		{"faults: [{at: 1s, action: reboot, target: leader}]", `action is "reboot"`},
		{"faults: [{at: 1s, action: kill, target: peer}]", `target is "peer"`},
		{"faults: [{at: 1s, action: kill, target: 'region:mars'}]", `unknown region "mars"`},
		{"faults: [{at: 1s, action: kill, target: follower, count: 3}]", "count is 3"},
		{"faults: [{at: 1s, action: kill, target: prober, for: 3s}]", `unknown key "faults[0].for"`},
		{"faults: [{at: 1s, action: kill, target: prober, factor: 2}]", "only action slow"},
		{"faults: [{at: 1s, action: slow, target: prober}]", "factor is 0"},
		{"faults: [{at: 1s, action: clock_step, target: prober}]", "offset is 0s"},
	} {
		_, err := Parse([]byte(test[0]), t.TempDir())
		assert.ErrorContains(t, err, test[1], test[0])
	}
	_, err := Parse([]byte("{}"), "", "network.peers")
	assert.ErrorContains(t, err, "KEY=VALUE")
	_, err = Parse([]byte("{}"), "", "peers=5")
	assert.ErrorContains(t, err, `unknown key "peers"`)
}

func TestLoadReadsEdgeListRelativeToScenario(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "scenario.yaml")
	require.NoError(t, os.WriteFile(path, []byte("network: {topology: {model: file, path: edges.txt}}"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "edges.txt"), []byte("1 2\n2 3\n"), 0o600))
	loaded, err := Load(path)
	require.NoError(t, err)
	assert.Equal(t, []int{3, 2}, []int{loaded.Network.Peers, loaded.Network.Links})

	require.NoError(t, os.Truncate(path, maxDocumentBytes+1))
	_, err = Load(path)
	assert.ErrorContains(t, err, "size limit")
}

func TestAssignRegionsIsProportionalAndCoversEachRegion(t *testing.T) {
	for count, expected := range map[int][RegionCount]int{2: {1, 1}, 6: {1, 1, 1, 1, 1, 1}, 100: {33, 45, 13, 3, 4, 2}} {
		var counts [RegionCount]int
		for _, region := range NewDefault().Network.AssignRegions(count) {
			counts[region]++
		}
		assert.Equal(t, expected, counts)
	}
}

func TestEdgeListFormatsGiveSameGraph(t *testing.T) {
	for name, content := range map[string]string{
		"spaces":          "  1   2\n2 3",
		"tabs":            "1\t2\n2\t3\t\n",
		"aligned tabs":    "1\t\t2\n2\t\t3\n",
		"commas":          "1, 2\n2,3,\n,,\n",
		"semicolons":      "sep=;\n1;2;0,5\n2;3;1,5\n",
		"line endings":    "1 2\r\n\r\n2 3\r",
		"comments":        "# a b\n% c d\n1 2 # first, of two\n2 3\n",
		"byte order mark": "\ufeff1 2\n2 3\n2 1\n",
		"UTF-16":          "\xff\xfe1\x00 \x002\x00\n\x002\x00 \x003\x00",
		"quotes":          "\"a, x\",\"b y\"\n\"b y\" \"c\"\n",
		"known header":    "Source,Target\nx,y\ny,z\n",
		"numbered header": "node1 node2\nnode7 node8\nnode8 node9\n",
		"other header":    "von nach\nn1 n2\nn2 n3\n",
		"titles":          "Crawl of May 2020\nLinks\n\nleft,right\n1,2\n2,3\n",
		"header-like ids": "node1 node2\nnode2 node3\n",
		"both directions": "1 2\n2 1\n2 3\n3 2\n3 3\n",
		"NetworkX":        "1 2 {'weight': 1, 'color': 2}\n2 3 {}\n",
	} {
		edges, peerCount, err := parseEdgeList([]byte(content))
		assert.NoError(t, err, name)
		assert.Equal(t, [][2]int32{{0, 1}, {1, 2}}, edges, name)
		assert.Equal(t, 3, peerCount, name)
	}
}

func TestEdgeListErrorsNameLine(t *testing.T) {
	for content, expected := range map[string]string{
		"# empty\n": "no link", "source,target\n": "no link", "1 2\n3\n4 5\n": "line 2",
		"1,2\n,3\n": "line 2", "1,2\n\"3,4\n": "line 2", "1\x002": "not text",
		"1,2\n#N/A,3\n": "spreadsheet error", "1,#REF!\n": "spreadsheet error",
	} {
		_, _, err := parseEdgeList([]byte(content))
		assert.ErrorContains(t, err, expected, content)
	}
}
