package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"gossipmap/internal/status"
	"gossipmap/internal/storage/replica"
)

// maxOptOutBytes keeps a coordinator's record, with its previous value, within one transaction.
const maxOptOutBytes = 6 << 20

// optOutRecord holds what one coordinator has read from its opt-out file. The cluster's list is the union of all records.
// A record outlives its member name, as after a restore, but then only its keys count.
type optOutRecord struct {
	// IsListed has each entry that was read and not removed. It is true for those of the latest valid reading.
	IsListed map[string]bool
	// Error is that of the latest reading.
	Error string
}

// addReading returns a copy of r with the result of a reading.
func (r optOutRecord) addReading(entries []string, readError error) optOutRecord {
	if readError != nil {
		return optOutRecord{IsListed: r.IsListed, Error: strings.ToValidUTF8(readError.Error(), "?")}
	}
	isListed, size := map[string]bool{}, 0
	for entry := range r.IsListed {
		isListed[entry] = false
	}
	for _, entry := range entries {
		isListed[entry] = true
	}
	for entry := range isListed {
		size += len(entry)
	}
	if size > maxOptOutBytes {
		return r.addReading(nil, fmt.Errorf("the stored opt-out entries would exceed the limit of %d bytes", maxOptOutBytes))
	}
	return optOutRecord{IsListed: isListed}
}

// SubmitOptOutFile submits the result of a reading of this member's opt-out file, on any member. isSaved is
// true if the local copy has it already. Otherwise the submission can be lost, so the caller must repeat the call.
func (a *Archive) SubmitOptOutFile(ctx context.Context, entries []string, readError error) (isSaved bool, _ error) {
	key := prefixOptOut + a.node.GetStatus().Name
	value, err := a.node.GetValue(key)
	var saved optOutRecord
	if value != nil {
		saved, err = decodeRecord[optOutRecord](value)
	}
	if err != nil {
		return false, err
	}
	record := saved.addReading(entries, readError)
	if record.Error == saved.Error && maps.Equal(record.IsListed, saved.IsListed) {
		return true, nil
	}
	newValue, err := encodeRecord(record)
	if err != nil {
		return false, err
	}
	return false, a.node.Submit(ctx, new(replica.Transaction).Require(key, value).Put(key, newValue))
}

// scanOptOutRecords calls visit for each local record. value is valid only during the call.
func (a *Archive) scanOptOutRecords(visit func(name string, isMember bool, record optOutRecord, value []byte) error) error {
	members := a.node.GetStatus().Members
	return a.node.ScanPrefix(prefixOptOut, func(key string, value []byte) error {
		record, err := decodeRecord[optOutRecord](value)
		if err != nil {
			return annotateError(err, "key %q", key)
		}
		name := strings.TrimPrefix(key, prefixOptOut)
		return visit(name, slices.ContainsFunc(members, func(member replica.Member) bool { return member.Name == name }), record, value)
	})
}

// ListOptOuts returns the cluster's opt-out list.
func (a *Archive) ListOptOuts(ctx context.Context) (status.OptOutList, error) {
	if err := a.node.AwaitReadIndex(ctx); err != nil {
		return status.OptOutList{}, err
	}
	return a.ListLocalOptOuts()
}

// ListLocalOptOuts reads the local copy, which is current on the leader.
func (a *Archive) ListLocalOptOuts() (status.OptOutList, error) {
	list := status.OptOutList{Entries: []status.OptOut{}, FileErrors: map[string]string{}}
	unmatched, err := getLocalRecord[[]string](a, keyUnmatchedOptOuts)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return list, err
	}
	listedBy := map[string][]string{}
	err = a.scanOptOutRecords(func(name string, isMember bool, record optOutRecord, _ []byte) error {
		if isMember && record.Error != "" {
			list.FileErrors[name] = record.Error
		}
		for entry, isListed := range record.IsListed {
			names := listedBy[entry]
			if isMember && isListed {
				names = append(names, name)
			}
			listedBy[entry] = names
		}
		return nil
	})
	for _, entry := range slices.Sorted(maps.Keys(listedBy)) {
		_, isUnmatched := slices.BinarySearch(unmatched, entry)
		list.Entries = append(list.Entries, status.OptOut{Entry: entry, ListedBy: listedBy[entry], Unmatched: isUnmatched})
	}
	return list, err
}

// SetUnmatchedOptOuts saves the sorted entries that matched no peer in the latest reading of the directory.
func (w *Writer) SetUnmatchedOptOuts(ctx context.Context, entries []string) error {
	return w.commitRecord(ctx, new(replica.Transaction), keyUnmatchedOptOuts, entries)
}

// RemoveOptOut removes entry from the cluster's list. It fails with status.ErrOptOutListed while a member's file has
// the entry, because that member would add it again. Only the leader accepts it; the others return replica.ErrNotLeader.
func (a *Archive) RemoveOptOut(ctx context.Context, entry string) error {
	return retryOnConflict(func() error {
		var transaction replica.Transaction
		var listedBy []string
		isFound := false
		err := a.scanOptOutRecords(func(name string, isMember bool, record optOutRecord, value []byte) error {
			isListed, exists := record.IsListed[entry]
			if !exists {
				return nil
			}
			if isFound = true; isMember && isListed {
				listedBy = append(listedBy, name)
			}
			delete(record.IsListed, entry)
			newValue, err := encodeRecord(record)
			transaction.Require(prefixOptOut+name, slices.Clone(value)).Put(prefixOptOut+name, newValue)
			return err
		})
		switch {
		case err != nil:
			return err
		case !isFound:
			return fmt.Errorf("opt-out entry %q: %w: give it as `gossipmap opt-out list` prints it", entry, ErrNotFound)
		case len(listedBy) > 0:
			return fmt.Errorf("%w: first delete it from the --opt-out-file of %s, which must be running", status.ErrOptOutListed, strings.Join(listedBy, " and "))
		}
		return a.node.Write(ctx, a.node.GetStatus().Term, &transaction)
	})
}
