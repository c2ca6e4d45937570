export { bin, ticks, nice } from "d3-array";
export { packSiblings } from "d3-hierarchy";
export { UndirectedGraph } from "graphology";
export { Sigma } from "sigma";
