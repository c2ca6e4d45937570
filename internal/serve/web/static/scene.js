// Draws the graph on two canvases: the links below, the peers and the selection above.
import { getElement } from "./dom.js";

/** The number of links that a browser without a GPU draws in about one frame. */
export const linksPerFrame = 3000;
/** Links are white, and style.css dims their canvas: at a low alpha, 8-bit rounding would shift any other hue. */
const colors = { labelBackground: "#0d1526d9", link: "#ffffff", incidentLink: "#d5e1f7", selected: "#ffffff" };

/**
 * Draws a scene of the form {topology, points, links, selection, scale, width, height}, where points holds
 * each peer's position in CSS pixels. Yields between groups of linksPerFrame links.
 */
export function* drawScene(scene) {
  const { topology: { a, b }, points, links } = scene;
  drawPeerLayer(resetCanvas("peer-layer", scene), scene);
  const context = resetCanvas("link-layer", scene);
  context.strokeStyle = colors.link;
  context.globalAlpha = Math.min(1, Math.max(0.012, (500 * Math.sqrt(scene.scale)) / links.length));
  // Without a GPU, a line wider than one device pixel takes several times as long.
  context.lineWidth = 1 / devicePixelRatio;
  const stepCount = Math.ceil(links.length / linksPerFrame);
  for (let step = 0; step < stepCount; step++) {
    if (step > 0) yield;
    for (let index = step; index < links.length; index += stepCount) drawLine(context, points[a[links[index]]], points[b[links[index]]]);
  }
}

function resetCanvas(id, { width, height }) {
  const canvas = Object.assign(getElement(id), { width: width * devicePixelRatio, height: height * devicePixelRatio });
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  return context;
}

function drawPeerLayer(context, { topology, points, selection, scale, width, height }) {
  const peerCount = topology.mappedPeers.length;
  const meanDegree = (2 * topology.a.length) / peerCount;
  const meanRadius = Math.min(8, (0.16 * Math.min(width, height) * scale ** 0.7) / Math.sqrt(peerCount));
  const getRadius = (peer) => meanRadius * Math.min(3, Math.sqrt((topology.getDegree(peer) + 2) / (meanDegree + 2)));
  for (const peer of topology.mappedPeers) drawDisc(context, points[peer], getRadius(peer), topology.colors[peer]);

  const [selected, other] = selection;
  for (const neighbor of topology.neighbors[selected] ?? []) {
    context.strokeStyle = neighbor === other ? colors.selected : colors.incidentLink;
    context.lineWidth = neighbor === other ? 3.5 : 1;
    drawLine(context, points[selected], points[neighbor]);
    drawDisc(context, points[neighbor], getRadius(neighbor) + 2, topology.colors[neighbor]);
  }
  for (const peer of selection) {
    const radius = Math.max(7, getRadius(peer) + 2);
    drawDisc(context, points[peer], radius, colors.selected);
    drawLabel(context, topology.peers[peer].id, points[peer].x + radius + 2, points[peer].y);
  }
}

function drawLine(context, start, end) {
  context.beginPath();
  context.moveTo(start.x, start.y);
  context.lineTo(end.x, end.y);
  context.stroke();
}

function drawDisc(context, { x, y }, radius, color) {
  context.fillStyle = color;
  context.beginPath();
  context.arc(x, y, radius, 0, 2 * Math.PI);
  context.fill();
}

function drawLabel(context, text, x, y) {
  context.font = "12px system-ui, sans-serif";
  context.fillStyle = colors.labelBackground;
  context.fillRect(x, y - 9, context.measureText(text).width + 10, 18);
  context.fillStyle = colors.selected;
  context.fillText(text, x + 5, y + 4);
}
