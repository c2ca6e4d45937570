package coordinator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/leader"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/timing"
)

// optOutRetryDelay is the first wait for a submission of the opt-out file to commit.
const optOutRetryDelay = 50 * time.Millisecond

// DirectoryReader is a leader.DirectoryReader that takes the entries of the opt-out list.
type DirectoryReader func(ctx context.Context, optOutEntries []string) (*gossip.Directory, error)

// watchOptOutFile keeps the store current with this member's opt-out file, also on a follower, until ctx ends.
func (c *Coordinator) watchOptOutFile(ctx context.Context) {
	loggedMessage := ""
	for ctx.Err() == nil {
		message := ""
		if _, err := c.config.ReadOptOutFile(); err != nil {
			message = err.Error()
		}
		if message != loggedMessage && message != "" {
			c.logger.Error("sweeps are refused until the opt-out file is valid", "error", message)
		}
		loggedMessage = message
		if err := c.saveOptOutFile(ctx); err != nil && ctx.Err() == nil {
			c.logger.Debug("the opt-out file is not saved yet", "error", err)
			_ = sleep(ctx, optOutRetryDelay) // the loop's condition checks ctx
			continue
		}
		_ = sleep(ctx, timing.OptOutPollInterval)
	}
}

// saveOptOutFile reads this member's opt-out file, and returns once the store has its entries or its error.
func (c *Coordinator) saveOptOutFile(ctx context.Context) error {
	entries, readError := c.config.ReadOptOutFile()
	for delay := optOutRetryDelay; ; delay = min(2*delay, timing.OptOutPollInterval) {
		isSaved, err := c.archive.SubmitOptOutFile(ctx, entries, readError)
		if isSaved || err != nil {
			return err
		}
		if err := c.node.AwaitReadIndex(ctx); err != nil {
			return err
		}
		if err := sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// listOptOutEntries fails if the file of any member is invalid, because it can name a peer that the list lacks.
func (c *Coordinator) listOptOutEntries(ctx context.Context) (entries []string, _ error) {
	if err := c.saveOptOutFile(ctx); err != nil {
		return nil, err
	}
	list, err := c.archive.ListLocalOptOuts()
	if err != nil {
		return nil, err
	}
	if len(list.FileErrors) > 0 {
		name := slices.Min(slices.Collect(maps.Keys(list.FileErrors)))
		return nil, leader.OptOutReadError{Cause: fmt.Errorf("coordinator %s: %s", name, list.FileErrors[name])}
	}
	for _, optOut := range list.Entries {
		entries = append(entries, optOut.Entry)
	}
	return entries, nil
}

// openDirectory returns a reader that applies the cluster's opt-out list, and reports the entries that match no peer.
func (c *Coordinator) openDirectory(writer *archive.Writer) leader.DirectoryReader {
	read := c.config.OpenDirectory()
	var reported *[]string
	return func(ctx context.Context) (*gossip.Directory, error) {
		entries, err := c.listOptOutEntries(ctx)
		if err != nil {
			return nil, err
		}
		listing, err := read(ctx, entries)
		if err != nil && len(entries) > 0 {
			return nil, leader.OptOutReadError{Cause: err}
		}
		if listing == nil || len(entries) == 0 || reported != nil && slices.Equal(listing.UnmatchedOptOuts, *reported) {
			return listing, err
		}
		reported = new(listing.UnmatchedOptOuts)
		if len(listing.UnmatchedOptOuts) > 0 {
			c.logger.Warn("opt-out entries match no peer of the directory", "entries", listing.UnmatchedOptOuts)
		}
		if err := writer.SetUnmatchedOptOuts(ctx, listing.UnmatchedOptOuts); err != nil {
			c.logger.Warn("the status lacks the unmatched opt-out entries", "error", err)
		}
		return listing, nil
	}
}
