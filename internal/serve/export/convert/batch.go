package convert

import (
	"bytes"
	"io"
	"iter"
	"sync"

	"gossipmap/internal/platform/parallel"
)

// batchRowCount is the number of rows that are formatted together.
const batchRowCount = 1024

func batchRows[Row any](rows iter.Seq[Row]) iter.Seq[[]Row] {
	return func(yield func([]Row) bool) {
		batch := make([]Row, 0, batchRowCount)
		for row := range rows {
			if batch = append(batch, row); len(batch) == batchRowCount {
				if !yield(batch) {
					return
				}
				batch = make([]Row, 0, batchRowCount)
			}
		}
		yield(batch)
	}
}

// writeBatches formats batches on several cores and writes them to w in order.
func writeBatches[Row any](w io.Writer, batches iter.Seq[[]Row], format func(*bytes.Buffer, []Row) error) error {
	var buffers sync.Pool
	for text, err := range parallel.Map(batches, func(batch []Row) (*bytes.Buffer, error) {
		text, exists := buffers.Get().(*bytes.Buffer)
		if !exists {
			text = &bytes.Buffer{}
		}
		return text, format(text, batch)
	}) {
		if err == nil {
			_, err = text.WriteTo(w)
		}
		if err != nil {
			return err
		}
		buffers.Put(text)
	}
	return nil
}
