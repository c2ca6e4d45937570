# The store's tests in virtual time

**Problem.** The replica's tests ran Raft on real ticks and loopback sockets, and several slept for 5 s to pass a timeout. A machine without
free CPU could then cause an election or a read timeout that a test did not expect.

| Option | Result |
|---|---|
| Longer ticks and timeouts | Not tried: it changes the tests' timing, and only makes failures rarer. |
| An injected clock | Not built: the replica reads the time in about 15 places, including socket deadlines and context timeouts. |
| `testing/synctest` for every test, with in-memory connections | Four tests failed. After a fatal write error the replica abandons Pebble, whose goroutines then outlive the bubble (two tests). A disk that blocks on a mutex stops the clock (one). The random faults did not end within 20 s (one), and a crash after a virtual sleep could never interrupt a write. |
| `synctest` except for disk faults, random faults and real disks | Chosen. It covers 66 tests, with unchanged assertions. The product gained only `Config.Listen`. |

**Measurement.** The 66 tests ran in parallel on two cores, beside other tests, while the process was stopped for 1.5 s after every second.
The versions alternated.

| Version | Seconds | Failed runs |
|---|---|---|
| Real time | 54, 85, 86 | 1 of 3: `TestReadsDoNotMultiplyTheEntriesOfACatchUp`, with "no quorum confirmed the read within 3s" |
| Virtual time | 36, 64, 52 | 0 of 3 |

Ten more runs in virtual time, without stops, passed. A wrong guess was that the stops would fail many tests in real time: five of the six runs passed.
