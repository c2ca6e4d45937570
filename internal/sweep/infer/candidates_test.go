package infer_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLaterHolderIsIndirectOnceItIsAdjacentToAnEarlierOne(t *testing.T) {
	f := newFixture(t, 100)
	for sink := range peerIndex(20) { // a later holder becomes a candidate only of a source with many links
		f.passProbe(0, 10+sink)
	}
	f.runLayer(peers{0}, peers{1, 2}, holders{1: 0, 2: 0})
	assert.False(t, f.IsProbablyIndirect(f.GetHistory(0, 2)))

	f.passProbe(1, 2)
	assert.True(t, f.IsProbablyIndirect(f.GetHistory(0, 2)))
	assert.False(t, f.IsProbablyIndirect(f.GetHistory(0, 1)))

	f.passProbe(0, 2)
	assert.False(t, f.IsProbablyIndirect(f.GetHistory(0, 2)))
}
