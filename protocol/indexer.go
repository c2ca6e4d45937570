package protocol

import "gossipmap/gossip"

// VersionIndexer is implemented by a Dialer whose peers echo only a version's hash.
type VersionIndexer interface {
	// IndexVersions is called once for each batch, before its first Request, with
	// the versions whose echoes the prober records. It must not block.
	IndexVersions(channel uint64, versions []gossip.Message) error
}
