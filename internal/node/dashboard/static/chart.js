// A line chart over block time, in SVG.

import { createHeading, createLegend, createSVGElement, getElement, setChildren } from "./elements.js";
import { formatTime } from "./format.js";

const HEIGHT = 170;
const PANEL_PADDING = 32;
const PLOT = { left: 54, top: 16, bottom: HEIGHT - 22 };
const MAX_GRID_STEP_COUNT = 4;
const MIN_TIME_LABEL_SPACING = 130;

/** Each series has one value per block. A value that is not a finite number leaves a gap. */
export function renderChart(id, title, blocks, formatValue, series) {
  const width = Math.max(getElement(id).clientWidth - PANEL_PADDING, 2 * PLOT.left);
  const hasData = blocks.length > 1 && series.some(({ values }) => values.some(Number.isFinite));
  const content = hasData ? createPlot(width, blocks, formatValue, series) : createLabel(width / 2, HEIGHT / 2, "middle", "No measurements yet");
  setChildren(id, createHeading(title, createLegend(series)),
    createSVGElement("svg", { class: "chart", viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": title }, content));
}

const createLabel = (x, y, anchor, text) => createSVGElement("text", { x, y, "text-anchor": anchor }, text);

const createPath = (className, commands) => createSVGElement("path", { class: className, d: commands });

/** Returns multiples of 1, 2 or 5 times a power of ten, from 0 to at least maxValue. */
function listGridValues(maxValue) {
  const minStep = Math.max(maxValue / MAX_GRID_STEP_COUNT, 1);
  const step = [1, 2, 5, 10].map((factor) => factor * 10 ** Math.floor(Math.log10(minStep))).find((size) => size >= minStep);
  return Array.from({ length: Math.ceil(maxValue / step) + 1 }, (_, index) => index * step);
}

function createPlot(width, blocks, formatValue, series) {
  const [startMs, endMs] = [blocks[0].time_ms, blocks.at(-1).time_ms];
  const gridValues = listGridValues(Math.max(1, ...series.flatMap(({ values }) => values.filter(Number.isFinite))));
  const scaleX = (timeMs) => PLOT.left + ((width - 2 - PLOT.left) * (timeMs - startMs)) / (endMs - startMs);
  const scaleY = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / gridValues.at(-1);
  const toPoint = (value, index) => Number.isFinite(value) && [scaleX(blocks[index].time_ms).toFixed(1), scaleY(value).toFixed(1)];
  return [
    gridValues.map((value) => [
      createPath("grid", `M${PLOT.left},${scaleY(value)}H${width}`), createLabel(PLOT.left - 8, scaleY(value) + 4, "end", formatValue(value)),
    ]),
    createTimeLabels(width, startMs, endMs, scaleX),
    blocks.filter((block) => block.protocol_version !== block.next_protocol_version).map((block) => [
      createPath("activation", `M${scaleX(block.time_ms)},2V${PLOT.bottom}`),
      createLabel(scaleX(block.time_ms) - 5, 10, "end", `version ${block.protocol_version} → ${block.next_protocol_version}`),
    ]),
    series.map((entry) => createSeries(entry, entry.values.map(toPoint))),
  ];
}

function createTimeLabels(width, startMs, endMs, scaleX) {
  const stepCount = Math.max(Math.floor(Math.min((width - PLOT.left) / MIN_TIME_LABEL_SPACING, (endMs - startMs) / 1000)), 1);
  return Array.from({ length: stepCount + 1 }, (_, index) => {
    const timeMs = startMs + ((endMs - startMs) * index) / stepCount;
    return createLabel(scaleX(timeMs), HEIGHT - 4, index === 0 ? "start" : index === stepCount ? "end" : "middle", formatTime(timeMs));
  });
}

function createSeries({ color, hasArea }, points) {
  // "h0" makes an isolated point visible as a dot.
  const line = points.map((point, index) => (point ? (points[index - 1] ? `L${point}` : `M${point}h0`) : "")).join("");
  return line !== "" && [
    hasArea && createPath(`area ${color}`, `${line}V${PLOT.bottom}H${points.find(Boolean)[0]}Z`), createPath(`line ${color}`, line),
  ];
}
