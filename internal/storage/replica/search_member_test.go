package replica

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"gossipmap/internal/platform/codec"
)

// storeLifetimeCommits bounds the obsolete versions of keys, which slow each scan.
const storeLifetimeCommits = 200

type inputKind uint8

const (
	inputFrame          inputKind = iota // from peer
	inputOpenLink                        // to the known incarnation of peer
	inputOpenNewLink                     // to a new incarnation of peer
	inputCloseLink                       // to peer
	inputTick                            // queries and heartbeats are due
	inputLeaderTimeout                   // the lease of the leader ends
	inputCampaign                        // the election timeout ends
	inputTransfer                        // the member requests the leadership
	inputWrite                           // of payload
	inputMove                            // of the member of peer to that process
	inputResetSequences                  // see resetSequences
)

// input is one event of a member's loop. peer is the index of a process.
type input struct {
	kind      inputKind
	frameKind frameKind
	peer      uint8
	payload   string
}

type delivery struct {
	receiver uint8
	input    input
}

// diskImage is the immutable content of a store, without its commit chain.
type diskImage struct{ pairs map[string]string }

// memberState is an immutable state of the shipped loop. Equal states are the same pointer.
type memberState struct {
	loop *loop
	log  raftLog
	disk *diskImage
	// isOutdated is as in startOptions.
	isOutdated bool
	// appliedEntries has the term and payload of each applied entry.
	appliedEntries string
	// leaderTerm is the term that the member leads, or 0.
	leaderTerm uint64
	// lastOriginal is the position of the last entry before any restore.
	lastOriginal position
	// appliedMoveCount is the count of applied moves.
	appliedMoveCount uint8
	// isDialed is true for the process at each other member's address.
	isDialed    [maxSearchMembers]bool
	openLinks   [maxSearchMembers]bool
	transitions map[input]transition
}

type transition struct {
	next *memberState
	sent []delivery
	err  error
}

type startOptions struct {
	disk       *diskImage
	trustsDisk bool
	// isOutdated selects memberRunner.outdatedMembers.
	isOutdated bool
}

// memberRunner runs the loop, Raft and Pebble, once for each pair of a state and an input.
type memberRunner struct {
	t      *testing.T
	config Config
	// currentMembers and outdatedMembers, which may be nil, are the values of config.Members.
	currentMembers, outdatedMembers map[string]string
	// index is that of the process. memberIDs has the Raft ID of each process.
	index     uint8
	memberIDs []uint64
	states    map[[sha256.Size]byte]*memberState
	disks     map[string]*diskImage
	starts    map[startOptions]*memberState

	// All copies of the loop share the fields below.
	incarnation *incarnation
	loadedDisk  *diskImage
	queues      [maxSearchMembers]chan frame
}

func formatProcessAddress(index uint8) string { return fmt.Sprintf("process%d:1", index) }

// newMemberRunner returns the runner of process index. A process beyond the
// member count has an address that no other process has configured.
func newMemberRunner(t *testing.T, index uint8, memberIDs []uint64) *memberRunner {
	r := &memberRunner{
		t: t, index: index, memberIDs: memberIDs,
		states: make(map[[sha256.Size]byte]*memberState), disks: make(map[string]*diskImage), starts: make(map[startOptions]*memberState),
	}
	r.config = Config{Name: fmt.Sprint("c", memberIDs[index]-1), Members: make(map[string]string), Logger: slog.New(slog.DiscardHandler)}
	for peer, id := range memberIDs {
		r.config.Members[fmt.Sprint("c", id-1)], r.queues[peer] = formatProcessAddress(uint8(id-1)), make(chan frame, linkQueueLength)
	}
	r.config.Members[r.config.Name] = formatProcessAddress(index)
	r.currentMembers = r.config.Members
	r.config.applyDefaults()
	r.incarnation = &incarnation{id: uint64(index) + 1, config: &r.config, names: r.config.listNames(), db: new(store), ctx: context.Background(), closeDialed: func() {}}
	r.openEmptyStore()
	t.Cleanup(func() { require.NoError(t, r.incarnation.db.Close()) })
	return r
}

func (r *memberRunner) openEmptyStore() {
	opened, err := openStore(vfs.NewMem(), "store", r.config.Logger, func(err error) { r.t.Error(err) })
	require.NoError(r.t, err)
	*r.incarnation.db, r.loadedDisk = *opened, new(diskImage)
}

func (r *memberRunner) loadDisk(disk *diskImage) {
	db := r.incarnation.db
	if db.commitNumber > storeLifetimeCommits {
		require.NoError(r.t, db.Close())
		r.openEmptyStore()
	}
	if disk == r.loadedDisk {
		return
	}
	require.NoError(r.t, db.commitChanges(pebble.NoSync, func(batch *pebble.Batch) (err error) {
		for key := range r.loadedDisk.pairs {
			if _, exists := disk.pairs[key]; !exists {
				err = errors.Join(err, batch.Delete([]byte(key), nil))
			}
		}
		for key, value := range disk.pairs {
			if loaded, exists := r.loadedDisk.pairs[key]; !exists || loaded != value {
				err = errors.Join(err, batch.Set([]byte(key), []byte(value), nil))
			}
		}
		return err
	}))
	r.loadedDisk = disk
}

// readDisk updates loadedDisk after the loop has written to the store.
func (r *memberRunner) readDisk() {
	disk := &diskImage{make(map[string]string)}
	var encoded strings.Builder
	iterator, err := r.incarnation.db.NewIter(nil)
	require.NoError(r.t, err)
	defer iterator.Close()
	require.NoError(r.t, visitPairs(context.Background(), iterator, func(key, value []byte) error {
		if strings.HasPrefix(string(key), prefixChain) {
			return nil
		}
		disk.pairs[string(key)] = string(value)
		return errors.Join(writeFrame(&encoded, frameKey, key), writeFrame(&encoded, frameValue, value))
	}))
	if r.disks[encoded.String()] == nil {
		r.disks[encoded.String()] = disk
	}
	r.loadedDisk = r.disks[encoded.String()]
}

func (r *memberRunner) selectMembers(isOutdated bool) {
	if r.config.Members = r.currentMembers; isOutdated {
		r.config.Members = r.outdatedMembers
	}
}

// startMember returns the state of a new incarnation.
func (r *memberRunner) startMember(options startOptions) *memberState {
	if known := r.starts[options]; known != nil {
		return known
	}
	r.loadDisk(options.disk)
	r.selectMembers(options.isOutdated)
	l, err := newLoop(r.incarnation, nil)
	require.NoError(r.t, err)
	if l.raft.BasicStatus().GetTerm() < l.log.last.Term { // the members' clocks differ
		l.recovery.restoredTerm = minRestoredTerm + uint64(r.index)*termsPerSecond
	}
	if options.trustsDisk {
		require.NoError(r.t, applyTrustDisk(l))
	}
	require.NoError(r.t, refreshAddresses(l))
	r.readDisk()
	r.starts[options] = r.internState(l, options.isOutdated)
	return r.starts[options]
}

func (r *memberRunner) internState(l *loop, isOutdated bool) *memberState {
	state := &memberState{loop: l, log: *l.log, disk: r.loadedDisk, isOutdated: isOutdated}
	var knownLinks [maxSearchMembers]bool
	for peer, id := range r.memberIDs {
		if remote := l.remotes[id]; remote != nil && remote.address == formatProcessAddress(uint8(peer)) {
			state.isDialed[peer], state.openLinks[peer], knownLinks[peer] = true, remote.link.isOpen(), remote.link != nil
		}
	}
	fingerprint := sha256.Sum256(appendFingerprint(fmt.Appendf(nil, "%p%v%v%v", state.disk, isOutdated, state.openLinks, knownLinks), reflect.ValueOf(l)))
	if known := r.states[fingerprint]; known != nil {
		return known
	}
	entries, err := l.log.Entries(1, l.log.applied.Index+1, maxApplyBytes)
	require.NoError(r.t, err)
	for _, entry := range entries {
		state.appliedEntries += fmt.Sprintf("(%d %x)", entry.GetTerm(), entry.GetData())
		if bytes.Contains(entry.GetData(), []byte("process")) {
			state.appliedMoveCount++
		}
	}
	for state.lastOriginal = l.log.last; state.lastOriginal.Term >= minRestoredTerm; {
		state.lastOriginal.Index--
		state.lastOriginal.Term, err = l.log.Term(state.lastOriginal.Index)
		require.NoError(r.t, err)
	}
	if status := l.raft.BasicStatus(); status.RaftState == raft.StateLeader {
		state.leaderTerm = status.GetTerm()
	}
	r.states[fingerprint], state.transitions = state, make(map[input]transition)
	return state
}

func (r *memberRunner) getTransition(state *memberState, received input) transition {
	result, isKnown := state.transitions[received]
	if isKnown {
		return result
	}
	r.loadDisk(state.disk)
	r.selectMembers(state.isOutdated)
	l := copyValue(reflect.ValueOf(state.loop)).Interface().(*loop)
	*l.log, l.shared = state.log, &sharedState{granted: make(chan struct{})}
	commitNumber := l.db.commitNumber
	if result.err = r.runEvent(l, received); l.db.commitNumber != commitNumber {
		r.readDisk()
	}
	for peer, queue := range r.queues {
		for len(queue) > 0 {
			sent := <-queue
			result.sent = append(result.sent, delivery{uint8(peer), input{inputFrame, sent.kind, r.index, string(sent.payload)}})
		}
	}
	l.shared, result.next = nil, r.internState(l, state.isOutdated)
	state.transitions[received] = result
	return result
}

// runEvent is processEvents for one event.
func (r *memberRunner) runEvent(l *loop, received input) (err error) {
	defer recoverError(&err)
	err = errors.Join(r.handleInput(l, received), l.processReady())
	for err == nil && l.raft.HasReady() {
		err = l.processReady()
	}
	return err
}

func (r *memberRunner) handleInput(l *loop, received input) error {
	peerID := r.memberIDs[received.peer]
	switch received.kind {
	case inputFrame:
		if remote := l.remotes[peerID]; remote.link == nil || remote.address != formatProcessAddress(received.peer) {
			return handleUnlinkedFrame(l, frame{received.frameKind, []byte(received.payload)})
		}
		handle, err := decodeFrame(peerID, frame{received.frameKind, []byte(received.payload)})
		require.NoError(r.t, err)
		return handle(l)
	case inputOpenLink, inputOpenNewLink:
		opened := newSearchLink(l, r.queues[received.peer])
		if previous := l.remotes[peerID].link; previous != nil {
			opened.incarnationID = previous.incarnationID
		}
		if received.kind == inputOpenNewLink {
			opened.incarnationID++
		}
		return l.attachLink(peerID, opened)
	case inputCloseLink:
		closed, cancel := context.WithCancel(l.ctx)
		cancel()
		l.remotes[peerID].link = &link{incarnationID: l.remotes[peerID].link.incarnationID, ctx: closed}
	case inputTick: // Raft's own tick would start elections at random times
		return errors.Join(l.raft.Step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)}), refreshAddresses(l), sendQueries(l))
	case inputLeaderTimeout:
		return l.raft.ForgetLeader()
	case inputCampaign:
		return l.raft.Campaign()
	case inputTransfer:
		l.raft.TransferLeader(l.recovery.ownID)
	case inputWrite:
		return r.proposeOperations(l, new(Transaction).Put(received.payload, nil).operations...)
	case inputMove:
		key := []byte(prefixAddress + l.names.getName(peerID))
		previous, err := getRecord[addressRecord](l.db, key)
		require.NoError(r.t, err)
		value, err := codec.Marshal(addressRecord{formatProcessAddress(received.peer), l.raft.BasicStatus().GetTerm(), previous.CommandID + 1})
		require.NoError(r.t, err)
		return r.proposeOperations(l, operation{Kind: operationPut, Key: key, Value: value})
	case inputResetSequences:
		resetSequences(l)
	}
	return nil
}

func (r *memberRunner) proposeOperations(l *loop, operations ...operation) error {
	payload, err := codec.Marshal(command{ID: 1, Operations: operations})
	require.NoError(r.t, err)
	if err := l.proposeCommand(l.raft.BasicStatus().GetTerm(), payload); !errors.Is(err, ErrNotLeader) {
		return err
	}
	return nil
}
