package evidence

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"

	"gossipmap/snapshot"
)

// maxPreallocatedBytes bounds the memory that the header of an untrusted entry can reserve.
const maxPreallocatedBytes = 1 << 30

// maxWindowBytes bounds the decompressor's memory for an untrusted archive.
const maxWindowBytes = 128 << 20

// ReadArchive calls read with the document and the events of an archive. Only VerifyArchive checks them.
func ReadArchive(r io.Reader, read func(document []byte, events Events) error) error {
	return openArchive(r, func(reader *archiveReader, document []byte) error { return read(document, reader.readEvents) })
}

// openArchive calls read with a reader that has read the document.
func openArchive(r io.Reader, read func(reader *archiveReader, document []byte) error) error {
	decompressor, err := zstd.NewReader(r, zstd.WithDecoderMaxWindow(maxWindowBytes))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	reader := &archiveReader{stream: decompressor, archive: tar.NewReader(decompressor)}
	document, err := reader.readDocument()
	if err != nil {
		return err
	}
	return read(reader, document)
}

// archiveReader reads the entries of a decompressed archive in order.
type archiveReader struct {
	stream     io.Reader
	archive    *tar.Reader
	isVersion1 bool
	// checksumList is the content of SHA256SUMS, once readEvents has ended.
	checksumList string
}

func (r *archiveReader) readEntry() (string, []byte, error) {
	header, err := r.archive.Next()
	if err != nil {
		return "", nil, fmt.Errorf("file is truncated, corrupt or not an archive from `gossipmap evidence`: %w", err)
	}
	if err := checkEntrySize(header.Name, header.Size); err != nil {
		return "", nil, err
	}
	data := bytes.NewBuffer(make([]byte, 0, min(header.Size, maxPreallocatedBytes)+bytes.MinRead))
	if _, err := data.ReadFrom(r.archive); err != nil {
		return "", nil, fmt.Errorf("archive entry %q is truncated or corrupt: %w", header.Name, err)
	}
	return header.Name, data.Bytes(), nil
}

func (r *archiveReader) readNamedEntry(expectedName string) ([]byte, error) {
	name, data, err := r.readEntry()
	if err != nil {
		return nil, err
	}
	return data, checkEntryName(name, expectedName)
}

// readDocument checks the format and returns the snapshot's document.
func (r *archiveReader) readDocument() ([]byte, error) {
	marker, err := r.readNamedEntry(formatEntry)
	if err != nil {
		return nil, err
	}
	r.isVersion1 = string(marker) == formatMarkerVersion1
	if !r.isVersion1 && string(marker) != formatMarker {
		return nil, fmt.Errorf("archive format is %.40q, but this program reads up to %q", marker, formatMarker)
	}
	return r.readNamedEntry(snapshotEntry)
}

// readEvents yields the entries up to SHA256SUMS.
func (r *archiveReader) readEvents(yield func([]byte, error) bool) {
	for index := 0; ; index++ {
		name, data, err := r.readEntry()
		if name == checksumEntry {
			r.checksumList = string(data)
			return
		}
		if err == nil {
			err = checkEntryName(name, getEventEntry(index))
		}
		if !yield(data, err) || err != nil {
			return
		}
	}
}

// readEnd compares SHA256SUMS with actual and returns the manifest, or nil for version 1.
func (r *archiveReader) readEnd(actual Checksums) (*snapshot.Manifest, error) {
	expectedList := string(actual.formatList())
	if r.isVersion1 {
		expectedList = formatChecksumLine(sha256.Sum256([]byte(formatMarkerVersion1)), formatEntry) + expectedList
	}
	if r.checksumList != expectedList {
		return nil, fmt.Errorf("archive entries do not match %s: the archive was modified", checksumEntry)
	}
	if r.isVersion1 {
		return nil, r.checkStreamEnd()
	}
	data, err := r.readNamedEntry(manifestEntry)
	if err != nil {
		return nil, err
	}
	var manifest snapshot.Manifest
	if err := json.Unmarshal(data, &manifest); err != nil {
		return nil, fmt.Errorf("archive entry %q: %w", manifestEntry, err)
	}
	return &manifest, r.checkStreamEnd()
}

func (r *archiveReader) checkStreamEnd() error {
	_, entryErr := r.archive.Next()
	_, streamErr := io.ReadFull(r.stream, make([]byte, 1))
	if !errors.Is(entryErr, io.EOF) || !errors.Is(streamErr, io.EOF) {
		return errors.New("archive is corrupt or has data after its last entry")
	}
	return nil
}

func checkEntryName(name, expected string) error {
	if name != expected {
		return fmt.Errorf("archive has entry %q where %q is expected", name, expected)
	}
	return nil
}
