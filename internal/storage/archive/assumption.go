package archive

import (
	"bytes"

	"gossipmap/snapshot"
)

// addAssumption sets manifest.Assumption, which is not stored. Without manifest.Settings it reads the first chunk of the document.
// It leaves the field empty if that chunk is unreadable, so that one damaged document does not fail a list.
func (a *Archive) addAssumption(manifest *manifestRecord) {
	if manifest.Settings != nil {
		manifest.Assumption = (&snapshot.Snapshot{Settings: *manifest.Settings}).GetAssumption()
		return
	}
	if cached, isCached := a.assumptions.Load(manifest.SHA256); isCached {
		manifest.Assumption, _ = cached.(string)
		return
	}
	value, err := a.node.GetValue(makeKey(makeSweepPrefix(prefixChunk, manifest.Sweep), uint64(0)))
	if err == nil {
		value, err = decompressValue(value, nil)
	}
	if err == nil {
		manifest.Assumption, err = snapshot.ReadAssumption(bytes.NewReader(value))
	}
	if err == nil {
		a.assumptions.Store(manifest.SHA256, manifest.Assumption)
	}
}
