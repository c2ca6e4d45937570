package replica

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// contentDigest is the sum of the hashes of all pairs that commands have stored. It does
// not depend on their order, so a scan of a store gives the same value as updates do.
type contentDigest uint64

func hashPair(key, value []byte) contentDigest {
	valueHash := sha256.Sum256(value)
	pairHash := sha256.Sum256(append(valueHash[:], key...))
	return contentDigest(binary.BigEndian.Uint64(pairHash[:]))
}

// hashKey returns the hash of key's pair, or 0 if key is absent.
func hashKey(reader pebble.Reader, key []byte) (contentDigest, error) {
	value, err := getValue(reader, key)
	if value == nil {
		return 0, err
	}
	return hashPair(key, value), err
}

// hashPrefixes returns the digest of the pairs with one of prefixes.
func hashPrefixes(reader pebble.Reader, prefixes ...string) (digest contentDigest, err error) {
	for index := 0; index < len(prefixes) && err == nil; index++ {
		err = scanPrefix(context.Background(), reader, prefixes[index], func(key, value []byte) error {
			digest += hashPair(key, value)
			return nil
		})
	}
	return digest, err
}

// checkpoint describes a member's state after it applied one entry. Checkpoints
// outlast the log, so that a member can be compared after an absence of any length.
type checkpoint struct {
	_ struct{} `cbor:",toarray"`
	// For an entry that was applied before format version 3, Contents is nil, and so is Entry once it is compacted.
	Entry, Contents *contentDigest
}

func hashEntry(entry *raftpb.Entry) *contentDigest {
	return new(hashPair(makeNumberKey("", entry.GetTerm()), entry.GetData()))
}

// conflictsWith reports whether a field that both checkpoints have differs.
func (c checkpoint) conflictsWith(other checkpoint) bool {
	areDifferent := func(a, b *contentDigest) bool { return a != nil && b != nil && *a != *b }
	return areDifferent(c.Entry, other.Entry) || areDifferent(c.Contents, other.Contents)
}

// getCheckpoint returns the checkpoint of an applied entry.
func (l *raftLog) getCheckpoint(index uint64) (checkpoint, error) {
	stored, err := getRecord[checkpoint](l.db, makeNumberKey(prefixCheckpoint, index))
	if err != nil || stored.Contents != nil || index <= l.compactedIndex {
		return stored, err
	}
	entries, err := l.Entries(index, index+1, 0)
	if err != nil {
		return stored, err
	}
	return checkpoint{Entry: hashEntry(entries[0])}, nil
}

// loadDigest sets l.digest. It reads all data once if an earlier format version wrote it.
func (l *raftLog) loadDigest() error {
	stored, err := l.getCheckpoint(l.applied.Index)
	if err != nil {
		return err
	}
	if stored.Contents != nil {
		l.digest = *stored.Contents
		return nil
	}
	if l.digest, err = hashPrefixes(l.db, prefixAddress, prefixData); err != nil {
		return err
	}
	return l.db.saveRecord(makeNumberKey(prefixCheckpoint, l.applied.Index), checkpoint{Entry: stored.Entry, Contents: &l.digest})
}
