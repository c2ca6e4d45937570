package convert

import (
	"io"
	"iter"

	"github.com/parquet-go/parquet-go"

	"gossipmap/snapshot"
)

// writeParquet also states withdrawal in the metadata, because a file can have no rows.
func writeParquet[Row any](w io.Writer, withdrawal snapshot.Withdrawal, zeroRow Row, rows iter.Seq[Row]) error {
	options := []parquet.WriterOption{parquet.SchemaOf(zeroRow), parquet.Compression(&parquet.Zstd)}
	if withdrawal.Reason != "" {
		options = append(options, parquet.KeyValueMetadata("withdrawal_reason", withdrawal.Reason))
	}
	writer := parquet.NewGenericWriter[Row](w, options...)
	for batch := range batchRows(rows) {
		if _, err := writer.Write(batch); err != nil {
			return err
		}
	}
	return writer.Close()
}
