package snapshot_test

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

func encodeSnapshot(t testing.TB, s *snapshot.Snapshot) []byte {
	t.Helper()
	document, err := snapshot.Encode(s)
	require.NoError(t, err)
	return document
}

func TestEncodingMatchesStandardLibrary(t *testing.T) {
	original := snapshottest.New([]string{`<a&"b">`, "節点\n"}, [2]string{`<a&"b">`, "節点\n"})
	original.Settings.MaxLinkDelay = time.Second
	original.Links[0].Delay = snapshot.Delay{Estimate: 1e-7, Upper: 1e21}
	requireRoundTrip(t, original)
	requireRoundTrip(t, snapshottest.NewRandom(300, 3000, 1)) // It is decoded in several segments.
}

func TestUncertainLinksRoundTrip(t *testing.T) {
	s := snapshottest.NewRandom(30, 100, 1)
	for _, key := range []string{"uncertain_links", "proof_rules_version", "skipped_entry_count", "opt_out_count"} {
		require.NotContains(t, string(encodeSnapshot(t, s)), key)
	}
	snapshottest.WithholdLinks(s, 3)
	s.ProofRulesVersion, s.Coverage.SkippedEntryCount, s.Coverage.OptOutCount = 2, 5, 7
	requireRoundTrip(t, s)

	s.UndecidedPairs = s.UndecidedPairs[:2]
	require.ErrorContains(t, s.Validate(), "uncertain_links[2]: the pair is not undecided")
	s.UncertainLinks[2] = s.Links[0]
	require.ErrorContains(t, s.Validate(), "link is duplicated")
}

func requireRoundTrip(t *testing.T, original *snapshot.Snapshot) {
	t.Helper()
	document := encodeSnapshot(t, original)
	expected, err := json.Marshal(original)
	require.NoError(t, err)
	require.Equal(t, strings.ReplaceAll(string(expected), "null", "[]")+"\n", string(document))

	decoded, err := snapshot.Decode(document)
	require.NoError(t, err)
	clear(document)
	require.Equal(t, original, decoded)
}

func TestEncodeRejectsNaN(t *testing.T) {
	s := snapshottest.NewRandom(3, 2, 1)
	s.Links[0].Delay.Upper = math.NaN()
	_, err := snapshot.Encode(s)
	require.ErrorContains(t, err, "NaN")
}

func TestTimeHasSixFractionalDigits(t *testing.T) {
	for _, value := range []snapshot.Time{-1, 0, 1, 999_999, 1_799_000_000_120_030, math.MaxInt64} {
		require.Equal(t, value.Time().Format("2006-01-02T15:04:05.000000Z"), value.String())
	}
}

func TestDecodeIgnoresLinksInUnknownMember(t *testing.T) {
	document := `{"format_version":1,"extra":{"n":1,"links":[{"a":"x"}],"undecided_pairs":[]}}`
	decoded, err := snapshot.Decode([]byte(document))
	require.NoError(t, err)
	require.Empty(t, decoded.Links)
}

func TestEncodeWritesEmptyArrays(t *testing.T) {
	require.NotContains(t, string(encodeSnapshot(t, &snapshot.Snapshot{})), "null")
}

func TestDecodeDetectsEveryTruncation(t *testing.T) {
	document := encodeSnapshot(t, snapshottest.NewRandom(3, 2, 1))
	for length := 1; length < len(document)-len("\n"); length++ {
		_, err := snapshot.Decode(document[:length])
		require.ErrorContains(t, err, "truncated", "length %d", length)
	}
}

func TestDecodeExplainsOtherDocuments(t *testing.T) {
	for document, expected := range map[string]string{
		"":                                  "empty",
		"a,b\n":                             "not a JSON object",
		`{}`:                                "format_version is 0",
		`{"format_version":2}`:              "format_version is 2",
		`{"peers":{},"format_version":2}`:   "format_version is 2",
		`{"format_version":1,"number":"x"}`: "/number",
		`{"number":1,"number":2}`:           "duplicate",
	} {
		_, err := snapshot.Decode([]byte(document))
		require.ErrorContains(t, err, expected, document)
	}
}

func TestDecodeRejectsInvalidGraphs(t *testing.T) {
	for expected, modify := range map[string]func(*snapshot.Snapshot){
		"window is not ordered":      func(s *snapshot.Snapshot) { s.Window.End = s.Window.Start },
		"empty or duplicated":        func(s *snapshot.Snapshot) { s.Peers[1].ID = "a" },
		`status "isolated"`:          func(s *snapshot.Snapshot) { s.Peers[0].Status = "isolated" },
		`peer "x" is not in peers`:   func(s *snapshot.Snapshot) { s.Links[0].B = "x" },
		`both ends are peer "a"`:     func(s *snapshot.Snapshot) { s.Links[0].B = "a" },
		"link is duplicated":         func(s *snapshot.Snapshot) { s.Links = append(s.Links, snapshot.Link{A: "b", B: "a"}) },
		"lower <= estimate <= upper": func(s *snapshot.Snapshot) { s.Links[0].Delay.Upper = 0 },
		"undecided_pairs[0]":         func(s *snapshot.Snapshot) { s.UndecidedPairs = [][2]string{{"a", "x"}} },
	} {
		s := snapshottest.New([]string{"a", "b"}, [2]string{"a", "b"})
		modify(s)
		_, err := snapshot.Decode(encodeSnapshot(t, s))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeSnapshot(f, snapshottest.NewRandom(3, 2, 1)))
	f.Fuzz(func(t *testing.T, document []byte) {
		if _, err := snapshot.Decode(document); err == nil {
			require.True(t, json.Valid(document))
		}
	})
}

func BenchmarkEncoding(b *testing.B) {
	s := snapshottest.NewRandom(snapshottest.FullPeerCount, snapshottest.FullLinkCount, 1)
	document := encodeSnapshot(b, s)
	for name, run := range map[string]func() (any, error){
		"encode":          func() (any, error) { return snapshot.Encode(s) },
		"decode":          func() (any, error) { return snapshot.Decode(document) },
		"standard-decode": func() (any, error) { return nil, json.Unmarshal(document, new(snapshot.Snapshot)) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(document)))
			for b.Loop() {
				_, err := run()
				require.NoError(b, err)
			}
		})
	}
}
