// Package relaytest tests channel pairs against hidden relays that restart and lose their
// links near the fills, the seeds and the probes. The leader and the verifier are the real code.
package relaytest
