package convert

import (
	"io"
	"iter"

	"github.com/parquet-go/parquet-go"
)

func writeParquet[Row any](w io.Writer, zeroRow Row, rows iter.Seq[Row]) error {
	writer := parquet.NewGenericWriter[Row](w, parquet.SchemaOf(zeroRow), parquet.Compression(&parquet.Zstd))
	for batch := range batchRows(rows) {
		if _, err := writer.Write(batch); err != nil {
			return err
		}
	}
	return writer.Close()
}
