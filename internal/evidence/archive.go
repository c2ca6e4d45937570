// Package evidence writes and verifies evidence archives.
//
// An archive is a Zstandard-compressed tar file with these entries, in order:
//
//	format             the text of formatMarker
//	snapshot.json      the published document
//	events/NNNNNN.cbor each measurement.Event of the sweep, with its observations
//	SHA256SUMS         the checksums of the document and the events, as sha256sum prints them
//	manifest.json      the manifest that was committed at publication
//
// The evidence digest is the SHA-256 of SHA256SUMS. It covers the bytes that were
// stored, so it depends neither on the compressor nor on the program's version.
package evidence

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/klauspost/compress/zstd"

	"gossipmap/snapshot"
)

const (
	formatMarker = "gossipmap evidence archive 2\n"
	// An archive of version 1 has no manifest, and its SHA256SUMS lists the format entry too.
	formatMarkerVersion1 = "gossipmap evidence archive 1\n"

	formatEntry   = "format"
	snapshotEntry = "snapshot.json"
	checksumEntry = "SHA256SUMS"
	manifestEntry = "manifest.json"

	// maxEntryBytes is the limit of the writer and the reader. A document of this size has
	// over 15 million links.
	maxEntryBytes int64 = 8 << 30
)

// Events is the saved log of a sweep: the CBOR encoding of each measurement.Event.
type Events = iter.Seq2[[]byte, error]

// Checksum is the SHA-256 of a document or of an encoded event.
type Checksum = [sha256.Size]byte

// GetFileName returns the default archive name for the snapshot with the given number.
func GetFileName(number uint64) string { return fmt.Sprintf("snapshot-%d-evidence.tar.zst", number) }

func getEventEntry(index int) string { return fmt.Sprintf("events/%06d.cbor", index) }

// Checksums identify a snapshot's document and its sweep's events.
type Checksums struct {
	Document Checksum
	Events   []Checksum
}

func formatChecksumLine(checksum Checksum, name string) string {
	return fmt.Sprintf("%x  %s\n", checksum, name)
}

// formatList returns the content of SHA256SUMS.
func (c Checksums) formatList() []byte {
	list := bytes.NewBufferString(formatChecksumLine(c.Document, snapshotEntry))
	for index, checksum := range c.Events {
		list.WriteString(formatChecksumLine(checksum, getEventEntry(index)))
	}
	return list.Bytes()
}

// ComputeDigest returns the evidence digest in hexadecimal.
func (c Checksums) ComputeDigest() string { return fmt.Sprintf("%x", sha256.Sum256(c.formatList())) }

// WriteArchive streams the archive of a published snapshot to w.
func WriteArchive(w io.Writer, manifest snapshot.Manifest, document []byte, events Events) error {
	encodedManifest, err := json.Marshal(manifest)
	if err != nil {
		return err
	}
	// With concurrency 1 the encoder starts no goroutine, so a failure needs no Close.
	compressor, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	archive := tar.NewWriter(compressor)
	if err := errors.Join(writeEntry(archive, formatEntry, []byte(formatMarker)), writeEntry(archive, snapshotEntry, document)); err != nil {
		return err
	}
	checksums := Checksums{Document: sha256.Sum256(document)}
	for event, err := range events {
		if err == nil {
			err = writeEntry(archive, getEventEntry(len(checksums.Events)), event)
		}
		if err != nil {
			return err
		}
		checksums.Events = append(checksums.Events, sha256.Sum256(event))
	}
	return errors.Join(
		writeEntry(archive, checksumEntry, checksums.formatList()), writeEntry(archive, manifestEntry, encodedManifest),
		archive.Close(), compressor.Close(),
	)
}

func checkEntrySize(name string, size int64) error {
	if size < 0 || size > maxEntryBytes {
		return fmt.Errorf("archive entry %q has %d bytes, but the limit is %d", name, size, maxEntryBytes)
	}
	return nil
}

func writeEntry(archive *tar.Writer, name string, data []byte) error {
	if err := checkEntrySize(name, int64(len(data))); err != nil {
		return err
	}
	if err := archive.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: int64(len(data))}); err != nil {
		return err
	}
	_, err := archive.Write(data)
	return err
}
