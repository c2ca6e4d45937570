// SVG charts. All styling is in attributes, so a downloaded chart needs no style sheet.
import { createElement, createLinkButton, saveFile } from "./dom.js";
import { nice, ticks } from "./lib/libraries.min.js";

const width = 420;
const height = 270;
const plot = { left: 54, right: width - 14, top: 12, bottom: height - 42 };
const textColor = "#5b677d";

export const seriesColors = ["#2f6fde", "#d9622b", "#17936b"];

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** A chart with linear axes that start at 0. */
class Chart {
  constructor({ xLabel, yLabel }, maxX, maxY) {
    this.scaleX = (value) => plot.left + ((plot.right - plot.left) * value) / maxX;
    this.scaleY = (value) => plot.bottom - ((plot.bottom - plot.top) * value) / maxY;
    this.svg = createSvgElement("svg", {
      "viewBox": `0 0 ${width} ${height}`, "role": "img", "aria-label": `${yLabel} by ${xLabel}`, "font-family": "sans-serif", "font-size": 11,
    });
    for (const value of ticks(0, maxY, 5).filter(Number.isInteger)) {
      const y = this.scaleY(value);
      this.addShape("line", { x1: plot.left, x2: plot.right, y1: y, y2: y, stroke: value === 0 ? textColor : "#e6eaf1" });
      this.addText(value.toLocaleString("en-US"), plot.left - 6, y + 4, { "text-anchor": "end" });
    }
    for (const value of ticks(0, maxX, 6)) this.addText(value.toLocaleString("en-US"), this.scaleX(value), plot.bottom + 16);
    this.addText(xLabel, (plot.left + plot.right) / 2, height - 6);
    this.addText(yLabel, -(plot.top + plot.bottom) / 2, 10, { transform: "rotate(-90)" });
  }

  addShape(tag, attributes, ...children) {
    this.svg.append(createSvgElement(tag, attributes, ...children));
  }

  addText(text, x, y, attributes = {}) {
    this.addShape("text", { x, y, "fill": textColor, "text-anchor": "middle", ...attributes }, text);
  }

  createFigure(fileName) {
    const saveChart = () => saveFile(new Blob([new XMLSerializer().serializeToString(this.svg)], { type: "image/svg+xml" }), fileName);
    return createElement("div.chart", this.svg, createLinkButton("SVG", saveChart));
  }
}

/** Draws bins of the form {start, end, count, label}. options has xLabel, yLabel and fileName. */
export function createHistogram(bins, options) {
  const computeLimit = (values) => nice(0, Math.max(1, ...values), 6)[1];
  const chart = new Chart(options, computeLimit(bins.map((bin) => bin.end)), computeLimit(bins.map((bin) => bin.count)));
  for (const { start, end, count, label } of bins.filter((bin) => bin.count > 0)) {
    const barHeight = Math.max(1, plot.bottom - chart.scaleY(count));
    const barWidth = Math.max(1, chart.scaleX(end) - chart.scaleX(start) - 0.7);
    chart.addShape("rect", { x: chart.scaleX(start), y: plot.bottom - barHeight, width: barWidth, height: barHeight, fill: seriesColors[0] },
      createSvgElement("title", {}, `${label}: ${count.toLocaleString("en-US")}`));
  }
  return chart.createFigure(options.fileName);
}

/** Draws series of the form {name, color, isDashed, shares}, where shares[p] is the value at p percent. */
export function createPercentCurves(series, options) {
  const chart = new Chart(options, 100, 100);
  let legendY = plot.top + 12;
  for (const { name, color = textColor, isDashed, shares = [] } of series) {
    const style = { "fill": "none", "stroke": color, "stroke-width": isDashed ? 1.2 : 2, "stroke-dasharray": isDashed ? "4 3" : "none" };
    const points = shares.map((share, percent) => `${chart.scaleX(percent).toFixed(1)},${chart.scaleY(100 * share).toFixed(1)}`);
    if (points.length > 0) chart.addShape("polyline", { points: points.join(" "), ...style });
    if (name) {
      chart.addShape("line", { x1: plot.right - 118, x2: plot.right - 99, y1: legendY, y2: legendY, ...style });
      chart.addText(name, plot.right - 93, legendY + 4, { "text-anchor": "start" });
      legendY += 21;
    }
  }
  return chart.createFigure(options.fileName);
}
