// Draws timelines as SVG.

import { createBadge, createElement, createSvgElement } from "./elements.js";

const WIDTH = 1160;
const RIGHT_MARGIN = 70;
const AXIS_HEIGHT = 24;
const LANE_HEIGHT = 15;
const TICK_FRACTIONS = [0, 0.25, 0.5, 0.75, 1];

/**
 * Draws `lanes` of {label, marks}. A mark is {start, end, state, title, isOutlined}. Without `end`
 * it is a point, which is drawn over the bars.
 */
export function drawTimeline(lanes, formatTick, legend) {
  const labelWidth = 20 + 6.5 * Math.max(...lanes.map((lane) => lane.label.length));
  const times = lanes.flatMap((lane) =>
    lane.marks.flatMap((mark) => [mark.start, mark.end ?? mark.start]),
  );
  const x = createScale(times, labelWidth, WIDTH - RIGHT_MARGIN);
  const rows = lanes.map((lane, index) => {
    const middle = (index + 0.5) * LANE_HEIGHT;
    return [
      drawLabel(labelWidth - 12, middle, lane.label, "end"),
      lane.marks
        .toSorted((left, right) => (left.end === undefined) - (right.end === undefined))
        .map((mark) => drawTimelineMark(mark, x, middle)),
    ];
  });
  const badges = Object.entries(legend).map(([state, text]) => createBadge(state, text));
  return [
    drawFrame(x, lanes.length * LANE_HEIGHT, formatTick, rows),
    createElement("div", { class: "legend" }, badges),
  ];
}

function drawTimelineMark({ start, end, state, title, isOutlined }, x, middle) {
  if (end === undefined) {
    return drawMark("circle", { cx: x.map(start), cy: middle, r: 5, "data-state": state }, title);
  }
  const width = Math.max(3, x.map(end) - x.map(start));
  const box = { x: x.map(start), y: middle - 6, width, height: 12, rx: 2 };
  return drawMark("rect", { ...box, "data-state": state, class: isOutlined ? "outlined" : "" }, title);
}

function drawFrame(x, height, formatTick, content) {
  const axis = x.ticks.map((tick) => [
    createSvgElement("path", { class: "grid", d: `M${x.map(tick)} 0v${height}` }),
    drawLabel(x.map(tick), height + AXIS_HEIGHT / 2, formatTick(tick), "middle"),
  ]);
  return createSvgElement(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${height + AXIS_HEIGHT}` },
    axis,
    content,
  );
}

function drawMark(tag, attributes, title) {
  return createSvgElement(tag, attributes, createSvgElement("title", {}, title));
}

function drawLabel(x, y, text, anchor) {
  return createSvgElement("text", { x, y, "text-anchor": anchor }, text);
}

function createScale(values, start, end) {
  const min = values.reduce((left, right) => Math.min(left, right));
  const span = values.reduce((left, right) => Math.max(left, right)) - min;
  return {
    map: (value) => start + (end - start) * (span ? (value - min) / span : 0.5),
    ticks: span ? TICK_FRACTIONS.map((fraction) => min + fraction * span) : [min],
  };
}
