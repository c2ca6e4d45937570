package cli

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/internal/evidence/evidencetest"
	"gossipmap/internal/platform/security"
	"gossipmap/internal/serve/api/apitest"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

// startCluster directs later commands to a follower and an empty working directory.
func startCluster(t *testing.T) *apitest.Cluster {
	t.Helper()
	t.Chdir(t.TempDir())
	cluster := apitest.StartCluster(t, nil)
	t.Setenv("GOSSIPMAP_API", cluster.GetFollowerURL())
	return cluster
}

func executeCommand(t testing.TB, commandLine string, stdout, stderr io.Writer) error {
	root := NewRootCommand()
	root.SetArgs(strings.Fields(commandLine))
	root.SetOut(stdout)
	root.SetErr(stderr)
	return root.ExecuteContext(t.Context())
}

func runCommand(t *testing.T, commandLine string) (string, error) {
	var output strings.Builder
	err := executeCommand(t, commandLine, &output, io.Discard)
	return output.String(), err
}

func requireOutput(t *testing.T, commandLine, expectedPattern string) string {
	t.Helper()
	output, err := runCommand(t, commandLine)
	require.NoError(t, err, commandLine)
	require.Regexp(t, expectedPattern, output, commandLine)
	return output
}

func requireFailure(t *testing.T, commandLine, expectedText string) {
	t.Helper()
	_, err := runCommand(t, commandLine)
	require.ErrorContains(t, err, expectedText, commandLine)
}

func TestClusterAndFilesGiveEqualResults(t *testing.T) {
	cluster := startCluster(t)
	manifest := cluster.Publish(evidencetest.RunSweep(t, 1, "..", "b/?#%", "c", "d\re"))
	cluster.Publish(evidencetest.RunSweep(t, 2, "..", "c", "b/?#%", "e"))
	requireOutput(t, "snapshot list", manifest.SHA256)
	requireOutput(t, "snapshot download 1", manifest.SHA256+"  snapshot-1.json")
	requireOutput(t, "snapshot download", "snapshot-2.json")
	for commandLine, expected := range map[string]string{
		"peer .. --snapshot SOURCE":                    `b/\?#% +europe`,
		"peer c --snapshot SOURCE":                     `"d\\re"`,
		"pair b/?#% .. --snapshot SOURCE":              `(?s)linked.*1-\d+-p\d +strict`,
		"pair c .. --snapshot SOURCE --json":           `"state": "absent"`,
		"diff SOURCE latest":                           `(?s)gone +1 .*peer left +1 `,
		"analyze SOURCE":                               `bridges among measured peers +2 \(map only\) +2`,
		"snapshot show SOURCE":                         `(?s)grade +\w+.*hidden peers +unknown \(at least 0\)`,
		"what-if SOURCE --peer c":                      `isolated peers +0 \(map only\) +1 `,
		"undecided SOURCE":                             `undecided pairs +0`,
		"rank SOURCE":                                  `europe +4 +0 \(map only\) +0 `,
		"cut SOURCE --from-peer c --to-peer ..":        `link cut among measured peers +0`,
		"analyze SOURCE --seed 3 --json":               `"seed": 3`,
		"snapshot export SOURCE --format csv -o -":     `^a,b,delay_ms`,
		"snapshot export SOURCE --format graphml -o -": `</graphml>`,
		"snapshot export SOURCE --format parquet -o -": `^PAR1`,
	} {
		remote := requireOutput(t, strings.Replace(commandLine, "SOURCE", "1", 1), expected)
		local := requireOutput(t, strings.Replace(commandLine, "SOURCE", "snapshot-1.json", 1), expected)
		require.Equal(t, remote, local, commandLine)
	}
	csvChecksum := strings.Fields(requireOutput(t, "snapshot download --format csv", "snapshot-2-links.csv"))[0]
	requireOutput(t, "snapshot download -o map.csv", csvChecksum)
	require.Equal(t, requireOutput(t, "trend 1 latest", `\n1 +2 +0 +1 +0 +1 +1 +0 +1 `), requireOutput(t, "trend snapshot-2.json snapshot-1.json", ""))
	requireOutput(t, "trend --since 2000-01-01", `\n1 +2 +0 +1 `)
	requireOutput(t, "snapshot list --until 2000-01-01 --json", `^\[\]`)
	requireOutput(t, "sweep list --since 2100-01-01 --json", `^\[\]`)
	requireFailure(t, "trend --since 2100-01-01", "fewer than 2 snapshots")
	requireFailure(t, "trend snapshot-2.json snapshot-1.json --until 2000-01-01", "fewer than 2 snapshots")
	requireFailure(t, "trend 2 latest", "fewer than 2 snapshots")
	requireFailure(t, "trend snapshot-1.json map.csv", "map.csv: snapshot document is not a JSON object")
	requireFailure(t, "snapshot download -o map.gexf", `the extension of --output "map.gexf"`)
	require.NoFileExists(t, "map.gexf")
	requireOutput(t, "snapshot download --format csv -o map.txt", csvChecksum)
	requireOutput(t, "--version", `^gossipmap version \S+`)
	requireFailure(t, "pair a", "usage: gossipmap pair ")
	requireFailure(t, "peer x", `unknown peer "x" in snapshot 2 (HTTP 404)`)
	requireFailure(t, "snapshot download 0", "not a positive snapshot number")
	requireFailure(t, "snapshot delete", "unknown command")
	require.NoError(t, os.Truncate("snapshot-1.json", 500))
	requireFailure(t, "analyze snapshot-1.json", "snapshot-1.json: snapshot document is truncated")
}

func TestTablesStateBoundsAndWeaknesses(t *testing.T) {
	source := snapshottest.New([]string{"a", "b", "c", "d"}, [][2]string{{"a", "c"}, {"a", "b"}, {"b", "c"}, {"c", "d"}}...)
	snapshottest.WithholdLinks(source, 1)
	source.Coverage.SkippedEntryCount, source.Coverage.HiddenRelayBounds = 7, &snapshot.CountBounds{Lower: 2}
	source.Quality = snapshot.Quality{Grade: snapshot.GradeDegraded, Reasons: []string{"reason"}, Weakens: []snapshot.ResultKind{snapshot.ResultChurn}}
	startCluster(t).Publish(&evidencetest.Sweep{Snapshot: source})
	requireOutput(t, "analyze", `(?s)weakened results +peer counts.*7 invalid entries.*1 of them uncertain.*`+
		`largest component +at least 4 .*bridges among measured peers +at most 3 .*90% \(ms\) +at most `)
	requireOutput(t, "what-if --peer b", `disconnected peers +1 \(map only\) \(undecided pairs may connect 1\)`)
	requireOutput(t, "analyze --random-graph-count 3", `(?s)3 RANDOM GRAPHS.*diameter \(hops\) +3 \(map only\) +3 \(3 to 3\) +within.*modularity.*CLOSENESS`)
	requireOutput(t, "what-if --peer b", `90% \(ms\) +at most .* no bound \(\S+ within the largest component, 2 of 3 peers\)`)
	requireOutput(t, "what-if --peer a --peer b --peer c --peer d", `50% \(ms\) +at most .* no peers`)
	requireOutput(t, "peer d", `(?s)instant +2027.*degraded.*hidden peers +unknown \(at least 2\).*the degree is at least 1: links to hidden`)
	requireOutput(t, "rank", `\nasia +1 +1 \(map only\) \(undecided pairs may connect 1\) +at least 2 `)
	requireOutput(t, "cut --from-peer a --to-peer c", `link cut among measured peers +at least 1`)
	requireOutput(t, "diff 1 1", `weakened results +peer counts, comparisons`)
	requireOutput(t, "undecided", `uncertain link +a +c`)
	requireOutput(t, "pair c a", `(?s)instant +2027.*undecided.*uncertain link.*strict`)
}

func TestAttributesFileReachesFindingsAndExports(t *testing.T) {
	startCluster(t).Publish(evidencetest.RunSweep(t, 1, "a", "b", "c", "d"))
	require.NoError(t, os.WriteFile("hosts.csv", []byte("id,provider\na,\"x,y\"\nc,\"X,Y\"\nd,z\n"), privateFileMode))
	t.Setenv("GOSSIPMAP_ATTRIBUTES_FILE", "hosts.csv")
	requireOutput(t, "what-if --attribute provider=x,y --peer a", `removed peers +2\n`)
	requireOutput(t, "rank --by provider", `(?s)1 peers lack it.*\nx,y +2 .*\nz +1 `)
	requireOutput(t, "snapshot export --format csv --table peers -o -", `attribute_provider\na,.*,"x,y"\nb,.*,\n`)
	requireFailure(t, "snapshot export", "requires --format graphml or --table peers")

	require.NoError(t, os.WriteFile("hosts.csv", []byte("pub_key,Provider\na,Z\u00fcrich AG\nc,zu\u0308rich  ag\n"), privateFileMode))
	requireFailure(t, "rank --by provider", "--key-column")
	requireOutput(t, "rank --by provider --key-column pub_key", "\nZ\u00fcrich AG +2 ")
}

func TestClientAndCommandsGiveEqualFindings(t *testing.T) {
	cluster := startCluster(t)
	cluster.Publish(evidencetest.RunSweep(t, 1, "a", "b", "c", "d"))
	cluster.Publish(evidencetest.RunSweep(t, 2, "a", "c", "b", "d"))
	reader, err := client.New(client.Config{URLs: []string{cluster.GetFollowerURL()}})
	require.NoError(t, err)
	defer reader.Close()
	encode := func(value any, err error) string {
		require.NoError(t, err)
		encoded, err := json.Marshal(value)
		require.NoError(t, err)
		return string(encoded)
	}
	ctx, options := t.Context(), client.AnalysisOptions{Seed: 3, SourceCount: 1}
	a, c := client.Selection{Peers: []string{"a"}}, client.Selection{Peers: []string{"c"}}
	t.Setenv("GOSSIPMAP_SEED", "3")
	t.Setenv("GOSSIPMAP_SOURCE_COUNT", "1")
	for commandLine, expected := range map[string]string{
		"analyze":                       encode(reader.GetAnalysis(ctx, 2, options)),
		"what-if --peer a":              encode(reader.GetWhatIf(ctx, 2, a, options)),
		"rank":                          encode(reader.GetRanking(ctx, 2, "region", options)),
		"cut --from-peer a --to-peer c": encode(reader.GetCut(ctx, 2, a, c)),
		"trend 1 2":                     encode(reader.GetTrend(ctx, 1, client.Latest, options)),
	} {
		require.JSONEq(t, expected, requireOutput(t, commandLine+" --json", ""), commandLine)
	}
}

func TestEveryCommandStatesWithdrawal(t *testing.T) {
	cluster := startCluster(t)
	cluster.Publish(evidencetest.RunSweep(t, 1, "a", "b"))
	manifest := cluster.Publish(evidencetest.RunSweep(t, 2, "a", "b"))
	requireFailure(t, "snapshot withdraw 2", `"reason" not set`)
	requireOutput(t, "snapshot withdraw 2 --reason wrong,directory --api "+cluster.GetStoreLeaderURL(), "snapshot 2 is withdrawn")
	requireOutput(t, "snapshot download", manifest.SHA256)
	for _, commandLine := range []string{
		"snapshot list", "snapshot show", "snapshot download", "peer a", "pair a b", "diff 1 2", "analyze", "what-if --peer a", "rank",
		"cut --from-peer a --to-peer b", "trend 1 2", "evidence", "verify", "verify snapshot-2-evidence.tar.zst",
	} {
		var output strings.Builder
		require.NoError(t, executeCommand(t, commandLine, &output, &output), commandLine)
		require.Contains(t, output.String(), "wrong,directory", commandLine)
	}
	requireOutput(t, "analyze --json", `"reason": "wrong,directory"`)
}

func TestVerifyOnlineAndOffline(t *testing.T) {
	digest := startCluster(t).Publish(evidencetest.RunSweep(t, 1, "a", "b")).EvidenceDigest
	requireOutput(t, "observation 1-1-p1", `"prober": "p1"`)
	requireOutput(t, "observation 1-1-p1 --json", `"id": "1-1-p1"`)
	online := requireOutput(t, "verify", "verified +true")
	const path = "snapshot-1-evidence.tar.zst"
	requireOutput(t, "evidence", path)
	require.Equal(t, online, requireOutput(t, "verify "+path+" --digest "+digest, ""))
	requireFailure(t, "verify "+path+" --digest 00", "but --digest is 00")
	require.NoError(t, os.Truncate(path, 500))
	requireFailure(t, "verify "+path, "truncated")
}

func TestSweepAndClusterCommands(t *testing.T) {
	startCluster(t)
	requireFailure(t, "sweep follow", "no sweep has been started")
	requireFailure(t, "sweep start --budget 1 --follow", "sweep 1 was refused: budget is too low")
	requireFailure(t, "sweep start --max-false-links inf", "finite number")
	requireOutput(t, "sweep start", "running")
	requireOutput(t, "cluster drain p0", "draining")
	requireOutput(t, "cluster status", `(?s)2 \(discover, 50%, about 1m10s left\).*next sweep.*c0 +\S+ +leader.*c2 .*p0 +europe +drained`)
	requireOutput(t, "cluster undrain p0", "accepts peers")
	requireOutput(t, "cluster status --json", `"state": "healthy"`)
	requireOutput(t, "sweep cancel latest", "sweep 2 is cancelled")
	requireFailure(t, "sweep follow 2", "sweep 2 was cancelled")
	requireOutput(t, "sweep list", `(?s)refused.*budget is too low.*cancelled`)
	requireOutput(t, "member list", `reported by +c1`)
	requireFailure(t, "member replace c9 127.0.0.1:1", "unknown member")
}

func TestRestoredBackupHoldsSnapshot(t *testing.T) {
	cluster := startCluster(t)
	cluster.Publish(evidencetest.RunSweep(t, 1, "a", "b"))
	requireOutput(t, "backup -o saved.backup", "saved.backup")
	requireOutput(t, "restore saved.backup --data-directory first", "restored")
	manifest := cluster.Publish(evidencetest.RunSweep(t, 2, "a", "b"))
	requireFailure(t, "backup --base saved.backup -o saved.backup", "replaces no file")
	requireFailure(t, "backup --base missing.backup", "--base missing.backup")
	requireOutput(t, "backup --base saved.backup -o second.backup", "second.backup")
	requireOutput(t, "backup --base second.backup -o third.backup", "third.backup")
	requireFailure(t, "restore third.backup --data-directory data", "its base must precede it")
	requireOutput(t, "restore saved.backup second.backup third.backup --data-directory data", "restored")
	requireFailure(t, "restore saved.backup --data-directory data", "already")

	restored := replicatest.NewCluster(t, 1)
	member := restored.Members[0]
	member.Disk, member.Config.DataDirectory = nil, "data"
	restored.Start().AwaitCaughtUp()
	actual, err := archive.New(member.GetNode()).GetLatestManifest(t.Context())
	require.NoError(t, err)
	require.Equal(t, manifest, actual)
}

func TestCertificatesProtectCluster(t *testing.T) {
	t.Chdir(t.TempDir())
	requireOutput(t, "certificates keys --coordinator c0=c0.example.org,c0=192.0.2.1 --prober p0", "keys/p0 +prober p0")
	credentials, err := security.Load("keys/c0")
	require.NoError(t, err)
	t.Setenv("GOSSIPMAP_API", strings.TrimPrefix(apitest.StartCluster(t, credentials).GetFollowerURL(), "https://"))
	requireOutput(t, "sweep start --credentials keys/admin", "running")
	requireOutput(t, "cluster status --credentials keys/reader", "discover")
	requireFailure(t, "sweep cancel 1 --credentials keys/reader", "requires the admin token")
	requireFailure(t, "sweep list --credentials keys/p0", "HTTP 401")
}

func TestFailedWriteLeavesOnlyPreviousFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "map.json")
	require.NoError(t, os.WriteFile(path, []byte("previous"), privateFileMode))
	err := replaceFile(path, sharedFileMode, func(w io.Writer) error {
		_, err := io.WriteString(w, "partial")
		return errors.Join(err, io.ErrUnexpectedEOF)
	})
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "previous", string(content))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
