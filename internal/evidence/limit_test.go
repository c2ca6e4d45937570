package evidence

import (
	"archive/tar"
	"bytes"
	"syscall"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"gossipmap/snapshot"
)

func TestWriterRefusesOversizedDocumentBeforeAnyOutput(t *testing.T) {
	document, err := syscall.Mmap(-1, 0, int(maxEntryBytes)+1, syscall.PROT_READ, syscall.MAP_ANON|syscall.MAP_PRIVATE) // uses no memory
	require.NoError(t, err)
	defer func() { require.NoError(t, syscall.Munmap(document)) }()
	var output bytes.Buffer
	require.ErrorContains(t, WriteArchive(&output, snapshot.Manifest{}, document, runSweep(t).EncodeEvents), "but the limit is")
	require.Zero(t, output.Len())
}

func TestReaderHasTheWritersLimit(t *testing.T) {
	for size, expected := range map[int64]string{maxEntryBytes: "is truncated", maxEntryBytes + 1: "but the limit is"} {
		var content bytes.Buffer
		require.NoError(t, tar.NewWriter(&content).WriteHeader(&tar.Header{Name: formatEntry, Size: size}))
		_, err := VerifyArchive(bytes.NewReader(zstd.EncodeTo(nil, content.Bytes())))
		require.ErrorContains(t, err, expected)
	}
}
