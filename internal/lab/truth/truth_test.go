package truth

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWriteAndReadUseDocumentedFormat(t *testing.T) {
	const document = `{"type":"peer","id":"a","region":"europe","kind":"normal"}
{"type":"peer","id":"b","region":"asia","kind":"unreachable","joined":"2030-01-01T00:00:00.000000Z","left":"2030-01-01T00:00:00.000001Z",` +
		`"delisted":"2030-01-01T00:00:00.000000Z","aliases":["c"],"rules":{"flood_limit":8,"replace_bump_percent":12,"channel_expiry_seconds":0,"ignore_duration_seconds":600,"pool_size":4096},"outages":[{"start":"2030-01-01T00:00:00.000000Z","end":null}]}
{"type":"link","a":"a","b":"b","delay_ms":40.8,"up":"2030-01-01T00:00:00.000000Z","down":null}
{"type":"link","a":"a","b":"b","delay_ms":300,"slow":true,"up":"2030-01-01T00:00:00.000000Z","down":"2030-01-01T00:00:00.000001Z"}
`
	start := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	end := start.Add(time.Microsecond)
	expected := &Truth{
		Peers: []Peer{{ID: "a", Region: "europe", Kind: KindNormal}, {"b", "asia", KindUnreachable, start, end, start, []string{"c"}, Rules{8, 12, 0, 600, 4096}, []Outage{{Start: start}}}},
		Links: []Link{{A: "a", B: "b", DelayMs: 40.8, Up: start}, {"a", "b", 300, true, start, end}},
	}
	var output strings.Builder
	require.NoError(t, expected.Write(&output))
	assert.Equal(t, document, output.String())
	decoded, err := Read(strings.NewReader(strings.ReplaceAll(document, "\n", "\r\n\r\n")))
	require.NoError(t, err)
	assert.Equal(t, expected, decoded)
}

func TestReadNamesInvalidLine(t *testing.T) {
	for document, expected := range map[string]string{
		"":                                    "no peer row",
		"\n{":                                 "line 2",
		`{"type":"node"}`:                     `type is "node"`,
		`{"type":"peer","id":"a","kind":"x"}`: `kind "x"`,
		`{"type":"link","a":"a","b":"b"}`:     "required",
		strings.Repeat("x", 1<<17):            "too long",
	} {
		_, err := Read(strings.NewReader(document))
		assert.ErrorContains(t, err, expected)
	}
}

func TestMergeAddsCountsAndKeepsPeaks(t *testing.T) {
	counters := Counters{1, 2, 9, 4, 10, 1.5, 1, 2, 3, 4, 0, 100, 10}
	counters.Merge(Counters{3, 4, 5, 6, 10, 0.5, 5, 6, 7, 1, 2, 200, 20})
	assert.Equal(t, Counters{4, 6, 9, 6, 10, 1.5, 6, 8, 10, 4, 2, 300, 30}, counters)
}
