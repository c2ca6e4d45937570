package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// formatRing returns a ring of four peers. The arguments of rowFormat are the two ends and the row index.
func formatRing(header, rowFormat string) string {
	lines := []string{header}
	for index := range 4 {
		lines = append(lines, fmt.Sprintf(rowFormat, index+1, (index+1)%4+1, index))
	}
	return strings.Join(lines, "\n")
}

func TestEdgeListColumnsGiveSameRing(t *testing.T) {
	for _, content := range []string{
		formatRing("", "p%[1]d <----> p%[2]d"),
		formatRing("", "p-%[1]d->p-%[2]d"),
		formatRing("", "%[1]d -- %[2]d;"),
		formatRing("", "%[1]d\t↔\t%[2]d\t0.5"),
		formatRing("# relations", "%[1]d|%[2]d|-1"),
		formatRing("", "%[1]d %[2]d 1"),
		formatRing("", "City,+Land%[1]d City,+Land%[2]d 5"),
		formatRing("", "%[1]d %[2]d 0,5"),
		formatRing("", "peer %[1]d,peer %[2]d"),
		formatRing("", "[::%[1]d]:30303 [::%[2]d]:30303"),
		formatRing("id,node1_id,node2_id,capacity", "1%[3]d,%[1]d,%[2]d,5"),
		formatRing(",source,target", "%[3]d,1%[1]d,1%[2]d"),
		formatRing("\tsource\ttarget", "%[3]d\t%[1]d\t%[2]d"),
		formatRing("Links from May to June\nsource,target", "%[1]d,%[2]d"),
		formatRing("Links from May to June", "%[1]d,%[2]d"),
		formatRing("source,target", "%[1]d,%[2]d.0"),
		formatRing("source,source_region,target,target_region,total", "%[1]d,asia,%[2]d,asia,"),
		formatRing("time;src_ip;dst_ip", "9;10.0.0.%[1]d;10.0.0.%[2]d"),
		formatRing("# weight FromNodeId ToNodeId", "7 %[1]d %[2]d"),
		formatRing("| from | to |\n|---|---|", "| %[1]d | %[2]d |"),
		"source,target\n1,2\n2,3\nsource,target\n3,4\n4,1",
	} {
		edges, peerCount, err := parseEdgeList([]byte(content))
		assert.NoError(t, err, content)
		assert.Equal(t, [][2]int32{{0, 1}, {1, 2}, {2, 3}, {0, 3}}, edges, content)
		assert.Equal(t, 4, peerCount, content)
	}
}

func TestAmbiguousEdgeListsAndOtherFormatsAreRefused(t *testing.T) {
	for _, test := range []struct{ content, expected string }{
		{formatRing("", "%[3]d,%[1]d,%[2]d"), "ambiguous"},
		{formatRing("nr,von,nach", "%[3]d,%[1]d,%[2]d"), "ambiguous"},
		{formatRing(`"from" "to"`, `"%[3]d" %[1]d %[2]d`), "ambiguous"},
		{formatRing("", "%[1]d knows %[2]d"), "ambiguous"},
		{formatRing("", "2020-10-01 %[1]d %[2]d"), "ambiguous"},
		{formatRing("source,target,from,to", "%[1]d,%[2]d,8,9"), "more than two columns"},
		{formatRing("label,source,target", "x,y,%[1]d,%[2]d"), "line 2"},
		{formatRing("", "%[1]d,%[2]d") + "\nTotal,4", "line 6"},
		{formatRing("4 5", "%[1]d %[2]d") + "\n1 3", "peer and link counts"},
		{"id,source,target\n1,2,#N/A\n", "expected two peer ids"},
		{"1,2\n2,NA\n3,1\n", "expected two peer ids"},
		{"source,target\nabout 1,9\n2,3\n3,1\n", "line 2"},
		{"source\ttarget\tweight\n1\t2\t5\n2\t\t5\n", "line 3"},
		{formatRing(",source", "%[3]d,%[1]d"), "has no name"},
		{formatRing("", "%[1]d @City,+XA \t(1) -> <%[2]d> =r%[1]d"), "no id is on two lines"},
		{"a\tb c\nb\tc\nc\ta b\n", "adjacency list"},
		{formatRing("", "City,+Land%[1]d City,+Land%[2]d") + " 5 6", "line 5 has 4"},
		{"1 2 3 4\n2 3\n3 4\n", "adjacency list"},
		{"0 1 1\n1 0 1\n1 1 0\n", "adjacency matrix"},
		{formatRing("graph G {", "%[1]d -- %[2]d;") + " }", "DOT"},
		{formatRing("*Vertices 4\n*Edges", "%[1]d %[2]d"), "Pajek"},
		{formatRing("%%MatrixMarket matrix coordinate\n4 4 4", "%[1]d %[2]d 1"), "Matrix Market"},
		{formatRing("p edge 4 4", "e %[1]d %[2]d"), "DIMACS"},
		{"graph [\n edge [ source 1 target 2 ] ]", "GML"},
		{`<?xml version="1.0"?>`, "XML"},
		{"[[1, 2],\n [2, 3]]", "JSON"},
	} {
		_, _, err := parseEdgeList([]byte(test.content))
		assert.ErrorContains(t, err, test.expected, test.content)
	}
}
