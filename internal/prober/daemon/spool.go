package daemon

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/google/renameio/v2"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
)

// spoolSuffix ends the name of a spooled observation and versions its format. A file with
// legacySpoolSuffix holds only the observation, without a checksum.
const (
	spoolSuffix       = ".v2.cbor"
	legacySpoolSuffix = ".v1.cbor"
)

// spoolFile holds an encoded observation and its CRC-32.
type spoolFile struct {
	_        struct{} `cbor:",toarray"`
	Content  []byte
	Checksum uint32
}

// spool keeps unacknowledged observations on disk. A disk error
// is only logged: an observation counts as saved once the leader acknowledges
// it, and the sweep repeats the probes of one that is lost before that.
type spool struct {
	directory string
	logger    *slog.Logger
	// writer is the goroutine of applyChanges, which runs while changes is not empty.
	writer sync.WaitGroup

	// mutex guards changes, whose first element is in progress.
	mutex   sync.Mutex
	changes []spoolChange
}

// spoolChange writes the file of id, or removes it if observation is nil.
type spoolChange struct {
	id          measurement.ObservationID
	observation *measurement.Observation
}

// openSpool loads the observations that an earlier process of proberName left.
func openSpool(directory, proberName string, logger *slog.Logger) (*spool, []*measurement.Observation, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, nil, fmt.Errorf("create spool directory: %w", err)
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, nil, fmt.Errorf("read spool directory: %w", err)
	}
	var observations []*measurement.Observation
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), spoolSuffix) && !strings.HasSuffix(entry.Name(), legacySpoolSuffix) {
			continue
		}
		var observation measurement.Observation
		if err := readObservation(filepath.Join(directory, entry.Name()), &observation); err != nil {
			logger.Warn("spooled observation is unreadable", "file", entry.Name(), "error", err)
		} else if observation.Prober == proberName {
			observations = append(observations, &observation)
		}
	}
	return &spool{directory: directory, logger: logger}, observations, nil
}

func readObservation(path string, target *measurement.Observation) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if strings.HasSuffix(path, legacySpoolSuffix) {
		return codec.Unmarshal(data, target)
	}
	var file spoolFile
	if err := codec.Unmarshal(data, &file); err != nil {
		return err
	}
	if checksum := crc32.ChecksumIEEE(file.Content); checksum != file.Checksum {
		return fmt.Errorf("the content has checksum %08x, expected %08x", checksum, file.Checksum)
	}
	return codec.Unmarshal(file.Content, target)
}

// queueChange adds a spoolChange without blocking. A removal cancels a write that has not started,
// so on a stalled disk the queue grows only with the unacknowledged observations.
func (s *spool) queueChange(id measurement.ObservationID, observation *measurement.Observation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writeIndex := slices.IndexFunc(s.changes, func(change spoolChange) bool { return change.id == id && change.observation != nil })
	if observation == nil && writeIndex > 0 {
		s.changes = slices.Delete(s.changes, writeIndex, writeIndex+1)
	} else if s.changes = append(s.changes, spoolChange{id, observation}); len(s.changes) == 1 {
		s.writer.Go(s.applyChanges)
	}
}

func (s *spool) applyChanges() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.changes) > 0 {
		change := s.changes[0]
		s.mutex.Unlock()
		if change.observation != nil {
			s.writeFile(change.observation)
		} else {
			s.removeFile(change.id)
		}
		s.mutex.Lock()
		s.changes = slices.Delete(s.changes, 0, 1)
	}
}

func (s *spool) writeFile(observation *measurement.Observation) {
	data, err := codec.Marshal(observation)
	if err == nil {
		data, err = codec.Marshal(spoolFile{Content: data, Checksum: crc32.ChecksumIEEE(data)})
	}
	if err == nil {
		err = renameio.WriteFile(s.getPath(observation.ID()), data, 0o600, renameio.WithTempDir(s.directory))
	}
	if err != nil {
		s.logger.Warn("observation was not spooled", "observation_id", observation.ID(), "error", err)
	}
}

func (s *spool) removeFile(id measurement.ObservationID) {
	err := os.Remove(s.getPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		err = os.Remove(filepath.Join(s.directory, string(id)+legacySpoolSuffix))
	}
	if err != nil {
		s.logger.Warn("spooled observation was not removed", "observation_id", id, "error", err)
	}
}

func (s *spool) getPath(id measurement.ObservationID) string {
	return filepath.Join(s.directory, string(id)+spoolSuffix)
}
