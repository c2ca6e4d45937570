// Layouts that take linear time. Each returns an {x, y} for each mapped peer, by peer index.
import { extent, packSiblings } from "./lib/libraries.min.js";

const goldenAngle = Math.PI * (3 - Math.sqrt(5));

function computePosition(center, radius, angle) {
  return { x: center.x + radius * Math.cos(angle), y: center.y + radius * Math.sin(angle) };
}

/** Arranges each region as a disc of uniform density, with the highest degrees at its center. */
export function computeRegionLayout(topology) {
  const padding = 0.09 * Math.sqrt(topology.mappedPeers.length);
  const discs = packSiblings(topology.regions.map(({ members }) => ({ members, r: Math.sqrt(members.length) + padding })));
  const positions = new Array(topology.peers.length);
  for (const disc of discs) {
    disc.members.forEach((peer, rank) => {
      positions[peer] = computePosition(disc, Math.sqrt(rank + 0.5), rank * goldenAngle);
    });
  }
  return positions;
}

/** Returns the peers at each hop distance from root, then the peers without a path to it. */
function groupByDistance(topology, root) {
  const visited = new Set([root]);
  const rings = [];
  for (let ring = [root]; ring.length > 0;) {
    rings.push(ring);
    ring = ring.flatMap((peer) => topology.neighbors[peer].filter((neighbor) => !visited.has(neighbor) && visited.add(neighbor)));
  }
  return [...rings, topology.mappedPeers.filter((peer) => !visited.has(peer))];
}

/** Arranges the peers in one ring for each hop distance from root. */
export function computeDistanceLayout(topology, root) {
  const positions = new Array(topology.peers.length);
  groupByDistance(topology, root).forEach((ring, distance) => {
    const thickness = Math.min(0.7, (ring.length - 1) / 400);
    ring.forEach((peer, rank) => {
      const radius = distance + thickness * (((rank * goldenAngle) / (2 * Math.PI)) % 1 - 0.5);
      positions[peer] = computePosition({ x: 0, y: 0 }, radius, (2 * Math.PI * (rank + 0.5)) / ring.length);
    });
  });
  return positions;
}

/** Scales and translates positions to the center of an area of width x height pixels. */
export function fitLayout(positions, width, height) {
  const [left, right] = extent(positions, (position) => position?.x);
  const [top, bottom] = extent(positions, (position) => position?.y);
  const scale = 0.94 * Math.min(width / (right - left + 1), height / (bottom - top + 1));
  return positions.map(({ x, y }) => ({ x: width / 2 + scale * (x - (left + right) / 2), y: height / 2 + scale * (y - (top + bottom) / 2) }));
}
