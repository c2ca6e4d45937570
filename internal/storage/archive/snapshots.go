package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/failpoint"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/storage/replica"
	"gossipmap/snapshot"
)

// The crash failpoints of Publish, in order. Only the last leaves a snapshot.
const (
	FailpointBeforeChunks    = "publish-before-chunks"
	FailpointAfterFirstChunk = "publish-after-first-chunk"
	FailpointBeforeManifest  = "publish-before-manifest"
	FailpointAfterManifest   = "publish-after-manifest"
)

// manifestRecord is a stored manifest.
type manifestRecord struct {
	snapshot.Manifest
	// Settings are those of the document. They are nil in records of releases up to 07b5534.
	Settings *measurement.Settings `cbor:",omitempty"`
}

// Publish stores content as the next snapshot and sets content.Number. It writes
// the chunks, and then one entry with the manifest and the published sweep
// record, so that readers see all of the snapshot or none. It fails with
// ErrSweepEnded unless the stored sweep is running: no sweep has two snapshots.
func (w *Writer) Publish(ctx context.Context, sweep measurement.Sweep, content *snapshot.Snapshot) (snapshot.Manifest, error) {
	w.archive.publication.Lock()
	defer w.archive.publication.Unlock()
	failpoint.CrashAt(FailpointBeforeChunks)
	// This removes the chunks of an interrupted attempt. Once it is applied, so is
	// every earlier manifest, and the last local number is current.
	err := w.writeWhileRunning(sweep.ID, func(transaction *replica.Transaction) error {
		return w.commitTransaction(ctx, transaction.DeletePrefix(makeSweepPrefix(prefixChunk, sweep.ID)))
	})
	if err != nil {
		return snapshot.Manifest{}, err
	}
	if content.Number, err = w.archive.getNextSnapshotNumber(); err != nil {
		return snapshot.Manifest{}, err
	}
	content.Sweep = sweep.ID
	manifest, err := w.writeDocument(ctx, content)
	if err != nil {
		return snapshot.Manifest{}, err
	}
	failpoint.CrashAt(FailpointBeforeManifest)
	if err := w.commitManifest(ctx, sweep, &manifestRecord{manifest, &content.Settings}); err != nil {
		return snapshot.Manifest{}, err
	}
	failpoint.CrashAt(FailpointAfterManifest)
	return manifest, nil
}

// writeDocument stores content's document and returns the manifest that describes it.
func (w *Writer) writeDocument(ctx context.Context, content *snapshot.Snapshot) (snapshot.Manifest, error) {
	chunks, hash := w.newChunkWriter(ctx, content.Sweep), sha256.New()
	encodeErr := snapshot.WriteDocument(io.MultiWriter(chunks, hash), content)
	if err := cmp.Or(chunks.Close(), encodeErr); err != nil {
		return snapshot.Manifest{}, err
	}
	checksum := [sha256.Size]byte(hash.Sum(nil))
	manifest := snapshot.NewManifest(content, chunks.offset, checksum)
	var err error
	manifest.EvidenceDigest, err = w.archive.computeEvidenceDigest(ctx, content.Sweep, checksum)
	return manifest, err
}

func (w *Writer) commitManifest(ctx context.Context, sweep measurement.Sweep, manifest *manifestRecord) error {
	sweep.Outcome, sweep.Snapshot, sweep.Reason = measurement.OutcomePublished, manifest.Number, ""
	if sweep.EndedAt.IsZero() {
		sweep.EndedAt = manifest.Window.End.Time()
	}
	value, err := encodeRecord(manifest)
	if err != nil {
		return err
	}
	return w.writeWhileRunning(sweep.ID, func(transaction *replica.Transaction) error {
		transaction.Put(makeKey(prefixManifest, manifest.Number), value)
		return w.commitRecord(ctx, transaction, makeKey(prefixSweep, sweep.ID), sweep)
	})
}

// ListManifests returns the manifests of page, and Page.After of the next page, or 0 if that is empty.
func (a *Archive) ListManifests(ctx context.Context, page Page) (manifests []snapshot.Manifest, nextAfter uint64, err error) {
	records, nextAfter, err := manifestList.readPage(ctx, a, page)
	manifests = make([]snapshot.Manifest, len(records))
	for index := 0; index < len(records) && err == nil; index++ {
		manifests[index], err = a.completeManifest(records[index])
	}
	return manifests, nextAfter, a.addHighestLocalNumber(err)
}

// completeManifest adds the assumption, and the withdrawal from the local copy.
func (a *Archive) completeManifest(record manifestRecord) (snapshot.Manifest, error) {
	a.addAssumption(&record)
	err := a.addWithdrawal(&record.Manifest)
	return record.Manifest, err
}

// GetLatestManifest returns the manifest with the highest number. Without a
// quorum, its error names the highest number that this member can still serve.
func (a *Archive) GetLatestManifest(ctx context.Context) (manifest snapshot.Manifest, _ error) {
	record, err := getLastRecord[manifestRecord](ctx, a, prefixManifest)
	if err == nil {
		manifest, err = a.completeManifest(record)
	}
	return manifest, annotateError(a.addHighestLocalNumber(err), "latest snapshot")
}

func (a *Archive) addHighestLocalNumber(cause error) error {
	if errors.Is(cause, ErrUnavailable) {
		if number, err := a.getLastNumber(prefixManifest); err == nil && number > 0 {
			return fmt.Errorf("%w; snapshot %d is the highest on this member and is readable by number", cause, number)
		}
	}
	return cause
}

// GetManifest returns the manifest of snapshot number. isConfirmed is false if no quorum
// has answered, so that the manifest may lack a withdrawal.
func (a *Archive) GetManifest(ctx context.Context, number uint64) (manifest snapshot.Manifest, isConfirmed bool, err error) {
	record, err := a.getPublishedManifest(ctx, number)
	if err == nil {
		isConfirmed = a.confirmWithdrawals(ctx)
		manifest, err = a.completeManifest(record)
	}
	return manifest, isConfirmed, err
}

func (a *Archive) getPublishedManifest(ctx context.Context, number uint64) (manifestRecord, error) {
	manifest, err := getImmutableRecord[manifestRecord](ctx, a, makeKey(prefixManifest, number))
	return manifest, annotateError(err, "snapshot %d", number)
}

// ReadSnapshot returns the JSON document of snapshot number, verified against its manifest.
func (a *Archive) ReadSnapshot(ctx context.Context, number uint64) ([]byte, error) {
	stored, err := a.readChunks(ctx, number)
	if err != nil {
		return nil, err
	}
	document := bytes.NewBuffer(make([]byte, 0, stored.manifest.Size))
	if err := stored.decompressTo(document); err != nil {
		return nil, err
	}
	return document.Bytes(), nil
}

// ReadCompressedSnapshot is ReadSnapshot, but returns the stored Zstandard frames.
func (a *Archive) ReadCompressedSnapshot(ctx context.Context, number uint64) ([]byte, error) {
	stored, err := a.readChunks(ctx, number)
	if err != nil {
		return nil, err
	}
	if err := stored.decompressTo(io.Discard); err != nil {
		return nil, err
	}
	frames := make([][]byte, len(stored.values))
	for index, value := range stored.values {
		frames[index] = getFrame(value)
	}
	return bytes.Join(frames, nil), nil
}

// storedDocument holds the stored value of each chunk of a document, in order.
type storedDocument struct {
	manifest snapshot.Manifest
	values   [][]byte
}

func (a *Archive) readChunks(ctx context.Context, number uint64) (*storedDocument, error) {
	manifest, err := a.getPublishedManifest(ctx, number)
	if err != nil {
		return nil, err
	}
	stored := &storedDocument{manifest: manifest.Manifest}
	err = a.node.ScanPrefix(makeSweepPrefix(prefixChunk, manifest.Sweep), func(_ string, value []byte) error {
		stored.values = append(stored.values, bytes.Clone(value))
		return nil
	})
	return stored, annotateError(err, "snapshot %d", number)
}

// decompressTo writes the document to destination and compares it with the manifest.
func (d *storedDocument) decompressTo(destination io.Writer) error {
	checksum := sha256.New()
	destination = io.MultiWriter(destination, checksum)
	decompress := func(value []byte) ([]byte, error) { return decompressValue(value, nil) }
	for chunk, err := range parallel.Map(slices.Values(d.values), decompress) {
		if err == nil {
			_, err = destination.Write(chunk)
		}
		if err != nil {
			return fmt.Errorf("snapshot %d: %w", d.manifest.Number, err)
		}
	}
	if actual := hex.EncodeToString(checksum.Sum(nil)); actual != d.manifest.SHA256 {
		return fmt.Errorf("snapshot %d has SHA-256 %s, expected %s", d.manifest.Number, actual, d.manifest.SHA256)
	}
	return nil
}
