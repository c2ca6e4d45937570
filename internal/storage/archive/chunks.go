package archive

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/failpoint"
	"gossipmap/internal/storage/replica"
)

// chunkBytes is the length of a document's parts before compression. Readers
// accept any length, so it is not part of the stored format.
const chunkBytes = 2 << 20

var chunkBuffers = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// chunkWriter compresses and commits the chunks of a document on all cores while it is written.
type chunkWriter struct {
	writer *Writer
	sweep  measurement.SweepID
	// ctx ends with the first error of commits.
	ctx     context.Context
	commits *errgroup.Group
	// buffer holds the document from offset on. It is nil between chunks.
	buffer []byte
	offset int
}

func (w *Writer) newChunkWriter(ctx context.Context, id measurement.SweepID) *chunkWriter {
	commits, commitContext := errgroup.WithContext(ctx)
	commits.SetLimit(2 * runtime.GOMAXPROCS(0)) // a commit also waits for a majority's fsync
	return &chunkWriter{writer: w, sweep: id, ctx: commitContext, commits: commits}
}

func (c *chunkWriter) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		if c.buffer == nil {
			c.buffer = chunkBuffers.Get().(*[chunkBytes]byte)[:0]
		}
		count := min(len(remaining), chunkBytes-len(c.buffer))
		if c.buffer, remaining = append(c.buffer, remaining[:count]...), remaining[count:]; len(c.buffer) == chunkBytes {
			c.startCommit()
		}
	}
	return len(data), context.Cause(c.ctx)
}

func (c *chunkWriter) startCommit() {
	chunk, key := c.buffer, makeKey(makeSweepPrefix(prefixChunk, c.sweep), uint64(c.offset))
	c.buffer, c.offset = nil, c.offset+len(chunk)
	c.commits.Go(func() error {
		value, err := compressValue(chunk)
		chunkBuffers.Put((*[chunkBytes]byte)(chunk[:chunkBytes]))
		if err != nil {
			return err
		}
		defer failpoint.CrashAt(FailpointAfterFirstChunk)
		return c.writer.writeWhileRunning(c.sweep, func(transaction *replica.Transaction) error {
			return c.writer.commitTransaction(c.ctx, transaction.Put(key, value))
		})
	})
}

// Close commits the last chunk and waits for all. Afterwards offset is the document's length.
func (c *chunkWriter) Close() error {
	if c.buffer != nil {
		c.startCommit()
	}
	return c.commits.Wait()
}
