// Package sweeplog saves simulated sweeps to a file, and loads that into a coordinator's store.
// The file is a Zstandard-compressed gob stream of CBOR-encoded entries. Only the release that wrote it needs to read it.
package sweeplog

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica"
	"gossipmap/snapshot"
)

// FileName is the entry of an output directory that holds the sweeps.
const FileName = "sweeps.zst"

// Sweep is an ended sweep.
type Sweep struct {
	Record measurement.Sweep
	// Events is empty unless the sweep was published.
	Events []measurement.Event
}

// header precedes the events of a sweep.
type header struct {
	Record     measurement.Sweep
	EventCount int
}

// WriteFile saves sweeps, whose IDs must count from 1.
func WriteFile(path string, sweeps []Sweep) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(writeSweeps(gob.NewEncoder(compressor), sweeps), compressor.Close(), file.Close())
}

func writeSweeps(encoder *gob.Encoder, sweeps []Sweep) error {
	for _, sweep := range sweeps {
		entries := []any{header{sweep.Record, len(sweep.Events)}}
		for _, event := range sweep.Events {
			entries = append(entries, event)
		}
		for data, err := range parallel.Map(slices.Values(entries), codec.Marshal) {
			if err == nil {
				err = encoder.Encode(data)
			}
			if err != nil {
				return fmt.Errorf("write sweep %d: %w", sweep.Record.ID, err)
			}
		}
	}
	return nil
}

// Import is the input of CreateStore.
type Import struct {
	// Path names the output of WriteFile.
	Path string
	// ReadSnapshot returns the map that a sweep published.
	ReadSnapshot func(number uint64) (*snapshot.Snapshot, error)
}

// CreateStore writes the sweeps to the empty dataDirectory of the only member of a cluster.
func (i Import) CreateStore(ctx context.Context, memberName, dataDirectory string) (err error) {
	file, err := os.Open(i.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	node, err := replica.Open(replica.Config{
		Name: memberName, DataDirectory: dataDirectory, Members: map[string]string{memberName: "127.0.0.1:0"}, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	leadership, err := node.AwaitLeadership(ctx)
	if err != nil {
		return err
	}
	writer, decoder := archive.New(node).NewWriter(leadership), gob.NewDecoder(decompressor)
	for {
		var next header
		err := readEntry(decoder, &next)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = i.storeSweep(ctx, writer, decoder, next)
		}
		if err != nil {
			return fmt.Errorf("import %s: %w", i.Path, err)
		}
	}
}

func readEntry(decoder *gob.Decoder, target any) error {
	var data []byte
	err := decoder.Decode(&data)
	if err != nil {
		return err
	}
	return codec.Unmarshal(data, target)
}

func (i Import) storeSweep(ctx context.Context, writer *archive.Writer, decoder *gob.Decoder, sweep header) error {
	record := sweep.Record
	if record.Outcome == measurement.OutcomePublished {
		record.Outcome, record.Snapshot = measurement.OutcomeRunning, 0
	}
	_, err := writer.CreateSweep(ctx, record)
	for index := 0; index < sweep.EventCount && err == nil; index++ {
		err = storeEvent(ctx, writer, decoder, record.ID)
	}
	if err != nil || sweep.Record.Outcome != measurement.OutcomePublished {
		return err
	}
	content, err := i.ReadSnapshot(sweep.Record.Snapshot)
	if err == nil {
		_, err = writer.Publish(ctx, sweep.Record, content)
	}
	return err
}

func storeEvent(ctx context.Context, writer *archive.Writer, decoder *gob.Decoder, id measurement.SweepID) error {
	var event measurement.Event
	err := readEntry(decoder, &event)
	if err != nil {
		return err
	}
	var saves errgroup.Group // concurrent saves share an fsync
	if event.Result != nil {
		for _, observation := range event.Result.Observations {
			saves.Go(func() error { return writer.SaveObservation(ctx, observation) })
		}
	}
	err = saves.Wait()
	if err != nil {
		return err
	}
	return writer.AppendEvent(ctx, id, event)
}
