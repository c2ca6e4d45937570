package evidence

import (
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"reflect"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/status"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

// Report is the result of a verification.
type Report = status.Verification

// VerifyEvents checks a snapshot's document against its sweep's events, and both against
// manifest. An error means that the input could not be read; a contradiction is in the Report.
func VerifyEvents(manifest snapshot.Manifest, document []byte, events Events) (Report, error) {
	v, err := runVerification(document, events)
	if err != nil {
		return Report{}, err
	}
	return v.buildReport(&manifest), nil
}

// VerifyArchive is VerifyEvents for the output of WriteArchive.
func VerifyArchive(r io.Reader) (report Report, err error) {
	err = openArchive(r, func(reader *archiveReader, document []byte) error {
		v, err := runVerification(document, reader.readEvents)
		if err != nil {
			return err
		}
		manifest, err := reader.readEnd(v.checksums)
		if err == nil {
			report = v.buildReport(manifest)
		}
		return err
	})
	return report, err
}

// verification is one pass over a document and its events.
type verification struct {
	nextEvent        func() ([]byte, error, bool)
	readErr          error
	checksums        Checksums
	observationCount int
	rulesVersion     int
	contradiction    error
	// actual is the manifest of what was read.
	actual snapshot.Manifest
}

// runVerification reads events to their end, even if the check stops earlier.
func runVerification(document []byte, events Events) (*verification, error) {
	published, err := snapshot.Decode(document)
	if err != nil {
		return nil, err
	}
	nextEvent, stop := iter.Pull2(events)
	defer stop()
	v := &verification{nextEvent: nextEvent, checksums: Checksums{Document: sha256.Sum256(document)}}
	v.actual = snapshot.NewManifest(published, len(document), v.checksums.Document)
	v.rulesVersion, v.contradiction = verify.GetRulesVersion(published), verify.CheckSnapshot(published, v.decodeEvents)
	v.readRemainingEvents(func([]byte) bool { return true })
	v.actual.EvidenceDigest = v.checksums.ComputeDigest()
	return v, v.readErr
}

// readRemainingEvents resumes the iteration over the events and records their checksums.
func (v *verification) readRemainingEvents(yield func([]byte) bool) {
	for v.readErr == nil {
		data, err, exists := v.nextEvent()
		if v.readErr = err; err != nil || !exists {
			return
		}
		v.checksums.Events = append(v.checksums.Events, sha256.Sum256(data))
		if !yield(data) {
			return
		}
	}
}

func (v *verification) decodeEvents(yield func(measurement.Event, error) bool) {
	for event, err := range parallel.Map(v.readRemainingEvents, DecodeEvent) {
		if event.Result != nil {
			v.observationCount += len(event.Result.Observations)
		}
		if !yield(event, err) {
			return
		}
	}
}

// buildReport compares what was read with recorded, unless that is nil.
func (v *verification) buildReport(recorded *snapshot.Manifest) Report {
	report := Report{
		Snapshot: v.actual.Number, Verified: true, LinkCount: v.actual.LinkCount, ObservationCount: v.observationCount,
		SnapshotSHA256: v.actual.SHA256, EvidenceDigest: v.actual.EvidenceDigest, ProofRulesVersion: v.rulesVersion, Assumption: v.actual.Assumption,
	}
	if recorded != nil {
		report.Withdrawal = recorded.Withdrawal
	}
	err := v.contradiction
	if err == nil && recorded != nil {
		err = compareManifests(v.actual, *recorded)
	}
	if err != nil {
		report.AddFailure(err.Error())
	}
	return report
}

func compareManifests(actual, recorded snapshot.Manifest) error {
	switch {
	case actual.SHA256 != recorded.SHA256:
		return fmt.Errorf("the document has SHA-256 %s, but was published with %q", actual.SHA256, recorded.SHA256)
	case actual.EvidenceDigest != recorded.EvidenceDigest && recorded.EvidenceDigest != "":
		return fmt.Errorf("the evidence has digest %s, but was published with %q", actual.EvidenceDigest, recorded.EvidenceDigest)
	}
	if recorded.MappedPeerCount == 0 { // earlier releases recorded none
		actual.MappedPeerCount = 0
	}
	if recorded.Assumption == "" { // earlier releases stated none
		actual.Assumption = ""
	}
	if slices.Equal(actual.Quality.Reasons, recorded.Quality.Reasons) { // one can be nil and the other empty
		actual.Quality.Reasons = recorded.Quality.Reasons
	}
	if actual.EvidenceDigest, actual.Withdrawal = recorded.EvidenceDigest, recorded.Withdrawal; !reflect.DeepEqual(actual, recorded) {
		return fmt.Errorf("the manifest is %+v, but the document gives %+v", recorded, actual)
	}
	return nil
}
