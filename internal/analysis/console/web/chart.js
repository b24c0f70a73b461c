import { createElement, createShape } from "./dom.js";
import { formatNumber, formatTime } from "./format.js";

const plot = { left: 40, right: 412, top: 8, bottom: 140 };

/**
 * Returns a round number, with a round half, that is at least value.
 * @param {number} value
 */
function findAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return 2 * magnitude * Math.max(Math.ceil(value / magnitude / 2), 1);
}

/** @param {Interval[]} intervals @param {number} limit */
function drawAxes(intervals, limit) {
  const hasDates = (intervals.at(-1)?.time ?? 0) - (intervals[0]?.time ?? 0) > 12 * 3600;
  return ["start", "middle", "end"].flatMap((anchor, index) => {
    const share = index / 2;
    const y = plot.bottom - share * (plot.bottom - plot.top);
    const time = formatTime(1000 * (intervals[Math.round(share * (intervals.length - 1))]?.time ?? 0));
    return [
      createShape("line", { x1: plot.left, x2: plot.right, y1: y, y2: y }),
      createShape("text", { x: plot.left - 8, y: y + 4, "text-anchor": "end" }, formatNumber(share * limit)),
      createShape("text", { x: plot.left + share * (plot.right - plot.left), y: plot.bottom + 18, "text-anchor": anchor }, time.slice(hasDates ? 5 : 11, 16)),
    ];
  });
}

/** @param {Chart} chart @param {Statistics} statistics */
export function createChart({ title, style, series }, statistics) {
  // The last interval has not ended, so its rate would be too low.
  const intervals = style === "rate" ? statistics.intervals.slice(0, -1) : statistics.intervals;
  const columns = intervals.map(({ values }) => series.map(({ key }) =>
    style === "gauge" ? values[key] : (values[key] ?? 0) / (style === "rate" ? statistics.interval_seconds : 1)));
  /** @param {(number | undefined)[]} values */
  const sumValues = (values) => values.map((value) => value ?? 0).reduce((sum, value) => sum + value, 0);
  const limit = findAxisLimit(Math.max(0, ...(style === "count" ? columns.map(sumValues) : columns.flat().map((value) => value ?? 0))));
  const width = (plot.right - plot.left) / columns.length;
  const scale = (plot.bottom - plot.top) / limit;

  const shapes = series.map(({ color }, seriesIndex) => {
    const steps = columns.map((column, index) => {
      const value = column[seriesIndex];
      const x = plot.left + index * width;
      if (value === undefined) return "";
      if (style === "count") return `M${x},${plot.bottom - scale * sumValues(column.slice(0, seriesIndex))}v${-scale * value}h${0.75 * width}v${scale * value}z`;
      return `${columns[index - 1]?.[seriesIndex] === undefined ? "M" : "L"}${x + width / 2},${plot.bottom - scale * value}h0.5`;
    });
    return createShape("path", { class: `${style === "count" ? "bars" : "line"} ${color}`, d: steps.join("") });
  });
  const tooltips = intervals.map(({ time }, index) => {
    const lines = series.map(({ label }, seriesIndex) => `${label}: ${formatNumber(columns[index]?.[seriesIndex])}`);
    return createShape("rect", { x: plot.left + index * width, y: plot.top, width, height: plot.bottom - plot.top },
      createShape("title", {}, [formatTime(1000 * time), ...lines].join("\n")));
  });
  const unit = { gauge: "", rate: " per second", count: ` per ${statistics.interval_seconds} s` }[style];
  return createElement("section", { class: "card chart" },
    createElement("h2", {}, title, createElement("span", { class: "muted" }, unit)),
    createShape("svg", { viewBox: "0 0 416 162", role: "img", "aria-label": title }, ...drawAxes(intervals, limit), ...shapes, ...tooltips),
    createElement("p", { class: "legend" }, ...series.map(({ label, color }) => createElement("span", { class: color }, label))));
}
