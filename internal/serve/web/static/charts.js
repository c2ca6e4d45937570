// SVG charts. All styling is in attributes, so a saved chart needs no style sheet.
//
// Each function takes labels of the form {title, xLabel, yLabel, captionLines, fileName} and returns a card.
import { createCard, createLinkButton } from "./dom.js";
import { saveFile } from "./download.js";
import { formatNumber } from "./format.js";
import { extent, scaleLinear, scaleLog, scaleUtc } from "./lib/libraries.min.js";

const width = 420;
const height = 326;
const plot = { left: 62, right: width - 34, top: 12, bottom: height - 96 };
const tickCount = 5;
/** The labels of more dates would overlap. */
const maxTimeTickCount = 4;
const textColor = "#5b677d";
const markColor = "#2f6fde";
/** A thin dark line on a wide light one: both are visible where they coincide, also in grayscale. */
const curveStyles = [
  { "stroke": "#7fabf0", "stroke-width": 5 },
  { "stroke": "#172033", "stroke-width": 1.3, "stroke-dasharray": "5 3" },
];

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Returns the date of a midnight, and otherwise the 24-hour time. */
function formatTimeTick(time) {
  const [date, timeOfDay] = time.toISOString().slice(0, 19).split("T");
  return timeOfDay === "00:00:00" ? date : timeOfDay.replace(/:00$/, "");
}

/** Returns the [position, label] of each labelled tick. */
function listTicks(scale) {
  if (scale.domain()[0] instanceof Date) {
    const ticks = scale.ticks(tickCount);
    return ticks.filter((_, index) => index % Math.ceil(ticks.length / maxTimeTickCount) === 0).map((time) => [scale(time), formatTimeTick(time)]);
  }
  const isLogarithmic = "base" in scale;
  const format = scale.tickFormat(tickCount, isLogarithmic ? "," : undefined);
  return scale.ticks(tickCount).map((value) => [scale(value), format(value)]).filter(([, label]) => label);
}

class Chart {
  /** Sets the ranges of scaleX and scaleY, and draws the axes and the caption. */
  constructor({ title, xLabel, yLabel, captionLines, fileName }, scaleX, scaleY) {
    this.svg = createSvgElement("svg", {
      "viewBox": `0 0 ${width} ${height}`, "role": "img", "aria-label": [title, ...captionLines].join(". "), "font-family": "sans-serif", "font-size": 12,
    });
    for (const [y, label] of listTicks(scaleY.range([plot.bottom, plot.top]))) {
      this.addShape("line", { x1: plot.left, x2: plot.right, y1: y, y2: y, stroke: "#dde2eb" });
      this.addText(label, plot.left - 6, y + 4, { "text-anchor": "end" });
    }
    for (const [x, label] of listTicks(scaleX.range([plot.left, plot.right]))) this.addText(label, x, plot.bottom + 17);
    this.addText(xLabel, (plot.left + plot.right) / 2, plot.bottom + 35);
    this.addText(yLabel, -(plot.top + plot.bottom) / 2, 11, { transform: "rotate(-90)" });
    captionLines.forEach((line, index) => this.addText(line, 2, plot.bottom + 59 + 16 * index, { "text-anchor": "start" }));
    const saveChart = () => saveFile(new Blob([new XMLSerializer().serializeToString(this.svg)], { type: "image/svg+xml" }), `${fileName}.svg`);
    this.card = createCard(title, this.svg, createLinkButton("SVG", saveChart));
  }

  addShape(tag, attributes, tooltip) {
    this.svg.append(createSvgElement(tag, attributes, tooltip ? createSvgElement("title", {}, tooltip) : ""));
  }

  addText(text, x, y, attributes = {}) {
    this.svg.append(createSvgElement("text", { x, y, "fill": textColor, "text-anchor": "middle", ...attributes }, text));
  }

  addCurve(points, style) {
    this.addShape("polyline", { points: points.flat().map((value) => value.toFixed(1)).join(" "), fill: "none", ...style });
  }
}

/** Draws bins of the form {x0, x1, length}. */
export function createHistogram(labels, bins) {
  const scaleX = scaleLinear().domain([0, bins.at(-1)?.x1 || 1]).nice(tickCount);
  const scaleY = scaleLinear().domain([0, Math.max(tickCount, ...bins.map((bin) => bin.length))]).nice(tickCount);
  const chart = new Chart(labels, scaleX, scaleY);
  for (const { x0, x1, length } of bins.filter((bin) => bin.length > 0)) {
    const size = { width: Math.max(1, scaleX(x1) - scaleX(x0) - 0.7), height: Math.max(1, plot.bottom - scaleY(length)) };
    chart.addShape("rect", { x: scaleX(x0), y: plot.bottom - size.height, ...size, fill: markColor }, `${x0} – ${x1}: ${formatNumber(length)}`);
  }
  return chart.card;
}

/** Draws points of the form {x, y}, both at least 1, on logarithmic axes. */
export function createLogScatterPlot(labels, points) {
  const [scaleX, scaleY] = ["x", "y"].map((axis) => scaleLog().domain([1, Math.max(10, ...points.map((point) => point[axis]))]).nice());
  const chart = new Chart(labels, scaleX, scaleY);
  for (const { x, y } of points) chart.addShape("circle", { cx: scaleX(x), cy: scaleY(y), r: 2.5, fill: markColor }, `${x}: ${formatNumber(y)}`);
  return chart.card;
}

/** Draws two series of the form {name, shares}, where shares[p] is the value at p percent. */
export function createPercentCurves(labels, series) {
  const [scaleX, scaleY] = [scaleLinear().domain([0, 100]), scaleLinear().domain([0, 100])];
  const chart = new Chart(labels, scaleX, scaleY);
  series.forEach(({ name, shares }, index) => {
    const legendY = plot.top + 13 + 18 * index;
    chart.addCurve(shares.map((share, percent) => [scaleX(percent), scaleY(100 * share)]), curveStyles[index]);
    chart.addShape("line", { x1: plot.right - 124, x2: plot.right - 101, y1: legendY, y2: legendY, ...curveStyles[index] });
    chart.addText(name, plot.right - 95, legendY + 4, { "text-anchor": "start" });
  });
  return chart.card;
}

/** Draws points of the form {time, estimate, lower, upper, isHollow, tooltip}. The bounds are optional. */
export function createTimeSeries(labels, points) {
  const scaleX = scaleUtc().domain(extent(points, (point) => point.time));
  const scaleY = scaleLinear().domain(extent(points.flatMap(({ estimate, lower, upper }) => [0, estimate, lower, upper]))).nice(tickCount);
  const chart = new Chart(labels, scaleX, scaleY);
  chart.addCurve(points.map(({ time, estimate }) => [scaleX(time), scaleY(estimate)]), { stroke: markColor });
  for (const { time, estimate, lower = estimate, upper = estimate } of points) {
    const x = scaleX(time);
    chart.addShape("line", { x1: x, x2: x, y1: scaleY(lower), y2: scaleY(upper), ...curveStyles[0] });
  }
  for (const { time, estimate, isHollow, tooltip } of points) {
    chart.addShape("circle", { cx: scaleX(time), cy: scaleY(estimate), r: 3, stroke: markColor, fill: isHollow ? "white" : markColor }, tooltip);
  }
  return chart.card;
}
