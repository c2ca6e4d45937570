package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

const (
	acknowledgementMessage = "observation acknowledged"
	maxLogLineBytes        = 16 << 20
)

// Acknowledgement identifies an observation that a prober saw acknowledged.
type Acknowledgement struct {
	ID measurement.ObservationID `json:"observation_id"`
	// Epoch distinguishes observations with one ID: coordinators that lose the end
	// of their log assign its batch IDs again. It is 0 in a repeated acknowledgement.
	Epoch time.Duration `json:"epoch_ns,omitempty"`
	// At is the time of the log line.
	At time.Time `json:"time,omitzero"`
}

func (a Acknowledgement) matchesObservation(saved *measurement.Observation) bool {
	return saved != nil && saved.ID() == a.ID && (a.Epoch == 0 || a.Epoch == saved.Epoch)
}

// ReadAcknowledgements returns the distinct observations that the probers' JSON
// logs report as acknowledged. It skips other lines, also truncated ones.
func ReadAcknowledgements(logPaths []string) ([]Acknowledgement, error) {
	var acknowledgements []Acknowledgement
	for _, path := range logPaths {
		logged, err := readLog(path)
		if err != nil {
			return nil, fmt.Errorf("read prober log %s: %w", path, err)
		}
		acknowledgements = append(acknowledgements, logged...)
	}
	slices.SortFunc(acknowledgements, func(a, b Acknowledgement) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(b.Epoch, a.Epoch), a.At.Compare(b.At))
	})
	return slices.CompactFunc(acknowledgements, func(a, b Acknowledgement) bool {
		return a.ID == b.ID && (a.Epoch == b.Epoch || a.Epoch == 0 || b.Epoch == 0)
	}), nil
}

func readLog(path string) ([]Acknowledgement, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var acknowledgements []Acknowledgement
	scanner := bufio.NewScanner(file)
	scanner.Buffer(nil, maxLogLineBytes)
	for scanner.Scan() {
		var line struct {
			Message string `json:"msg"`
			Acknowledgement
		}
		if json.Unmarshal(scanner.Bytes(), &line) == nil && line.Message == acknowledgementMessage {
			acknowledgements = append(acknowledgements, line.Acknowledgement)
		}
	}
	return acknowledgements, scanner.Err()
}
