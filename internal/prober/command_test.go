package prober

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
)

type recordingIndexer struct{ versions []gossip.Message }

func (i *recordingIndexer) IndexVersions(_ uint64, versions []gossip.Message) error {
	i.versions = append(i.versions, versions...)
	return nil
}

// geth-28
func TestWitnessIndexesStagedVersionsWithoutAGrant(t *testing.T) {
	s, indexer := newScript(t), &recordingIndexer{}
	s.prober.Indexer = indexer
	for sequence := range uint32(2) {
		version := gossip.Message{Channel: 1, Sequence: sequence}
		s.sendCommand(control.Command{Scope: &control.Scope{Sweep: 1, StagedVersions: []gossip.Message{version}}})
		require.Contains(t, indexer.versions, version)
	}
}
