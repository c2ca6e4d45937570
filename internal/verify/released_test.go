package verify_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/evidence"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

// releasedArchives has the rules version of each archive that testdata/README.md describes.
var releasedArchives = map[string]int{
	"07b5534-receipts": 7, "201af64-pairs": 7, "201af64-alarm": 7,
	"8c0d70b-reused": 6, "8c0d70b-not-reused": 6, "8c0d70b-alarm": 6, "8c0d70b-three-rounds": 6, "2b2f35d-reused": 5, "f838492-reused": 4,
}

func readReleasedFile(t *testing.T, name string) io.Reader {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("testdata", name+".tar.zst"))
	require.NoError(t, err)
	return bytes.NewReader(content)
}

func loadReleasedArchive(t *testing.T, name string) *archive {
	t.Helper()
	decompressor, err := zstd.NewReader(readReleasedFile(t, name))
	require.NoError(t, err)
	defer decompressor.Close()
	loaded, entries := &archive{}, tar.NewReader(decompressor)
	for {
		header, err := entries.Next()
		if errors.Is(err, io.EOF) {
			return loaded
		}
		require.NoError(t, err)
		content, err := io.ReadAll(entries)
		require.NoError(t, err)
		if header.Name == "snapshot.json" {
			loaded.Snapshot, err = snapshot.Decode(content)
		} else if strings.HasPrefix(header.Name, "events/") {
			var event measurement.Event
			err = codec.Unmarshal(content, &event)
			loaded.events = append(loaded.events, event)
		}
		require.NoError(t, err)
	}
}

func TestReleasedArchivesVerify(t *testing.T) {
	for name, version := range releasedArchives {
		report, err := evidence.VerifyArchive(readReleasedFile(t, name))
		require.NoError(t, err, name)
		require.True(t, report.Verified, "%s: %+v", name, report)
		require.Equal(t, version, report.ProofRulesVersion, name)
		require.Positive(t, report.LinkCount, name)
	}
}

// tampering is an edit of an archive. From firstVersion up to version 6, it must cause expectedError.
type tampering struct {
	edit          func(*archive)
	firstVersion  int
	expectedError string
}

// runTamperingTests also requires that the versions from 3 up to before firstVersion accept the edit.
func runTamperingTests(t *testing.T, tests map[string]tampering) {
	t.Helper()
	for name, test := range tests {
		for _, file := range []string{"8c0d70b-reused", "8c0d70b-alarm", "2b2f35d-reused"} {
			t.Run(fmt.Sprint(name, ", ", file), func(t *testing.T) {
				t.Parallel()
				tampered := loadReleasedArchive(t, file)
				test.edit(tampered)
				for version := tampered.ProofRulesVersion; version >= 3; version-- {
					tampered.ProofRulesVersion = version
					err := verify.CheckSnapshot(tampered.Snapshot, tampered.listEvents())
					if version < test.firstVersion {
						require.NoError(t, err, "version %d", version)
						continue
					}
					require.ErrorIs(t, err, verify.ErrMismatch, "version %d", version)
					require.ErrorContains(t, err, test.expectedError, "version %d", version)
				}
			})
		}
	}
}

func isAlarm(event measurement.Event) bool { return event.Alarm != nil }

func isControl(event measurement.Event) bool {
	return event.Result != nil && event.Result.Batch.IsControl
}

func isFill(event measurement.Event) bool {
	return event.Result != nil && event.Result.Batch.IsFill && !isControl(event)
}

func editResults(isSelected func(measurement.Event) bool, edit func(*measurement.Result)) func(*archive) {
	return func(a *archive) {
		for _, event := range a.events {
			if isSelected(event) {
				edit(event.Result)
			}
		}
	}
}

// findLastAlarm returns the index of the event that ends the last baseline.
func (a *archive) findLastAlarm() int {
	for index, event := range slices.Backward(a.events) {
		if isAlarm(event) {
			return index
		}
	}
	return -1
}

func moveChannel(result *measurement.Result) { result.Batch.Channel.Slot.Channel += 1 << 32 }

func deleteHits(result *measurement.Result) {
	for _, observation := range result.Observations {
		observation.Hits = nil
	}
}

// moveEarlierFills leaves the baselines without a batch on a filled channel.
func moveEarlierFills(a *archive) {
	editResults(isFill, moveChannel)(&archive{events: a.events[:a.findLastAlarm()]})
}

func TestTamperedFillsAreRejected(t *testing.T) {
	const unfilled = "that the sink has relayed the stated fill"
	keepLayers := func(mask measurement.LayerMask) func(*measurement.Result) {
		return func(fill *measurement.Result) {
			for _, observation := range fill.Observations {
				for index := range observation.Peers {
					observation.Peers[index].Held &= mask
					observation.Peers[index].Echoed &= mask
				}
			}
		}
	}
	editFills := func(edit func(*measurement.Result), expectedError string) tampering {
		return tampering{editResults(isFill, edit), 3, expectedError}
	}
	isOnReusedChannel := func(event measurement.Event) bool {
		return event.Result != nil && event.Result.Batch.Channel != nil && event.Result.Batch.Channel.Fill != nil
	}
	runTamperingTests(t, map[string]tampering{
		"at no peer":         editFills(keepLayers(0), unfilled),
		"in one layer":       editFills(keepLayers(1), unfilled),
		"of another channel": editFills(moveChannel, unfilled),
		"older than stated":  editFills(func(fill *measurement.Result) { fill.Batch.ReleasedAt = fill.Batch.ReleasedAt.Add(-time.Minute) }, unfilled),
		"shorter than stated": editFills(func(fill *measurement.Result) {
			fill.Batch.Layers = fill.Batch.Layers[:1]
			keepLayers(1)(fill)
		}, unfilled),
		"with a decoy": editFills(func(fill *measurement.Result) { fill.Batch.Layers[0].Sinks = []measurement.PeerIndex{1} }, "with blockers alone"),
		"not stated":   {editResults(isOnReusedChannel, func(result *measurement.Result) { result.Batch.Channel.Fill = nil }), 3, "the batch is not exclusive"},
		"long before the second seed": {editResults(isOnReusedChannel, func(result *measurement.Result) {
			result.Batch.Channel.Fill.ReleasedAt = result.Batch.Channel.Fill.ReleasedAt.Add(-time.Hour)
		}), 3, "the batch is not exclusive"},
	})
}

func TestTamperedBaselinesAreRejected(t *testing.T) {
	isResult := func(event measurement.Event) bool { return event.Result != nil }
	// Every sink of an open batch keeps its decoy, also at the horizon. The exclusive batches keep their passes.
	keepDecoys := editResults(isResult, func(result *measurement.Result) {
		for _, observation := range result.Observations {
			for index := range observation.Horizons {
				record := &observation.Horizons[index]
				for peer := range measurement.PeerIndex(result.Batch.PeerCount) {
					record.Peers, record.Held = append(record.Peers, peer), append(record.Held, math.MaxUint32)
				}
			}
			if result.Batch.Members == nil {
				observation.Hits = nil
				for index := range observation.Peers {
					observation.Peers[index].Held = 1<<len(result.Batch.Layers) - 1
				}
			}
		}
	})
	runTamperingTests(t, map[string]tampering{
		"no alarm":               {func(a *archive) { a.events = slices.DeleteFunc(a.events, isAlarm) }, 3, "no baseline precedes it"},
		"alarm without canaries": {func(a *archive) { a.Settings.Canaries = false }, 3, "but canaries is false"},
		"no earlier fill round":  {moveEarlierFills, 5, "no probe on the reused channels of a baseline"},
		"absent in a baseline":   {func(a *archive) { keepDecoys(&archive{events: a.events[:a.findLastAlarm()]}) }, 3, "a baseline shows it absent"},
	})
}

func TestLinkOfPeerThatJoinedAfterBaselineIsRejected(t *testing.T) {
	tampered := loadReleasedArchive(t, "8c0d70b-reused")
	tampered.events = slices.Insert(tampered.events, 0, measurement.Event{Alarm: &measurement.Alarm{}})
	tampered.ProofRulesVersion = 4
	require.ErrorContains(t, verify.CheckSnapshot(tampered.Snapshot, tampered.listEvents()), "joined after a baseline")
	tampered.ProofRulesVersion = 5 // a baseline with fills replaces the empty one
	require.NoError(t, verify.CheckSnapshot(tampered.Snapshot, tampered.listEvents()))
}

func TestTamperedControlChannelsAreRejected(t *testing.T) {
	const noControlProbe = "no probe on a control channel"
	isStart := func(event measurement.Event) bool { return isControl(event) && event.Result.Batch.IsFill }
	deleteControl := func(a *archive) { a.events = slices.DeleteFunc(a.events, isControl) }
	runTamperingTests(t, map[string]tampering{
		"deleted":             {deleteControl, 5, noControlProbe},
		"no echo of a marker": {editResults(isControl, deleteHits), 5, noControlProbe},
		"unknown channel":     {editResults(isStart, moveChannel), 5, noControlProbe},
		"start after the fills": {editResults(isStart, func(result *measurement.Result) {
			result.Batch.ID += 1 << 32
			for index, observation := range result.Observations {
				observation.Batch = result.Batch.ID
				result.Batch.Observations[index] = observation.ID()
			}
		}), 5, noControlProbe},
		"start without a fill": {editResults(isStart, func(result *measurement.Result) { result.Batch.IsFill = false }), 3, "neither starts a channel"},
	})
}

func TestOnlyVersion4AcceptsAGradeInsteadOfAControlProbe(t *testing.T) {
	tampered := loadReleasedArchive(t, "f838492-reused")
	tampered.events = slices.DeleteFunc(tampered.events, isControl)
	require.ErrorContains(t, verify.CheckSnapshot(tampered.Snapshot, tampered.listEvents()), "the grade does not state that")
	tampered.Quality.AddReason([]snapshot.ResultKind{snapshot.ResultLinks}, "the control channels were lost")
	require.NoError(t, verify.CheckSnapshot(tampered.Snapshot, tampered.listEvents()))
	tampered.ProofRulesVersion = 5
	require.ErrorIs(t, verify.CheckSnapshot(tampered.Snapshot, tampered.listEvents()), verify.ErrMismatch)
}

func TestOnlyVersion5AcceptsAFurtherFillRoundInsteadOfAControlProbe(t *testing.T) {
	tampered := loadReleasedArchive(t, "8c0d70b-three-rounds")
	tampered.events = slices.DeleteFunc(tampered.events, isControl)
	require.ErrorContains(t, verify.CheckSnapshot(tampered.Snapshot, tampered.listEvents()), "no probe on a control channel")
	tampered.ProofRulesVersion = 5
	require.NoError(t, verify.CheckSnapshot(tampered.Snapshot, tampered.listEvents()))
}

func TestLinksOfJoinersNeedTheirStagedMarkers(t *testing.T) {
	tampered := loadReleasedArchive(t, "201af64-pairs")
	editResults(func(event measurement.Event) bool { return event.Result != nil }, func(result *measurement.Result) {
		for _, observation := range result.Observations {
			observation.StagedHits = nil
		}
	})(tampered)
	require.ErrorContains(t, verify.CheckSnapshot(tampered.Snapshot, tampered.listEvents()), "no probe on control channel")
}

func TestReleasedLinksNeedTheirReceipts(t *testing.T) {
	tampered := loadReleasedArchive(t, "07b5534-receipts")
	editResults(func(event measurement.Event) bool { return event.Result != nil }, func(result *measurement.Result) {
		for _, observation := range result.Observations {
			observation.Receipts = nil
		}
	})(tampered)
	require.ErrorContains(t, verify.CheckSnapshot(tampered.Snapshot, tampered.listEvents()), "has 0 receipts")
}
