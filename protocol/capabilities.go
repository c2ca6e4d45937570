package protocol

import "time"

// Capabilities states what the peers of a protocol do. It selects the defaults of a coordinator.
type Capabilities struct {
	// ExpiresChannels is true if peers drop idle channels. Proofs then exclude hidden relays.
	ExpiresChannels bool
	// CutLayers maps the network with cut layers, which exclude hidden relays without expiry. It requires
	// a RoundPreparer, a RoundConfigurer and CutConnections.
	CutLayers bool
	// RelayModel and MaxLinkDelay, unless zero, replace the defaults of their flags.
	RelayModel   string
	MaxLinkDelay time.Duration
	// ResolveAddress, unless nil, converts an address of the directory to the one that is dialed and
	// compared with the opt-out list. Its error is public, so it must not contain the address.
	ResolveAddress func(address string) (string, error)
	// GetPeerKey, unless nil, returns the key that the peer at a resolved address must prove. During a
	// sweep, an entry keeps only the addresses with the key of its first one.
	GetPeerKey func(address string) string
	// ParseKey, unless nil, returns one text for all spellings of a peer's key, such as the key and its hash,
	// and "" for any other text. The opt-out list applies it to its entries, and to the ids and keys of the directory.
	ParseKey func(text string) string
}
