package evidence

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"
)

const (
	// maxRowCount bounds the memory that an untrusted table can take. It is the limit of any list in a record.
	maxRowCount = 1 << 24
	planeCount  = 4
)

// The options are constants, so the constructors cannot fail. Planes have few repeats, and gain mostly from entropy coding.
var (
	planeCompressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<16), zstd.WithLowerEncoderMem(true))
	planeDecompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxRowCount))
)

// packedTable holds columns of 32-bit numbers. Each column is split into its four byte planes, lowest first.
// A plane is one Zstandard frame, or is empty if all its bytes are 0.
type packedTable struct {
	_        struct{} `cbor:",toarray"`
	RowCount int
	Columns  [][planeCount][]byte
}

// packTable calls fillRow for each row in order. It must set all columnCount values.
func packTable(rowCount, columnCount int, fillRow func(index int, row []uint32)) packedTable {
	table := packedTable{RowCount: rowCount, Columns: make([][planeCount][]byte, columnCount)}
	values, plane := make([]uint32, rowCount*columnCount), make([]byte, rowCount)
	for index := range rowCount {
		fillRow(index, values[index*columnCount:][:columnCount])
	}
	for column := range columnCount {
		for byteIndex := range planeCount {
			for index := range plane {
				plane[index] = byte(values[index*columnCount+column] >> (8 * byteIndex))
			}
			if slices.ContainsFunc(plane, func(value byte) bool { return value != 0 }) {
				table.Columns[column][byteIndex] = planeCompressor.EncodeAll(plane, nil)
			}
		}
	}
	return table
}

// unpack calls visitRow for each row in order, until it fails.
func (t *packedTable) unpack(columnCount int, visitRow func(row []uint32) error) error {
	if t.RowCount < 0 || t.RowCount > maxRowCount || len(t.Columns) != columnCount {
		return fmt.Errorf("a table has %d rows and %d columns, expected at most %d and exactly %d", t.RowCount, len(t.Columns), maxRowCount, columnCount)
	}
	values := make([]uint32, t.RowCount*columnCount)
	for column, frames := range t.Columns {
		for byteIndex, frame := range frames {
			plane, err := planeDecompressor.DecodeAll(frame, nil)
			if err != nil {
				return err
			}
			if len(frame) > 0 && len(plane) != t.RowCount {
				return fmt.Errorf("a column has %d values, but its table has %d rows", len(plane), t.RowCount)
			}
			for index, value := range plane {
				values[index*columnCount+column] |= uint32(value) << (8 * byteIndex)
			}
		}
	}
	for row := range slices.Chunk(values, columnCount) {
		if err := visitRow(row); err != nil {
			return err
		}
	}
	return nil
}
