package archive

import (
	"context"
	"strings"

	"gossipmap/internal/storage/replica"
)

// SaveState atomically stores named values of the leader's working state. A nil
// value deletes its name. Other names keep their values.
func (w *Writer) SaveState(ctx context.Context, values map[string][]byte) error {
	var transaction replica.Transaction
	for name, content := range values {
		if content == nil {
			transaction.Delete(prefixState + name)
			continue
		}
		value, err := compressValue(content)
		if err != nil {
			return annotateError(err, "state %q", name)
		}
		transaction.Put(prefixState+name, value)
	}
	return annotateError(w.commitTransaction(ctx, &transaction), "save state")
}

// LoadState returns all values that SaveState has stored.
func (a *Archive) LoadState(ctx context.Context) (map[string][]byte, error) {
	if err := a.node.AwaitReadIndex(ctx); err != nil {
		return nil, err
	}
	values := make(map[string][]byte)
	err := a.node.ScanPrefix(prefixState, func(key string, value []byte) (err error) {
		name := strings.TrimPrefix(key, prefixState)
		values[name], err = decompressValue(value, []byte{})
		return annotateError(err, "state %q", name)
	})
	return values, err
}

type leaderRecord struct {
	Term uint64
	URL  string
}

// SetLeaderURL announces the base URL of the leader's API to all members, and
// withdraws any shortage.
func (w *Writer) SetLeaderURL(ctx context.Context, url string) error {
	return w.commitRecord(ctx, new(replica.Transaction).Delete(keyShortage), keyLeader, leaderRecord{Term: w.term, URL: url})
}

// GetLeaderURL reads the local copy. It returns "" unless this member knows a
// leader that has set the URL in its current term.
func (a *Archive) GetLeaderURL() string {
	record, err := getLocalRecord[leaderRecord](a, keyLeader)
	if status := a.node.GetStatus(); err != nil || status.Leader == "" || status.Term != record.Term {
		return ""
	}
	return record.URL
}
