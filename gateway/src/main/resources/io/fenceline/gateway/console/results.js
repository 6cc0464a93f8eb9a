// The chart of one output for one instrument.

import { fetchJson, streamRows } from "./api.js";
import { createInput, createNote, createPanel, createSelect } from "./elements.js";
import { drawLineChart } from "./plot.js";

export function createResultPanel(runId, definition) {
  const controls = [
    createInput("Instrument", "key"),
    createSelect("Output", "column", definition.columns),
    createSelect("Latest windows", "windowCount", [300, 1500, 10000]),
  ];
  return createPanel("Results", controls, async ({ key, column, windowCount }, scheduleRefresh) => {
    const run = await fetchJson(["runs", runId]);
    const rows = run.published_through ? await fetchSeries(run, key, windowCount.value) : [];
    if (run.state === "running") scheduleRefresh();
    const points = rows.map((row) => ({
      time: Date.parse(row.window_end),
      value: row[column.value],
    }));
    return points.some((point) => point.value != null)
      ? drawLineChart(points)
      : createNote("No published values for this instrument in these windows.");
  });
}

/** Fills an empty `keyInput` with the first key in the windows. */
async function fetchSeries(run, keyInput, windowCount) {
  const windows = { to: run.published_through, latest_window_count: windowCount };
  const path = ["results", run.run_id];
  if (!keyInput.value) {
    for await (const row of streamRows(path, windows)) {
      keyInput.value ||= row.key ?? "";
      break;
    }
  }
  return Array.fromAsync(streamRows(path, { ...windows, key: keyInput.value }));
}
