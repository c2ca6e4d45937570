# budget-8: slow links spread a hidden peer's drops beyond the exemption (open)

**Found by** a model-run review, in the simulator.

**Symptom.** With 30% of the links taking up to 8 s, and a limit of 4 at half of the hidden peers, 6 of 6 simulated sweeps found that limit, had drops outside the exemption in
their first 30 s, and closed no link in that time. `low-1110116.yaml` still has 2 such drops. `slow-hidden-limit.yaml` was not rerun.

**Cause.** A limit shows only when a frame exceeds it. Every neighbor that stores the frame relays it to the hidden peer, where it arrives after that link's delay.
Three links whose delays differ by over a second each give three seconds with drops, and the exemption has two.

**The stress runs with drops outside the exemption are this bug.** Of 306 new ones with a lower hidden limit, 29 had such drops. All 29 had measured the limit and had links of up to 2, 4 or 8 s.
For up to two peers of each, the first 16 arrivals above the limit were traced. They lay within 11 s, which is the spread of one frame. No link closed.

**No fix was found.** The mapper can neither keep a peer from relaying nor measure the delays of hidden links beforehand. Without the frame, the batches would close those links, as in
[budget-5](bug-budget-5.md).

That holds for every mapper that ever sends a burst above the peer's limit. Until its first such burst, the network behaves exactly like one without that limit, and
the burst then arrives over all of the peer's links.

**Test.** `TestKnownBugSlowLinksSpreadDropsBeyondTheExemption` (lab/audittest).
