# One opt-out list for the cluster, and a strict format

## Problem

On real processes, a peer that only the leader's file listed was measured after a leader change, without a warning. A key with `0x`, a node's Keccak ID
and an HTML error page each opted out nobody, with exit status 0. The reader searched free text for ids, with 28 regular expressions, and each fix
of one misreading had caused another (client-41, 46, 48, 51 and 56).

## Getting a follower's entries into the store

| Option | Result |
|---|---|
| Each new leader adds its own file | Not built: an entry in a follower's file has no effect until that member leads |
| The follower calls the leader's API | Not built: a coordinator has only the digests of the tokens, and asking for client certificates on the API would prompt browsers |
| The follower sends a Raft proposal to the leader | Chosen. The link is authenticated already |

Such a proposal is not fenced by a term, and can arrive late. So each coordinator has one record, which it replaces only if it still has the value that it read.
A late proposal then fails, and cannot undo a removal. The follower repeats the proposal until its own copy has the result.

A removal is refused while a member's file has the entry. Accepting it would report success and be undone within a second.
An invalid file refuses sweeps even while its coordinator is down. Ignoring it then would let a restart turn a refusal into a measurement of the peer that the invalid line names.

## Format

| Option | Result |
|---|---|
| An unquoted line with spaces is one id | `a1 by mail` and `404 page not found` would be valid, and would opt out nobody |
| It is valid only if the directory lists that id | A peer that leaves the directory would refuse every sweep |
| It is an error, and quotes make it an id | Chosen |

A one-word error page such as `Forbidden` is still a valid id. It is reported as matching no peer.

Unmatched entries are addresses of people who asked to be left alone, and `--public-read` serves the status to anyone. So only the admin token gets their text.
