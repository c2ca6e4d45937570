package prober

import (
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/google/renameio/v2"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
)

// spoolSuffix ends the name of a spooled observation and versions its format.
const spoolSuffix = ".v1.cbor"

// spool keeps unacknowledged observations in memory and on disk. A disk error
// is only logged: an observation counts as saved once the leader acknowledges
// it, and the sweep repeats the probes of one that is lost before that.
type spool struct {
	directory string
	logger    *slog.Logger

	mutex        sync.Mutex
	observations map[measurement.ObservationID]*measurement.Observation
}

// openSpool loads the observations that an earlier process of proberName left.
func openSpool(directory, proberName string, logger *slog.Logger) (*spool, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create spool directory: %w", err)
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("read spool directory: %w", err)
	}
	s := &spool{directory: directory, logger: logger, observations: map[measurement.ObservationID]*measurement.Observation{}}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), spoolSuffix) {
			continue
		}
		var observation measurement.Observation
		data, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		if err == nil {
			err = codec.Unmarshal(data, &observation)
		}
		if err != nil {
			logger.Warn("spooled observation is unreadable", "file", entry.Name(), "error", err)
		} else if observation.Prober == proberName {
			s.observations[observation.ID()] = &observation
		}
	}
	return s, nil
}

func (s *spool) addObservation(observation *measurement.Observation) {
	data, err := codec.Marshal(observation)
	if err == nil {
		err = renameio.WriteFile(s.getPath(observation.ID()), data, 0o600, renameio.WithTempDir(s.directory))
	}
	if err != nil {
		s.logger.Warn("observation was not spooled", "observation_id", observation.ID(), "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.observations[observation.ID()] = observation
}

// takeObservation removes an observation from memory. It returns nil for an unknown id.
func (s *spool) takeObservation(id measurement.ObservationID) *measurement.Observation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer delete(s.observations, id)
	return s.observations[id]
}

func (s *spool) removeFile(id measurement.ObservationID) {
	if err := os.Remove(s.getPath(id)); err != nil {
		s.logger.Warn("spooled observation was not removed", "observation_id", id, "error", err)
	}
}

func (s *spool) listObservations() []*measurement.Observation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.observations))
}

func (s *spool) getPath(id measurement.ObservationID) string {
	return filepath.Join(s.directory, string(id)+spoolSuffix)
}
