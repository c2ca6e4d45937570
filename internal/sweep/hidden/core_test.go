package hidden

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// listCore returns the core of a star in which all characters of each of cliques are partners.
func listCore(cliques ...string) (core string) {
	var links []link
	for peer := peerIndex('a'); peer <= 'z'; peer++ {
		links = append(links, link{peer: peer})
	}
	for _, clique := range cliques {
		for _, a := range clique {
			for _, b := range clique {
				if a != b {
					links[a-'a'].addPartner(peerIndex(b))
				}
			}
		}
	}
	w := workspace{linkNumbers: make([]int32, 'z'+1)}
	w.markCore(links)
	for _, l := range selectPointers(links, func(l *link) bool { return l.isCore }) {
		core += string(rune(l.peer))
	}
	return core
}

func TestCoreNeedsThreeEarlierPartners(t *testing.T) {
	assert.Empty(t, listCore("abc", "abd"), "c and d can belong to different hidden peers")
	assert.Equal(t, "abcd", listCore("abcd", "abe"))
	assert.Equal(t, "abcdef", listCore("abcd", "ae", "be", "ce", "af", "df", "ef"))
	assert.Equal(t, "abcde", listCore("abcde", "abxy"), "x and y have three partners, but belong to a hidden peer that shares only a and b")
}
