package daemon

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
)

// spoolSuffix ends the name of a spooled observation and versions its format.
const spoolSuffix = ".v1.cbor"

// spool keeps unacknowledged observations on disk. A disk error
// is only logged: an observation counts as saved once the leader acknowledges
// it, and the sweep repeats the probes of one that is lost before that.
type spool struct {
	directory string
	logger    *slog.Logger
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
			observations = append(observations, &observation)
		}
	}
	return &spool{directory: directory, logger: logger}, observations, nil
}

func (s *spool) writeFile(observation *measurement.Observation) {
	data, err := codec.Marshal(observation)
	if err == nil {
		err = renameio.WriteFile(s.getPath(observation.ID()), data, 0o600, renameio.WithTempDir(s.directory))
	}
	if err != nil {
		s.logger.Warn("observation was not spooled", "observation_id", observation.ID(), "error", err)
	}
}

func (s *spool) removeFile(id measurement.ObservationID) {
	if err := os.Remove(s.getPath(id)); err != nil {
		s.logger.Warn("spooled observation was not removed", "observation_id", id, "error", err)
	}
}

func (s *spool) getPath(id measurement.ObservationID) string {
	return filepath.Join(s.directory, string(id)+spoolSuffix)
}
