# The restart rule

## Problem
Raft assumes that a disk never forgets. With three members, let a write reach A and B only. A returns with yesterday's
disk while B is down; A and C elect a leader, and the write is gone. `TestTrustingRolledBackDiskLosesWrites` reproduces
this with the rule switched off. A cannot detect the rollback, so the rule must apply to every start.

## Options
| Option | Result |
|---|---|
| Trust a disk that has a clean-shutdown marker | Rejected on paper: a copy of a stopped member has the marker too. |
| Poll all members, persist a higher term, gate votes | The starting design; not built. The higher term deposes the leader at every follower restart, and a new leader must replay the sweep. |
| Rejoin as a learner under a new ID | Not built. A membership change needs a quorum of the others, so it does not help when a second of three members is down, and two wiped members can never rejoin. |
| Poll, adopt the *same* term, abstain in it, and reset the leader's progress | Chosen. |

The higher term does three things, and each has a cheaper replacement. Forgotten votes: abstain up to the reported term.
Late messages: accept only the incarnation that answered our own connection to the member's address. The leader's match
index: remove and add the member in the leader's local configuration. Raft recomputes the commit index at each such
change, so with an even member count the removal would lower the quorum; a placeholder voter is added first.

Since an empty disk under an old name is safe, replacing a member needs no membership change, and there is none. The
price is that going from three members to five takes a backup and a restore.

## Measurements
An 8-core machine at a load average of about 50, members in one process, real disks:

| Benchmark, 15 repetitions | Result |
|---|---|
| `BenchmarkFollowerWipe` | 0.19 s to stop, wipe and catch up; 0 elections |
| `BenchmarkFailover` | median 1.18 s, maximum 1.71 s from the leader's stop to the next write |

What each part gains alone, found by removing it:

| Removed | Effect |
|---|---|
| The comparison with the target | 3 of 4 seeds of `TestRandomFaults` fail, and both cases of `TestMemberThatLostDataDoesNotVote` |
| The progress reset | 4 of 4 seeds fail: `tocommit(83) is out of range [lastIndex(39)]` |
| fsync | Acknowledged keys are lost in `TestPowerLossDetectsMissingFsync` |

## The cost in availability
With three members, one down and another restarted, the cluster waits. This is the example above as A sees it, so it
cannot proceed safely, not even if C claims to lead: A and B may have elected B since. [Fences](fences.md) later removed
most of this cost, but [proved unsafe](exhaustive-restart-search.md). An empty replacement for the
missing member ends the wait. `TrustDisk` is for an operator who knows more than A does. Five members tolerate the case.

The target may be an uncommitted entry whose only holder is then wiped. Members therefore keep polling until they reach
the target, and keep the lowest target that any sufficient set of reports gave.

## What failed
- Entries are applied without fsync, since the log can be applied again. That was wrong for a replaced member's address:
  after a power loss the rule needs the address before any entry is applied. `TestMemberReplacement` deadlocked. The
  address is now synced before it is used.
- We assumed that Pebble would report a damaged table when it opens. It reports only blocks that are read, so 2 of 7
  corruption cases went unnoticed. Old evidence is almost never read, hence the scrubber.
