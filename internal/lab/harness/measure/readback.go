package measure

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"gossipmap/internal/lab/history"
	"gossipmap/internal/lab/timeline"
	"gossipmap/internal/measurement"
)

const readBackConcurrency = 8

// listReadyCoordinators waits for one ready coordinator, and returns all that
// are ready then. On an operator's cluster the others can stay down.
func (s *Session) listReadyCoordinators(ctx context.Context) (ready []coordinator, err error) {
	err = retryRequest(ctx, func(ctx context.Context) (err error) {
		for _, c := range s.coordinators {
			if err = c.CheckReady(ctx); err == nil {
				ready = append(ready, c)
			}
		}
		if len(ready) == 0 {
			return fmt.Errorf("no coordinator is ready: %w", err)
		}
		return nil
	})
	return ready, err
}

// DownloadSnapshot records the checksum of a snapshot from every ready
// coordinator, and returns one of the documents.
func (s *Session) DownloadSnapshot(ctx context.Context, number uint64) ([]byte, error) {
	ready, err := s.listReadyCoordinators(ctx)
	if err != nil {
		return nil, err
	}
	var document []byte
	for _, c := range ready {
		err := retryRequest(ctx, func(ctx context.Context) error {
			downloaded, err := s.newReader(c).readDocument(ctx, number)
			if err == nil {
				document = downloaded
			}
			return err
		})
		if err != nil && !isNotFound(err) {
			return nil, fmt.Errorf("download snapshot %d: %w", number, err)
		}
	}
	if document == nil {
		return nil, fmt.Errorf("%w: snapshot %d was published, but no coordinator has it", history.ErrInconsistentSnapshot, number)
	}
	return document, nil
}

// ReadObservations requests each of ids once, from the ready coordinators in
// turn, and returns those that exist. To save memory, it keeps only the slowest of Observation.Peers.
func (s *Session) ReadObservations(ctx context.Context, ids []measurement.ObservationID) (map[measurement.ObservationID]*measurement.Observation, error) {
	ready, err := s.listReadyCoordinators(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	saved := make(map[measurement.ObservationID]*measurement.Observation, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readBackConcurrency)
	for index, id := range ids {
		group.Go(func() error {
			var observation *measurement.Observation
			err := retryRequest(ctx, func(ctx context.Context) (err error) {
				index++
				observation, err = ready[index%len(ready)].GetObservation(ctx, id)
				return err
			})
			if isNotFound(err) {
				return nil
			} else if err != nil {
				return fmt.Errorf("read observation %s: %w", id, err)
			}
			observation.Peers = []measurement.PeerRecord{timeline.FindSlowestPeer(observation)}
			mutex.Lock()
			defer mutex.Unlock()
			saved[id] = observation
			return nil
		})
	}
	return saved, group.Wait()
}
