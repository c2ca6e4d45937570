# Leadership transfer, and conflicting observations

Two findings of the [final audit](audit-final.md) were left open.

## A leader without probers

Raft elects a leader by its connections to the other members. If a partition cut only its probers, it refused every sweep
until an operator restarted it. Only the last option below was built; the others were rejected by reasoning.

| Option | Defect |
|---|---|
| Step down after a timeout | Elections never end while no prober runs, and the winner may have no probers either. |
| Followers report their connection counts in a new frame | A member of the first release closes the connection on an unknown frame, which breaks a rolling upgrade. An idle connection also stays open to a paused prober. |
| Probers send heartbeats to followers too | A follower of the first release closes the connection on any report. |
| **The leader stores a shortage record. Followers close their idle connections, count the probers that connect again, and request the leadership.** | Costs each prober one reconnection per follower and shortage. Changes no protocol. |

Without the reconnection, a paused prober caused a useless transfer in the test, and so did counting a drained one.
A transfer skips the pre-vote, on which the [restart rule](restart-rule.md) relied for a majority to have stored the
preceding term. That term is the old leader's, so a majority has stored it anyway. The store's random-fault test now also
runs with competing transfers just before each crash.

One run of real processes on a shared 8-core machine, with 3 coordinators, 4 probers and 100 peers:

| Fault | Result |
|---|---|
| No prober for 30 s, then all start | Same term |
| All probers paused for 30 s | Same term |
| The leader's prober traffic stalls, three times in one sweep | A new leader after 10.6, 10.4 and 10.4 s |

That sweep published 300 of 300 links, with no false link and no flood drop, and passed `verify`. Of the 10 s, 5 s are the
executor's timeout when most probers fall silent at once, 3 s the leader's delay and 2 s the follower's. The delays were
not tuned. Probers that can connect to every coordinator but never send a heartbeat would move the leadership about every
6 s; there is no backoff for that.

## Different content under an existing observation ID

It was acknowledged, not stored, and given to the executor. Withholding the acknowledgement would keep it in the spool
forever, and a rejection would need a protocol change and discard a measurement. It is now stored as `ID~2`, acknowledged,
and kept from the executor. The comparison encodes the stored record again, so a field that a later release adds does not
make a resubmission look different.
