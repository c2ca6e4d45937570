package leader

import (
	"context"

	"gossipmap/gossip"
	"gossipmap/internal/directory"
	"gossipmap/internal/leader/state"
	"gossipmap/snapshot"
)

// saveAddresses applies directory.History.AddAddresses, and saves any change. Jobs call it concurrently.
func (d *directoryPoller) saveAddresses(ctx context.Context, store Store, entries []gossip.DirectoryEntry, mapped []snapshot.Peer) error {
	d.historyMutex.Lock()
	defer d.historyMutex.Unlock()
	if !d.history.AddAddresses(entries, mapped) {
		return nil
	}
	return saveHistory(ctx, store, d.history)
}

// removeOptedOut applies directory.History.AddOptOuts and RemoveOptedOut, and saves any change.
func (d *directoryPoller) removeOptedOut(ctx context.Context, store Store, listing gossip.Directory) (kept *gossip.Directory, err error) {
	d.historyMutex.Lock()
	defer d.historyMutex.Unlock()
	if d.history.AddOptOuts(listing) {
		err = saveHistory(ctx, store, d.history)
	}
	return new(d.history.RemoveOptedOut(listing)), err
}

func saveHistory(ctx context.Context, store Store, history directory.History) error {
	changes, err := state.Changes{historyKey: history}.TakeEncoded()
	if err != nil {
		return err
	}
	return store.SaveState(ctx, changes)
}
