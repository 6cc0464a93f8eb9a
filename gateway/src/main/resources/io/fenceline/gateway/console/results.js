// The chart and the table of one output for one instrument.

import { fetchJson, fetchText, streamRows } from "./api.js";
import { createLineChart } from "./chart.js";
import {
  createInput,
  createNote,
  createParameterLink,
  createSelect,
  createTable,
  createTimeInput,
} from "./elements.js";
import { formatCount } from "./format.js";
import { collectKeys, createInstrumentControl } from "./instruments.js";
import { createPanel } from "./panel.js";

const DEFAULT_WINDOW_COUNT = 300;
const MAX_WINDOW_COUNT = 100_000;
const SEARCH_GROWTH_FACTOR = 8;
const MAX_TABLE_ROW_COUNT = 1000;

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
  const fetchRows = (query) => Array.fromAsync(streamRows(path, query));
  let keys = [];
  let series = {};
  let earlier = {};

  async function fetchSeries(selection, windows, searchedCount) {
    if (!keys.length) {
      keys = await collectKeys(streamRows(path, { ...windows, latest_window_count: 1 }), "key");
      if (!keys.length) keys = await collectKeys(streamRows(path, windows), "key");
      suggestKeys(keys);
    }
    const query = { ...windows, ...selection, key: selection.key ?? keys[0] };
    let rows = await fetchRows(query);
    if (!hasValue(rows, query.column)) rows = await fetchEarlierRows(query, searchedCount);
    // The hashes also list the windows in which the key has no row.
    const range = { from: rows[0]?.window_end, to: rows.at(-1)?.window_end };
    const hashes = rows.length > 1 ? await fetchText([...path, "hashes"], range) : "";
    const laterWindowEnds = hashes.match(/^\S+/gm) ?? [];
    return { ...query, searchedCount, rows, laterWindowEnds };
  }

  /** Finds the last values of a delisted key. A stream's new windows do not repeat the search. */
  async function fetchEarlierRows(query, searchedCount) {
    if (searchedCount <= query.latest_window_count) return [];
    const cacheKey = JSON.stringify([query.key, query.column]);
    if (earlier.cacheKey !== cacheKey) {
      let rows = [];
      let count = query.latest_window_count;
      while (count < searchedCount && !hasValue(rows, query.column)) {
        count = Math.min(searchedCount, count * SEARCH_GROWTH_FACTOR);
        rows = await fetchRows({ ...query, latest_window_count: count });
      }
      const to = rows.findLast((row) => row[query.column] != null)?.window_end;
      earlier = { cacheKey, rows: to ? await fetchRows({ ...query, to }) : [] };
    }
    return earlier.rows;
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
    const hasRange = from || to || parameters.windows;
    const searchedCount = Math.min(
      hasRange ? windowCount : MAX_WINDOW_COUNT,
      run.published_window_count,
    );
    const cacheKey = JSON.stringify([key, column, windows, searchedCount, run.published_through]);
    if (series.cacheKey === cacheKey) {
      // This fails once a grant is revoked, which removes the chart.
      await fetchText([...path, "hashes"], { from: run.published_through });
    } else {
      series = { cacheKey, ...(await fetchSeries({ key, column }, windows, searchedCount)) };
      if (!hasRange && series.rows !== earlier.rows) earlier = {};
    }
    return describeSeries(series, Boolean(parameters.table));
  });
}

const hasValue = (rows, column) => rows.some((row) => row[column] != null);

function describeSeries(series, showsTable) {
  const { key, column, rows, laterWindowEnds } = series;
  const label = key ? `${column} of ${key}` : column;
  const lastRow = rows.findLast((row) => row[column] != null);
  if (!lastRow) {
    const start = series.from ? `after ${series.from} and ` : "";
    return createNote(
      `${label} has no value in the last ${formatCount(series.searchedCount)} windows ${start}up to ${series.to}.`,
    );
  }
  const times = [rows[0].window_end, ...laterWindowEnds].map((end) => Date.parse(end));
  const valuesByTime = new Map(rows.map((row) => [Date.parse(row.window_end), row[column]]));
  return [
    createLineChart(
      label,
      times,
      times.map((time) => valuesByTime.get(time) ?? null),
    ),
    createNote([
      `${label} in ${formatCount(rows.length)} windows from ${rows[0].window_end}. ` +
        `Last value at ${lastRow.window_end}: ${lastRow[column]}. Drag to select a range. `,
      createParameterLink(`${showsTable ? "Hide" : "Show"} the values`, {
        table: showsTable ? "" : "1",
      }),
    ]),
    showsTable ? createValueTable(rows, column) : null,
  ];
}

function createValueTable(rows, column) {
  const columns = new Map([
    ["Window end", (row) => row.window_end],
    ["As of", (row) => row.as_of],
    [column, (row) => String(row[column] ?? "null")],
  ]);
  return [
    createTable(rows.slice(-MAX_TABLE_ROW_COUNT).reverse(), columns, (row) => row.window_end),
    rows.length > MAX_TABLE_ROW_COUNT
      ? createNote(`The table has the last ${formatCount(MAX_TABLE_ROW_COUNT)} windows.`)
      : null,
  ];
}
