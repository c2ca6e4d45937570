package timing

import "time"

// FetchHorizon replaces AbsenceHorizon where peers announce a message and their neighbors fetch it.
// Behind another request, a marker crosses its link 5 times. go-ethereum's handshake times out on
// a link slower than 2.5 s, which leaves 7.5 s for waits in the nodes.
const FetchHorizon = 20 * time.Second
