// Package measure runs sweeps through the public API of a running cluster and
// records their history. It starts no process.
package measure

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"gossipmap/client"
	"gossipmap/internal/lab/history"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
)

const (
	pollInterval = 100 * time.Millisecond
	// recoveryTimeout bounds the wait for a coordinator that starts or catches up.
	recoveryTimeout = 2 * time.Minute
)

// coordinator is a client that never fails over.
type coordinator struct {
	*client.Client
	url string
}

// Session is a connection to every coordinator of one cluster.
type Session struct {
	Recorder *history.Recorder

	coordinators []coordinator
	readerCount  atomic.Int32
	// scheduledID is that of the latest scheduled sweep that the session has followed.
	scheduledID measurement.SweepID
}

// NewSession validates config. It opens no connection.
func NewSession(config client.Config) (*Session, error) {
	if _, err := client.New(config); err != nil {
		return nil, err
	}
	s := &Session{Recorder: history.NewRecorder()}
	for _, url := range config.URLs {
		config.URLs = []string{url}
		direct, err := client.New(config)
		if err != nil {
			return nil, err
		}
		s.coordinators = append(s.coordinators, coordinator{Client: direct, url: url})
	}
	return s, nil
}

// Close releases idle connections.
func (s *Session) Close() {
	for _, c := range s.coordinators {
		c.Close()
	}
}

// WaitForCoordinators blocks until every coordinator is ready.
func (s *Session) WaitForCoordinators(ctx context.Context) error {
	for _, c := range s.coordinators {
		if err := retryRequest(ctx, c.CheckReady); err != nil {
			return fmt.Errorf("wait until the coordinators are ready: %w", err)
		}
	}
	return nil
}

// WaitForProbers blocks until the leader lists expectedCount responsive probers.
func (s *Session) WaitForProbers(ctx context.Context, expectedCount int) error {
	_, err := pollUntilSuccess(ctx, s, func(ctx context.Context, c coordinator) (int, error) {
		cluster, err := c.GetCluster(ctx)
		count := 0
		for _, prober := range cluster.Probers {
			if prober.State != status.ProberUnresponsive {
				count++
			}
		}
		if err == nil && count < expectedCount {
			err = fmt.Errorf("the leader lists %d responsive probers, but mapper.probers is %d", count, expectedCount)
		}
		return count, err
	})
	return err
}

// FindLeader blocks until a leader answers, and returns its name.
func (s *Session) FindLeader(ctx context.Context) (string, error) {
	return pollUntilSuccess(ctx, s, func(ctx context.Context, c coordinator) (string, error) {
		cluster, err := c.GetCluster(ctx)
		return cluster.Leader, err
	})
}

// GetProberRegions returns the region of each prober that the leader lists.
func (s *Session) GetProberRegions(ctx context.Context) (map[string]string, error) {
	return pollUntilSuccess(ctx, s, func(ctx context.Context, c coordinator) (map[string]string, error) {
		cluster, err := c.GetCluster(ctx)
		regions := map[string]string{}
		for _, prober := range cluster.Probers {
			regions[prober.Name] = prober.Region
		}
		return regions, err
	})
}
