export { bin, extent, least } from "d3-array";
export { packSiblings } from "d3-hierarchy";
export { scaleLinear, scaleLog, scaleUtc } from "d3-scale";
export { select } from "d3-selection";
export { zoom, zoomIdentity, zoomTransform } from "d3-zoom";
