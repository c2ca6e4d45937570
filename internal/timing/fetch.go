package timing

import "time"

// FetchHorizon replaces AbsenceHorizon where peers announce a message and their neighbors fetch it.
// Behind another request, a marker crosses its link 5 times. go-ethereum's handshake times out on
// a link slower than 2.5 s, which leaves 7.5 s for waits in the nodes.
const FetchHorizon = 20 * time.Second

// MaxLinkStall is the silence after which go-ethereum closes a link.
const MaxLinkStall = 30 * time.Second

// CutHorizon is the lead and the horizon of a round of cut layers, before Settings.MaxLinkStall is added. It covers a fetch on a link of up to
// 2.5 s: a request wait of 0.6 s, the round trip of an earlier request, and its own.
const CutHorizon = 12 * time.Second

// ReceiptQueryTimeout is the deadline of protocol.CutConnection.QueryReceipts.
const ReceiptQueryTimeout = 30 * time.Second
