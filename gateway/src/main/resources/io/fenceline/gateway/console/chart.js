// A line chart, drawn by uPlot. Dragging across it sets the URL's `from` and `to`.

import { formatPreciseTime, formatTicks } from "./format.js";
import { setParameters } from "./location.js";
import uPlot from "./uplot.js";

const HEIGHT = 240;
const LABEL_CHARACTER_WIDTH = 7;
const MAX_MARKED_POINT_COUNT = 100;
const MIN_UNIT_EXPONENT = -300;
const DARK_SCHEME = matchMedia("(prefers-color-scheme: dark)");

/** `times` are in milliseconds. A null in `values` leaves a gap. */
export function createLineChart(label, times, values) {
  return Object.assign(new LineChart(), { label, data: [times, values] });
}

class LineChart extends HTMLElement {
  #plot;
  #scale;
  #resizeObserver = new ResizeObserver(() => this.#plot.setSize(this.#getSize()));

  /** A canvas keeps the colours with which it was created. */
  #redraw = () => {
    this.disconnectedCallback();
    this.connectedCallback();
  };

  connectedCallback() {
    this.#plot = new uPlot(this.#createOptions(), this.#scaleData(), this);
    this.#resizeObserver.observe(this);
    DARK_SCHEME.addEventListener("change", this.#redraw);
  }

  disconnectedCallback() {
    DARK_SCHEME.removeEventListener("change", this.#redraw);
    this.#resizeObserver.disconnect();
    this.#plot.destroy();
  }

  update({ label, data }) {
    this.data = data;
    if (label === this.label) {
      this.#plot.setData(this.#scaleData());
    } else {
      this.label = label;
      this.#redraw();
    }
  }

  #scaleData() {
    const [times, values] = this.data;
    this.#scale = createScale(values.filter((value) => value != null));
    return [times, values.map((value) => (value == null ? null : this.#scale.map(value)))];
  }

  #getSize() {
    return { width: this.clientWidth, height: HEIGHT };
  }

  #createOptions() {
    const { color, accentColor, borderTopColor } = getComputedStyle(this);
    const grid = { stroke: borderTopColor, width: 1 };
    const axis = { stroke: color, grid, ticks: grid };
    return {
      ...this.#getSize(),
      ms: 1,
      padding: [null, 36, null, null],
      tzDate: (time) => uPlot.tzDate(new Date(time), "Etc/UTC"),
      cursor: { drag: { setScale: false } },
      hooks: { setSelect: [selectRange] },
      axes: [
        { ...axis, values: formatTimeTicks, space: 100 },
        {
          ...axis,
          values: (_, ticks) => formatTicks(ticks.map(this.#scale.invert)),
          size: measureLabels,
        },
      ],
      series: [
        { label: "Window end", value: (_, time) => (time == null ? "–" : formatPreciseTime(time)) },
        {
          label: this.label,
          value: (_plot, _value, _series, index) => String(this.data[1][index] ?? "–"),
          stroke: accentColor,
          width: 1.6,
          points: { show: true, size: 4, fill: accentColor, filter: selectMarkedPoints },
        },
      ],
    };
  }
}

customElements.define("line-chart", LineChart);

/** Maps `values` to a span of 1 to 10, because uPlot draws a span below 1e-9 as a flat line. */
function createScale(values) {
  const min = values.reduce((left, right) => Math.min(left, right));
  const max = values.reduce((left, right) => Math.max(left, right));
  const span = Math.min(max - min, Number.MAX_VALUE) || Math.abs(max) || 1;
  const unit = 10 ** Math.max(MIN_UNIT_EXPONENT, Math.floor(Math.log10(span)));
  const offset = 10 * Math.trunc(min / unit / 10);
  return {
    map: (value) => (value - offset * unit) / unit,
    invert: (position) => (offset + position) * unit,
  };
}

/** Shows dates, or times of day with the date below where it changes. */
function formatTimeTicks(_, ticks) {
  const labels = ticks.map((tick) => new Date(tick).toISOString().split(/T|(?:\.000)?Z/));
  const hasTimes = labels.some(([, time]) => time !== "00:00:00");
  return labels.map(([date, time], index) => {
    if (!hasTimes) return date;
    return date === labels[index - 1]?.[0] ? time : `${time}\n${date}`;
  });
}

function measureLabels(_, labels) {
  return 20 + LABEL_CHARACTER_WIDTH * Math.max(4, ...(labels ?? []).map((text) => text.length));
}

/** In a long series, marks only the values that no line touches. */
function selectMarkedPoints({ data: [, values] }) {
  const isIsolated = (index) => values[index - 1] == null && values[index + 1] == null;
  return [...values.keys()].filter(
    (index) =>
      values[index] != null && (values.length <= MAX_MARKED_POINT_COUNT || isIsolated(index)),
  );
}

function selectRange(plot) {
  const { left, width } = plot.select;
  if (!width) return;
  const getTime = (position) => formatPreciseTime(plot.posToVal(position, "x"));
  setParameters({ from: getTime(left), to: getTime(left + width) });
  plot.setSelect({ width: 0, height: 0 }, false);
}
