// The graph's controls: layout, pan, zoom and selection by pointer.
import { createElement, createSwatch, getElement, setContent } from "./dom.js";
import { formatNumber, formatPercent } from "./format.js";
import { computeDistanceLayout, computeRegionLayout, fitLayout } from "./layout.js";
import { least, select, zoom, zoomIdentity, zoomTransform } from "./lib/libraries.min.js";
import { drawScene, linksPerFrame } from "./scene.js";

const clickTolerancePixels = 8;
const panStepPixels = 60;
const zoomStep = 1.5;
/** A graph with more peers is magnified when it moves to a selected one. */
const maxLegiblePeerCount = 1000;

export class GraphView {
  #element = getElement("graph");
  #zoom = zoom().scaleExtent([0.5, 100]).clickDistance(4).on("zoom", () => this.#scheduleDrawing());
  #topology = null;
  /** The size of the element, and the peers' positions in it at a zoom of 100%. */
  #size;
  #positions;
  /** Indexes of the drawn links, and of the selected peers. */
  #links;
  #selection = [];
  #clickedPeers = [];
  #frameRequest = 0;
  #isRadial = false;

  /** onSelect receives no peer, a clicked peer, or both ends of a clicked link. */
  constructor(onSelect) {
    select(this.#element).call(this.#zoom);
    this.#element.onclick = ({ offsetX, offsetY }) => {
      this.#clickedPeers = this.#findPeersAt(offsetX, offsetY);
      onSelect(...this.#clickedPeers);
    };
    getElement("all-links").onchange = () => this.#sampleLinks();
    new ResizeObserver(() => {
      const { clientWidth, clientHeight } = this.#element;
      if (clientWidth > 0 && (clientWidth !== this.#size.width || clientHeight !== this.#size.height)) this.#applyLayout();
    }).observe(this.#element);
    this.#bindCameraControls();
  }

  setTopology(topology) {
    this.#topology = topology;
    this.#selection = [];
    setContent("region-legend", ...topology.regions.map(({ name, members, color }) =>
      createElement("li", createSwatch(color), name, createElement("span.muted", ` ${formatNumber(members.length)}`))));
    getElement("all-links-label").hidden = topology.a.length <= linksPerFrame;
    this.#sampleLinks();
    this.#applyLayout();
  }

  setLayout(name) {
    const isRadial = name === "distance";
    getElement("layout-select").value = isRadial ? "distance" : "region";
    if (isRadial === this.#isRadial) return;
    this.#isRadial = isRadial;
    this.#applyLayout();
  }

  /** Highlights the mapped ones of up to two peers, and moves to them unless they were clicked. */
  setSelection(peers) {
    const selection = peers.filter((peer) => this.#positions[peer]);
    const wasClicked = String(selection) === String(this.#clickedPeers);
    this.#clickedPeers = [];
    if (String(selection) === String(this.#selection)) return;
    this.#selection = selection;
    if (selection.length > 0 && this.#isRadial) this.#applyLayout();
    else if (!wasClicked) this.#moveToSelection();
    this.#scheduleDrawing();
  }

  #bindCameraControls() {
    const target = select(this.#element);
    const panBy = (x, y) => {
      const step = panStepPixels / zoomTransform(this.#element).k;
      this.#zoom.translateBy(target, x * step, y * step);
    };
    const zoomIn = () => this.#zoom.scaleBy(target, zoomStep);
    const zoomOut = () => this.#zoom.scaleBy(target, 1 / zoomStep);
    const resetView = () => this.#zoom.transform(target, zoomIdentity);
    const actionsByKey = {
      "+": zoomIn, "=": zoomIn, "-": zoomOut, "0": resetView,
      "ArrowLeft": () => panBy(1, 0), "ArrowRight": () => panBy(-1, 0), "ArrowUp": () => panBy(0, 1), "ArrowDown": () => panBy(0, -1),
    };
    getElement("zoom-in").onclick = zoomIn;
    getElement("zoom-out").onclick = zoomOut;
    getElement("reset-view").onclick = resetView;
    this.#element.onkeydown = (event) => {
      if (!actionsByKey[event.key] || event.ctrlKey || event.metaKey || event.altKey) return;
      event.preventDefault();
      actionsByKey[event.key]();
    };
  }

  #applyLayout() {
    const root = this.#selection[0] ?? this.#topology.mappedPeers[0];
    const isRadial = this.#isRadial && root !== undefined;
    const layout = isRadial ? computeDistanceLayout(this.#topology, root) : computeRegionLayout(this.#topology);
    this.#size = { width: this.#element.clientWidth, height: this.#element.clientHeight };
    this.#positions = fitLayout(layout, this.#size.width, this.#size.height);
    this.#moveToSelection();
  }

  /** Centers a single selected peer. Shows the whole graph otherwise, because a link can span it. */
  #moveToSelection() {
    let transform = zoomIdentity;
    if (this.#selection.length === 1) {
      const { x, y } = this.#positions[this.#selection[0]];
      const scale = this.#isRadial ? 1 : Math.max(1, Math.sqrt(this.#topology.mappedPeers.length / maxLegiblePeerCount));
      transform = zoomIdentity.translate(this.#size.width / 2, this.#size.height / 2).scale(scale).translate(-x, -y);
    }
    this.#zoom.transform(select(this.#element), transform);
  }

  #sampleLinks() {
    const linkCount = this.#topology.a.length;
    const length = getElement("all-links").checked ? linkCount : Math.min(linkCount, linksPerFrame);
    this.#links = Array.from({ length }, (_, index) => Math.floor((index * linkCount) / length));
    setContent("graph-status", length === linkCount
      ? `All ${formatNumber(linkCount)} links are drawn.`
      : `${formatNumber(length)} of ${formatNumber(linkCount)} links are drawn, and all links of the selected peer.`);
    this.#scheduleDrawing();
  }

  /** Restarts the drawing, of which each animation frame does one step. */
  #scheduleDrawing() {
    cancelAnimationFrame(this.#frameRequest);
    this.#element.ariaBusy = true;
    this.#frameRequest = requestAnimationFrame(() => {
      const transform = zoomTransform(this.#element);
      const points = this.#positions.map(({ x, y }) => ({ x: transform.applyX(x), y: transform.applyY(y) }));
      setContent("zoom-level", formatPercent(transform.k));
      this.#drawStep(drawScene({ ...this.#size, topology: this.#topology, points, scale: transform.k, links: this.#links, selection: this.#selection }));
    });
  }

  #drawStep(steps) {
    if (steps.next().done) this.#element.ariaBusy = false;
    else this.#frameRequest = requestAnimationFrame(() => this.#drawStep(steps));
  }

  /** Prefers a peer to a link of the selected peer, and that to any other drawn link. */
  #findPeersAt(offsetX, offsetY) {
    const { a, b, mappedPeers, neighbors } = this.#topology;
    const transform = zoomTransform(this.#element);
    const point = { x: transform.invertX(offsetX), y: transform.invertY(offsetY) };
    const getDistance = (ends) => transform.k * computeSegmentDistance(point, this.#positions[ends[0]], this.#positions[ends.at(-1)]);
    const [selected] = this.#selection;
    const candidateGroups = [
      mappedPeers.map((peer) => [peer]),
      (neighbors[selected] ?? []).map((neighbor) => [selected, neighbor]),
      this.#links.map((link) => [a[link], b[link]]),
    ];
    return candidateGroups.map((group) => least(group, getDistance)).find((ends) => ends && getDistance(ends) <= clickTolerancePixels) ?? [];
  }
}

function computeSegmentDistance(point, start, end) {
  const [dx, dy] = [end.x - start.x, end.y - start.y];
  const projection = ((point.x - start.x) * dx + (point.y - start.y) * dy) / (dx * dx + dy * dy || 1);
  const fraction = Math.min(1, Math.max(0, projection));
  return Math.hypot(start.x + fraction * dx - point.x, start.y + fraction * dy - point.y);
}
