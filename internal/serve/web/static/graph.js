// The WebGL view of a topology.
import { createElement, createSwatch, getElement, setContent } from "./dom.js";
import { formatNumber } from "./format.js";
import { computeDistanceLayout, computeRegionLayout } from "./layout.js";
import { Sigma, UndirectedGraph } from "./lib/libraries.min.js";

/** More links than this cover every pixel, so the view draws an evenly spaced sample. */
const maxSampledLinkCount = 3000;
const maxSparseLinkCount = 600;
const clickTolerancePixels = 6;
const colors = { background: "#0d1526", denseLink: "#2c4066", sparseLink: "#6a82b3", incidentLink: "#d5e1f7", selected: "#ffffff" };

function drawLabel(context, { label, x, y, size }) {
  if (!label) return;
  context.font = "12px system-ui, sans-serif";
  context.fillStyle = `${colors.background}d9`;
  context.beginPath();
  context.roundRect(x + size + 2, y - 9, context.measureText(label).width + 10, 18, 4);
  context.fill();
  context.fillStyle = colors.selected;
  context.fillText(label, x + size + 7, y + 4);
}

function isWebGlAvailable() {
  const context = createElement("canvas").getContext("webgl");
  context?.getExtension("WEBGL_lose_context")?.loseContext();
  return context !== null;
}

export class GraphView {
  #topology;
  #graph = new UndirectedGraph();
  /** Null without WebGL. */
  #renderer = null;
  #peer = null;
  #otherPeer = null;
  #neighbors = new Set();

  /** onSelect receives no peer, a clicked peer, or both ends of a clicked link. */
  constructor(topology, onSelect) {
    this.#topology = topology;
    setContent("region-legend", ...topology.regions.map(({ name, members, color }) =>
      createElement("li", createSwatch(color), name, createElement("span.muted", ` ${formatNumber(members.length)}`))));
    if (!isWebGlAvailable()) {
      setContent("graph-status", "The graph view needs WebGL, which this browser does not provide.");
      return;
    }
    getElement("all-links-label").hidden = topology.a.length <= maxSampledLinkCount;
    this.#addPeers();
    this.#replaceLinks();
    this.#createRenderer(onSelect);
    this.#applyLayout();
    getElement("all-links").onchange = () => this.#replaceLinks();
    getElement("layout-select").onchange = () => this.#applyLayout();
    getElement("reset-view").onclick = () => this.#renderer.getCamera().animatedReset();
  }

  destroy() {
    this.#renderer?.kill();
  }

  /** Highlights a peer with all of its links, and optionally its link to otherPeer. */
  setSelection(peer = null, otherPeer = null) {
    if (!this.#renderer || (peer === this.#peer && otherPeer === this.#otherPeer)) return;
    this.#peer = peer;
    this.#otherPeer = otherPeer;
    this.#neighbors = new Set(this.#topology.neighbors[peer]);
    this.#addIncidentLinks();
    if (peer !== null && getElement("layout-select").value === "distance") this.#applyLayout();
    this.#renderer.scheduleRefresh();
  }

  #createRenderer(onSelect) {
    this.#renderer = new Sigma(this.#graph, getElement("graph"), {
      allowInvalidContainer: true,
      defaultDrawNodeHover: drawLabel,
      defaultDrawNodeLabel: drawLabel,
      defaultEdgeColor: this.#graph.size > maxSparseLinkCount ? colors.denseLink : colors.sparseLink,
      enableEdgeEvents: true,
      hideEdgesOnMove: this.#graph.size > maxSampledLinkCount,
      labelRenderedSizeThreshold: 11,
      maxCameraRatio: 2,
      minEdgeThickness: 1,
      stagePadding: 44,
      zIndex: true,
      nodeReducer: (node, attributes) => this.#styleNode(Number(node), attributes),
      edgeReducer: (edge, attributes) => this.#styleEdge(edge, attributes),
    });
    for (const type of ["clickStage", "clickNode", "clickEdge"]) {
      this.#renderer.on(type, (click) => onSelect(...this.#findClickedPeers(click)));
    }
  }

  /** Prefers a nearby peer to a link, because a peer of a large graph is about one pixel wide. */
  #findClickedPeers({ event, node, edge }) {
    let nearest = { node, distance: node ? 0 : clickTolerancePixels };
    this.#graph.forEachNode((candidate, position) => {
      const { x, y } = this.#renderer.graphToViewport(position);
      const distance = Math.hypot(x - event.x, y - event.y);
      if (distance < nearest.distance) nearest = { node: candidate, distance };
    });
    if (nearest.node) return [Number(nearest.node)];
    const ends = edge ? this.#graph.extremities(edge).map(Number) : [];
    return ends[1] === this.#peer ? ends.reverse() : ends;
  }

  #addPeers() {
    const { peers, a, colors: peerColors } = this.#topology;
    const meanDegree = (2 * a.length) / peers.length;
    const meanSize = Math.min(9, Math.max(1, 100 / Math.sqrt(peers.length)));
    peers.forEach(({ id }, peer) => {
      const size = meanSize * Math.min(4, Math.sqrt((this.#topology.getDegree(peer) + 2) / (meanDegree + 2)));
      this.#graph.addNode(peer, { label: id, color: peerColors[peer], size, x: 0, y: 0 });
    });
  }

  #applyLayout() {
    const root = this.#peer ?? this.#topology.peersByDegree[0];
    const isRadial = getElement("layout-select").value === "distance" && root !== undefined;
    const positions = isRadial ? computeDistanceLayout(this.#topology, root) : computeRegionLayout(this.#topology);
    const radius = positions.reduce((largest, { x, y }) => Math.max(largest, Math.hypot(x, y)), 1);
    this.#renderer.setCustomBBox(isRadial ? { x: [-radius, radius], y: [-radius, radius] } : null);
    this.#graph.updateEachNodeAttributes((node, attributes) => ({ ...attributes, ...positions[node] }));
  }

  /** Builds a new graph, because the renderer processes each change of an attached one. */
  #replaceLinks() {
    const { a, b } = this.#topology;
    const drawnCount = getElement("all-links").checked ? a.length : Math.min(a.length, maxSampledLinkCount);
    this.#graph = this.#graph.emptyCopy();
    for (let index = 0; index < drawnCount; index++) {
      const link = Math.floor((index * a.length) / drawnCount);
      this.#graph.addEdge(a[link], b[link]);
    }
    this.#addIncidentLinks();
    this.#renderer?.setGraph(this.#graph);
    this.#renderer?.setSetting("hideEdgesOnMove", drawnCount > maxSampledLinkCount);
    setContent("graph-status", drawnCount === a.length
      ? `All ${formatNumber(a.length)} links are drawn.`
      : `${formatNumber(drawnCount)} of ${formatNumber(a.length)} links are drawn, and all links of the selected peer.`);
  }

  /** Adds the selected peer's links that the sample lacks. Only #styleEdge makes them visible. */
  #addIncidentLinks() {
    for (const neighbor of this.#neighbors) {
      if (!this.#graph.hasEdge(this.#peer, neighbor)) this.#graph.addEdge(this.#peer, neighbor, { hidden: true });
    }
  }

  #styleNode(peer, attributes) {
    if (peer === this.#peer || peer === this.#otherPeer) {
      return { ...attributes, color: colors.selected, size: Math.max(7, attributes.size), highlighted: true, zIndex: 2 };
    }
    return this.#neighbors.has(peer) ? { ...attributes, size: attributes.size + 2, zIndex: 1 } : attributes;
  }

  #styleEdge(edge, attributes) {
    if (this.#peer === null || !this.#graph.hasExtremity(edge, this.#peer)) return attributes;
    return this.#graph.hasExtremity(edge, this.#otherPeer)
      ? { color: colors.selected, size: 3.5, zIndex: 2 }
      : { color: colors.incidentLink, size: 1.7, zIndex: 1 };
  }
}
