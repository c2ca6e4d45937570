package coordinator

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/leader"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
)

// optOutFile is the result of a coordinator's readings.
type optOutFile struct {
	entries []string
	err     error
}

type optOutMember struct {
	*testCoordinator
	file atomic.Pointer[optOutFile]
}

// startOptOutMember uses a directory that lists each opt-out entry as opted out, except "unlisted". With "unreadable" it fails.
func startOptOutMember(t *testing.T, member *replicatest.Member) *optOutMember {
	m, config := &optOutMember{}, newConfig(t)
	m.file.Store(&optOutFile{})
	config.ReadOptOutFile = func() ([]string, error) {
		file := m.file.Load()
		return file.entries, file.err
	}
	config.OpenDirectory = func() DirectoryReader {
		return func(_ context.Context, entries []string) (*gossip.Directory, error) {
			if slices.Contains(entries, "unreadable") {
				return nil, errors.New("the directory is down")
			}
			listing := &gossip.Directory{}
			for _, entry := range entries {
				if entry == "unlisted" {
					listing.UnmatchedOptOuts = append(listing.UnmatchedOptOuts, entry)
				} else {
					listing.OptedOut = append(listing.OptedOut, gossip.DirectoryEntry{ID: entry})
				}
			}
			return listing, nil
		}
	}
	m.testCoordinator = startCoordinator(t, config, member)
	return m
}

func (m *optOutMember) awaitList(t *testing.T, condition func(status.OptOutList) bool) {
	t.Helper()
	replicatest.WaitUntil(t, "the opt-out list has the expected state", func() bool {
		list, err := m.archive.ListOptOuts(t.Context())
		return err == nil && condition(list)
	})
}

func TestOptOutOfAnyMemberHoldsUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewCluster(t, 3).Start()
	members := map[*replicatest.Member]*optOutMember{}
	for _, member := range cluster.Members {
		members[member] = startOptOutMember(t, member)
	}
	readAsLeader := func() (*gossip.Directory, error) {
		member, leadership := cluster.AwaitLeader()
		return members[member].openDirectory(members[member].archive.NewWriter(leadership))(t.Context())
	}
	first, _ := cluster.AwaitLeader()
	follower := cluster.ListOthers(first)[0]
	members[first].file.Store(&optOutFile{entries: []string{"a"}})
	members[follower].file.Store(&optOutFile{entries: []string{"b", "unlisted"}})
	members[first].awaitList(t, func(list status.OptOutList) bool { return len(list.Entries) == 3 })
	require.ErrorIs(t, members[first].archive.RemoveOptOut(t.Context(), "b"), status.ErrOptOutListed)
	require.ErrorIs(t, members[first].archive.RemoveOptOut(t.Context(), "c"), archive.ErrNotFound)

	members[follower].file.Store(&optOutFile{err: errors.New("line 1 is invalid")})
	members[first].awaitList(t, func(list status.OptOutList) bool { return len(list.FileErrors) == 1 })
	_, err := readAsLeader()
	require.EqualError(t, err, "coordinator "+follower.Config.Name+": line 1 is invalid")
	require.ErrorAs(t, err, new(leader.OptOutReadError))

	members[follower].file.Store(&optOutFile{})
	members[first].awaitList(t, func(list status.OptOutList) bool { return len(list.FileErrors) == 0 })
	first.Stop()
	listing, err := readAsLeader()
	require.NoError(t, err)
	require.Equal(t, []gossip.DirectoryEntry{{ID: "a"}, {ID: "b"}}, listing.OptedOut)

	second, _ := cluster.AwaitLeader()
	require.NoError(t, members[second].archive.RemoveOptOut(t.Context(), "b"))
	list, err := members[follower].archive.ListOptOuts(t.Context())
	require.NoError(t, err)
	require.Equal(t, []status.OptOut{{Entry: "a", ListedBy: []string{first.Config.Name}}, {Entry: "unlisted", Unmatched: true}}, list.Entries)
}

func TestFailedReadingReportsOptOuts(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewCluster(t, 1).Start()
	member := startOptOutMember(t, cluster.Members[0])
	member.file.Store(&optOutFile{entries: []string{"unreadable"}})
	_, leadership := cluster.AwaitLeader()
	_, err := member.openDirectory(member.archive.NewWriter(leadership))(t.Context())
	require.EqualError(t, err, "the directory is down")
	require.ErrorAs(t, err, new(leader.OptOutReadError))
}

func TestBackupKeepsOptOutList(t *testing.T) {
	t.Parallel()
	original := startOptOutMember(t, replicatest.NewCluster(t, 1).Start().Members[0])
	original.file.Store(&optOutFile{entries: []string{"a"}})
	original.awaitList(t, func(list status.OptOutList) bool { return len(list.Entries) == 1 })
	var backup bytes.Buffer
	require.NoError(t, original.archive.Backup(t.Context(), &backup))

	cluster := replicatest.NewDiskCluster(t, 1)
	require.NoError(t, archive.Restore(cluster.Members[0].Config.DataDirectory, &backup))
	startOptOutMember(t, cluster.Start().Members[0]).awaitList(t, func(list status.OptOutList) bool {
		return slices.ContainsFunc(list.Entries, func(optOut status.OptOut) bool { return optOut.Entry == "a" && optOut.ListedBy == nil })
	})
}
