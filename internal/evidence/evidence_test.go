package evidence

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/evidence/evidencetest"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

func runSweep(t *testing.T) *evidencetest.Sweep {
	t.Helper()
	return evidencetest.RunSweep(t, 1, "alpha", "bravo", "charlie", "delta")
}

// publishSweep returns the manifest and the document of s in its current state.
func publishSweep(t *testing.T, s *evidencetest.Sweep) (snapshot.Manifest, []byte) {
	t.Helper()
	document, err := snapshot.Encode(s.Snapshot)
	require.NoError(t, err)
	v, err := runVerification(document, s.EncodeEvents)
	require.NoError(t, err)
	return v.actual, document
}

func buildArchive(t *testing.T, s *evidencetest.Sweep, manifest snapshot.Manifest) []byte {
	t.Helper()
	_, document := publishSweep(t, s)
	var output bytes.Buffer
	require.NoError(t, WriteArchive(&output, manifest, document, s.EncodeEvents))
	return output.Bytes()
}

func buildIntactArchive(t *testing.T) []byte {
	t.Helper()
	s := runSweep(t)
	manifest, _ := publishSweep(t, s)
	return buildArchive(t, s, manifest)
}

func TestArchiveAndClusterReportsAreEqual(t *testing.T) {
	s := runSweep(t)
	manifest, document := publishSweep(t, s)
	archive := buildArchive(t, s, manifest)
	online, err := VerifyEvents(manifest, document, s.EncodeEvents)
	require.NoError(t, err)
	require.True(t, online.Verified, online.Reason)
	require.Equal(t, 2, online.LinkCount)
	require.Equal(t, fmt.Sprintf("%x", sha256.Sum256(document)), online.SnapshotSHA256)

	offline, err := VerifyArchive(bytes.NewReader(archive))
	require.NoError(t, err)
	require.Equal(t, online, offline)
}

func TestTruncatedOrExtendedArchiveFails(t *testing.T) {
	archive := buildIntactArchive(t)
	for length := len(archive) - 1; length >= 0; length -= 1 + (len(archive)-length)/8 {
		_, err := VerifyArchive(bytes.NewReader(archive[:length]))
		require.Error(t, err, "length %d of %d", length, len(archive))
	}
	for _, suffix := range [][]byte{{0}, archive} {
		_, err := VerifyArchive(bytes.NewReader(slices.Concat(archive, suffix)))
		require.ErrorContains(t, err, "data after")
	}
}

func TestEditedEntryFails(t *testing.T) {
	archive := buildIntactArchive(t)
	content, err := zstd.DecodeTo(nil, archive)
	require.NoError(t, err)
	for _, edit := range []struct{ before, after, expected string }{
		{`"number":0`, `"number":7`, "archive was modified"},
		{"incarnation\x00", "incarnation\x01", "archive was modified"},
		{"evidence archive 2", "evidence archive 3", "archive format"},
	} {
		edited := bytes.Replace(content, []byte(edit.before), []byte(edit.after), 1)
		require.True(t, bytes.Contains(content, []byte(edit.before)), edit.before)
		_, err := VerifyArchive(bytes.NewReader(zstd.EncodeTo(nil, edited)))
		require.ErrorContains(t, err, edit.expected)
	}
}

func TestForgeryWithRecomputedChecksumsFails(t *testing.T) {
	const byRules, byChecksum, byDigest = "does not follow", "the document has SHA-256", "the evidence has digest"
	for name, test := range map[string]struct {
		forge    func(*evidencetest.Sweep)
		expected string
	}{
		"moved link":       {func(s *evidencetest.Sweep) { s.Snapshot.Links[0].B = s.Snapshot.Links[1].B }, byRules},
		"removed link":     {func(s *evidencetest.Sweep) { s.Snapshot.Links = s.Snapshot.Links[1:] }, byRules},
		"removed events":   {func(s *evidencetest.Sweep) { s.Events = s.Events[:2] }, byRules},
		"invalid roster":   {func(s *evidencetest.Sweep) { s.Events[0].Roster.Left = []measurement.PeerIndex{99} }, byRules},
		"changed delay":    {func(s *evidencetest.Sweep) { s.Snapshot.Links[0].Delay.Upper++ }, byChecksum},
		"changed estimate": {func(s *evidencetest.Sweep) { s.Snapshot.Coverage.ExpectedFalseLinks++ }, byChecksum},
		"changed number":   {func(s *evidencetest.Sweep) { s.Snapshot.Number++ }, byChecksum},
		"changed address":  {func(s *evidencetest.Sweep) { s.Events[0].Roster.Joined[0].Address = "forged" }, byDigest},
		"changed timing":   {func(s *evidencetest.Sweep) { s.Events[2].Result.Observations[0].Peers[0].RoundTrip++ }, byDigest},
	} {
		s := runSweep(t)
		manifest, _ := publishSweep(t, s)
		test.forge(s)
		report, err := VerifyArchive(bytes.NewReader(buildArchive(t, s, manifest)))
		require.NoError(t, err, name)
		require.False(t, report.Verified, name)
		require.Contains(t, report.Reason, test.expected, name)
	}
}

func TestManifestWithoutDigestMustStillMatch(t *testing.T) {
	s := runSweep(t)
	manifest, document := publishSweep(t, s)
	manifest.EvidenceDigest = ""
	for _, expected := range []bool{true, false} {
		report, err := VerifyEvents(manifest, document, s.EncodeEvents)
		require.NoError(t, err)
		require.Equal(t, expected, report.Verified, report.Reason)
		manifest.LinkCount++
	}
}

func TestCorruptEventsFailWithoutPanic(t *testing.T) {
	s := runSweep(t)
	manifest, document := publishSweep(t, s)
	random := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		remainingCount := random.IntN(len(s.Events))
		report, err := VerifyEvents(manifest, document, func(yield func([]byte, error) bool) {
			s.EncodeEvents(func(data []byte, err error) bool {
				if remainingCount--; remainingCount == -1 {
					data[random.IntN(len(data))] ^= 1 << random.IntN(8)
				}
				return yield(data, err)
			})
		})
		require.NoError(t, err)
		require.False(t, report.Verified)
	}
}

// The fixtures are from real runs. They are never rewritten: every release must verify them.
func TestFixturesVerify(t *testing.T) {
	for path, expectedDigest := range map[string]string{
		"testdata/v1.tar.zst": "0b5ed3f141e9eaa74c4951d8ccad2ab920cc3f333203b8d42066b14c5b8ac86a",
		"testdata/v2.tar.zst": "166db202dd4be60028850aa79c485a63de4170ff479aed54cc1bc6e6244487df",
	} {
		archive, err := os.ReadFile(path)
		require.NoError(t, err)
		report, err := VerifyArchive(bytes.NewReader(archive))
		require.NoError(t, err, path)
		require.True(t, report.Verified, "%s: %s", path, report.Reason)
		require.Equal(t, expectedDigest, report.EvidenceDigest, path)
	}
}

func TestReadFailureIsNotReportedAsContradiction(t *testing.T) {
	manifest, document := publishSweep(t, runSweep(t))
	failure := errors.New("disk failure")
	events := func(yield func([]byte, error) bool) { yield(nil, failure) }
	_, err := VerifyEvents(manifest, document, events)
	require.ErrorIs(t, err, failure)
	require.ErrorIs(t, WriteArchive(io.Discard, manifest, document, events), failure)
}
