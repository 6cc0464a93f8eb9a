// The chart of one output for one instrument.

import { fetchJson, fetchText, streamRows } from "./api.js";
import { createLineChart } from "./chart.js";
import { createInput, createNote, createSelect, createTimeInput } from "./elements.js";
import { formatCount, formatTime } from "./format.js";
import { collectKeys, createInstrumentControl } from "./instruments.js";
import { createPanel } from "./panel.js";

const DEFAULT_WINDOW_COUNT = 300;
const MAX_WINDOW_COUNT = 100_000;

export function createResultPanel(runId, definition) {
  const { control, suggestKeys } = createInstrumentControl();
  const controls = [
    control,
    createSelect("Output", "column", definition.columns),
    createTimeInput("Windows after", "from"),
    createTimeInput("Windows up to", "to"),
    createInput("At most the last", "windows", {
      type: "number",
      min: 1,
      max: MAX_WINDOW_COUNT,
      placeholder: "windows",
    }),
  ];
  const path = ["results", runId];
  let keys = [];
  let series = {};

  async function fetchSeries(key, windows) {
    if (!keys.length) {
      keys = await collectKeys(streamRows(path, { ...windows, latest_window_count: 1 }), "key");
      if (!keys.length) keys = await collectKeys(streamRows(path, windows), "key");
      suggestKeys(keys);
    }
    const selectedKey = key ?? keys[0];
    const rows = await Array.fromAsync(streamRows(path, { ...windows, key: selectedKey }));
    // The hashes also list the windows in which the key has no row.
    const range = { from: rows[0]?.window_end, to: rows.at(-1)?.window_end };
    const hashes = rows.length > 1 ? await fetchText([...path, "hashes"], range) : "";
    return { key: selectedKey, rows, laterWindowEnds: hashes.match(/^\S+/gm) ?? [] };
  }

  return createPanel("Results", controls, async (parameters) => {
    const { key, from, to, column = definition.columns[0] } = parameters;
    const run = await fetchJson(["runs", runId]);
    if (run.preview) return createNote("A preview publishes nothing. Use `results get`.");
    if (!run.published_through) return createNote("No window is published yet.");
    const windowCount = Math.min(
      MAX_WINDOW_COUNT,
      parameters.windows ?? (from ? MAX_WINDOW_COUNT : DEFAULT_WINDOW_COUNT),
    );
    const windows = { from, to: to ?? run.published_through, latest_window_count: windowCount };
    const cacheKey = JSON.stringify([key, windows, run.published_through]);
    if (series.cacheKey !== cacheKey) series = { cacheKey, ...(await fetchSeries(key, windows)) };
    return describeSeries(series, column);
  });
}

function describeSeries({ key, rows, laterWindowEnds }, column) {
  const lastRow = rows.findLast((row) => row[column] != null);
  if (!lastRow) return createNote("No published values for this instrument in these windows.");
  const label = key ? `${column} of ${key}` : column;
  const times = [rows[0].window_end, ...laterWindowEnds].map((end) => Date.parse(end));
  const valuesByTime = new Map(rows.map((row) => [Date.parse(row.window_end), row[column]]));
  return [
    createLineChart(
      label,
      times,
      times.map((time) => valuesByTime.get(time) ?? null),
    ),
    createNote(
      `${label} in ${formatCount(rows.length)} windows from ${formatTime(rows[0].window_end)}. ` +
        `Last value at ${formatTime(lastRow.window_end)}: ${lastRow[column]}. Drag to select a range.`,
    ),
  ];
}
