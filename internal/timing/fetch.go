package timing

import "time"

// FetchHorizon replaces AbsenceHorizon where peers announce a message and their neighbors fetch it.
// Behind another request, a marker crosses its link 5 times. go-ethereum's handshake times out on
// a link slower than 2.5 s, which leaves 7.5 s for waits in the nodes.
const FetchHorizon = 20 * time.Second

// MaxFetchDelay bounds the time from the announcement of a message until the peer sends it on a link of
// up to 2.5 s: a request wait of 0.6 s, the round trip of an earlier request, and its own.
const MaxFetchDelay = 10600 * time.Millisecond

// MaxLinkStall is the silence after which go-ethereum closes a link.
const MaxLinkStall = 30 * time.Second

// ReceiptHorizon is the time from the last echo of a receipt layer to its check. It covers a fetch and
// MaxLinkStall, because one missing receipt rejects a pair.
const ReceiptHorizon = 45 * time.Second

// CutHorizon is the lead and the horizon of a round of cut layers, before Settings.MaxLinkStall is added. It covers a fetch on a link of up to
// 2.5 s: a request wait of 0.6 s, the round trip of an earlier request, and its own.
const CutHorizon = 12 * time.Second

// ReceiptQueryTimeout is the deadline of protocol.CutConnection.QueryReceipts.
const ReceiptQueryTimeout = 30 * time.Second
