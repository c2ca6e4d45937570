package snapshot

import (
	"crypto/sha256"
	"encoding/hex"
)

// NewManifest describes s, whose JSON document has the given size and checksum. It
// leaves EvidenceDigest empty.
func NewManifest(s *Snapshot, size int, checksum [sha256.Size]byte) Manifest {
	return Manifest{
		Number: s.Number, Sweep: s.Sweep, Window: s.Window, Coverage: s.Coverage,
		PeerCount: len(s.Peers), LinkCount: len(s.Links),
		MappedPeerCount: s.CountMappedPeers(), Provenance: s.Provenance, Quality: s.Quality, Assumption: s.GetAssumption(),
		Size: int64(size), SHA256: hex.EncodeToString(checksum[:]),
	}
}

// CountMappedPeers returns the number of measured and partial peers, or 0 for a nil snapshot.
// Unlike len(s.Peers), it counts no alias and no dead directory entry.
func (s *Snapshot) CountMappedPeers() (count int) {
	if s == nil {
		return 0
	}
	for index := range s.Peers {
		if s.Peers[index].Status != StatusUnknown {
			count++
		}
	}
	return count
}
