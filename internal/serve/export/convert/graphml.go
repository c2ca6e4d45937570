package convert

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"slices"
	"strings"

	"gossipmap/internal/serve/export"
	"gossipmap/snapshot"
)

const replacementCharacter = "\uFFFD"

// graphmlWriter retains its first error.
type graphmlWriter struct {
	output *bytes.Buffer
	err    error
}

func writeGraphML(w io.Writer, s *snapshot.Snapshot, common snapshotColumns, addsHiddenPeers bool) error {
	var header bytes.Buffer
	peers, inferred := listDistinctPeers(s), []snapshot.Link(nil)
	newEdge := func(link snapshot.Link, _ labelColumns) any { return newLinkColumns(link) }
	if addsHiddenPeers {
		peers, inferred = slices.AppendSeq(peers, mapRows(s.HiddenPeers, snapshot.HiddenPeer.GetPeer)), s.ListInferredLinks()
		newEdge = func(link snapshot.Link, label labelColumns) any { return labelledEdgeRow{newLinkColumns(link), label} }
	}
	extend := newAttributeExtender[nodeRow](peers)
	if err := formatGraphMLHeader(&header, common, extend(nodeRow{}, nil), newEdge(snapshot.Link{}, provedLabel)); err != nil {
		return err
	}
	if _, err := header.WriteTo(w); err != nil {
		return err
	}
	formatNodes := func(text *bytes.Buffer, batch []snapshot.Peer) error { return formatGraphMLNodes(text, batch, extend) }
	if err := writeBatches(w, slices.Chunk(peers, batchRowCount), formatNodes); err != nil {
		return err
	}
	writeEdges := func(links []snapshot.Link, label labelColumns) error {
		return writeBatches(w, slices.Chunk(links, batchRowCount), func(text *bytes.Buffer, batch []snapshot.Link) error {
			return formatGraphMLEdges(text, batch, func(link snapshot.Link) any { return newEdge(link, label) })
		})
	}
	err := writeEdges(s.Links, provedLabel)
	if err == nil {
		err = writeEdges(inferred, newInferredLabel(s))
	}
	if err != nil {
		return err
	}
	_, err = io.WriteString(w, "\n</graph>\n</graphml>\n")
	return err
}

func formatGraphMLHeader(text *bytes.Buffer, common snapshotColumns, zeroNode, zeroEdge any) error {
	g := &graphmlWriter{output: text}
	graphs := newTextFormatter(snapshotColumns{}, g.escapeText)
	g.writeStrings(xml.Header, `<graphml xmlns="http://graphml.graphdrawing.org/xmlns">`, "\n")
	g.writeKeys("graph", graphs.columns)
	g.writeKeys("node", newTextFormatter(zeroNode, g.escapeText).columns)
	g.writeKeys("edge", newTextFormatter(zeroEdge, g.escapeText).columns)
	g.writeStrings(`<graph edgedefault="undirected">`)
	g.writeData(graphs.columns, graphs.formatRow(common))
	return g.err
}

func formatGraphMLNodes(text *bytes.Buffer, peers []snapshot.Peer, extend func(nodeRow, map[string]string) any) error {
	g := &graphmlWriter{output: text}
	nodes := newTextFormatter(extend(nodeRow{}, nil), g.escapeText)
	for _, peer := range peers {
		g.writeStrings("\n", `<node id="`, g.escapeID(peer.ID), `">`)
		g.writeData(nodes.columns, nodes.formatRow(extend(nodeRow{newPeerColumns(peer), newAliasColumn(peer)}, peer.Attributes)))
		g.writeStrings("</node>")
	}
	return g.err
}

func formatGraphMLEdges(text *bytes.Buffer, links []snapshot.Link, newEdge func(snapshot.Link) any) error {
	g := &graphmlWriter{output: text}
	edges := newTextFormatter(newEdge(snapshot.Link{}), g.escapeText)
	for _, link := range links {
		g.writeStrings("\n", `<edge source="`, g.escapeText(link.A), `" target="`, g.escapeText(link.B), `">`)
		g.writeData(edges.columns, edges.formatRow(newEdge(link)))
		g.writeStrings("</edge>")
	}
	return g.err
}

func (g *graphmlWriter) writeStrings(texts ...string) {
	for _, text := range texts {
		g.output.WriteString(text)
	}
}

func (g *graphmlWriter) writeKeys(element string, columns []column) {
	for _, c := range columns {
		g.writeStrings(`<key id="`, c.name, `" for="`, element, `" attr.name="`, c.name, `" attr.type="`, getGraphMLType(c), `"/>`, "\n")
	}
}

func (g *graphmlWriter) writeData(columns []column, texts []string) {
	for i := range columns {
		g.writeStrings(`<data key="`, columns[i].name, `">`, texts[i], "</data>")
	}
}

// escapeText writes replacementCharacter for a character that XML 1.0 excludes.
func (g *graphmlWriter) escapeText(text string) string {
	if !strings.ContainsFunc(text, mayNeedEscape) {
		return text
	}
	var escaped strings.Builder
	_ = xml.EscapeText(&escaped, []byte(text)) // A strings.Builder does not fail.
	return escaped.String()
}

// escapeID fails where escapeText replaces a character, because that could merge two peers.
func (g *graphmlWriter) escapeID(text string) string {
	escaped := g.escapeText(text)
	if g.err == nil && strings.Count(escaped, replacementCharacter) != strings.Count(text, replacementCharacter) {
		g.err = fmt.Errorf("%w: %q contains a character that XML excludes; use json or parquet", export.ErrUnrepresentable, text)
	}
	return escaped
}

func mayNeedEscape(r rune) bool { return r <= '\'' || r == '<' || r == '>' || r > '~' }

func getGraphMLType(c column) string {
	switch c.current.Interface().(type) {
	case int64:
		return "long"
	case float64:
		return "double"
	case bool:
		return "boolean"
	default:
		return "string"
	}
}
