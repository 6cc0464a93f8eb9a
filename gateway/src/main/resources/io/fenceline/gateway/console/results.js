// The chart of one output for one instrument.

import { fetchJson, fetchRows } from "./api.js";
import { createInput, createNote, createPanel, createSelect } from "./elements.js";
import { drawLineChart } from "./plot.js";

const EARLIEST_TIME_MILLIS = Date.UTC(1700, 0);

export function createResultPanel(runId, definition) {
  const controls = [
    createInput("Instrument", "key"),
    createSelect("Output", "column", definition.columns),
    createSelect("Latest windows", "windowCount", [300, 1500, 10000]),
  ];
  return createPanel("Results", controls, async ({ key, column, windowCount }, scheduleRefresh) => {
    const run = await fetchJson(["runs", runId]);
    const rows = run.published_through
      ? await fetchSeries(run, definition, key, Number(windowCount.value))
      : [];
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

/** Fills an empty `keyInput` with the first key in the range. */
async function fetchSeries(run, definition, keyInput, windowCount) {
  const fromMillis =
    Date.parse(run.published_through) - windowCount * parseDurationMillis(definition.window);
  const range = {
    from: new Date(Math.max(EARLIEST_TIME_MILLIS, fromMillis)).toISOString(),
    to: run.published_through,
  };
  const path = ["results", run.run_id];
  if (!keyInput.value) {
    const [firstRow] = await fetchRows(path, range, 1);
    keyInput.value ||= firstRow?.key ?? "";
  }
  return fetchRows(path, { ...range, key: keyInput.value }, Infinity);
}

/** Parses an ISO-8601 duration in hours, minutes and seconds. */
function parseDurationMillis(text) {
  const [, hours = 0, minutes = 0, seconds = 0] = text.match(
    /^PT(?:(\d+)H)?(?:(\d+)M)?(?:([\d.]+)S)?$/,
  );
  return hours * 3_600_000 + minutes * 60_000 + seconds * 1000;
}
