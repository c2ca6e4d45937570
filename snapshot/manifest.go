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
		Size: int64(size), SHA256: hex.EncodeToString(checksum[:]),
	}
}
