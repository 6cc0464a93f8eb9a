// A sweep's table: each run's parameters, and its outputs in its last window.

import { fetchJson, streamRows } from "./api.js";
import {
  createError,
  createFacts,
  createLink,
  createNote,
  createParameterLink,
  createSelect,
  createTable,
} from "./elements.js";
import { formatCount, formatValue } from "./format.js";
import { collectKeys, createInstrumentControl } from "./instruments.js";
import { fetchSweepRuns } from "./listing.js";
import { createPanel } from "./panel.js";
import {
  createProgress,
  createStateBadge,
  createStateCounts,
  formatRunDuration,
  getRunMillis,
  getStateName,
} from "./status.js";

const MAX_OUTPUT_COUNT = 6;
const CONCURRENT_REQUEST_COUNT = 4;

/** `runId` is that of any run of the sweep. */
export async function createSweepPage(runId) {
  const [member, { columns }] = await Promise.all([
    fetchJson(["runs", runId]),
    fetchJson(["runs", runId, "flow"]),
  ]);
  const { control, suggestKeys } = createInstrumentControl();
  const controls = [control, createSelect("Output", "column", ["", ...columns])];
  const cachedRowsByRunId = new Map();
  let keys;

  async function fetchLastRow(run, key) {
    const cacheKey = JSON.stringify([key, run.published_through]);
    if (cachedRowsByRunId.get(run.run_id)?.cacheKey === cacheKey) return;
    const [row] = await Array.fromAsync(streamLastWindow(run, key));
    cachedRowsByRunId.set(run.run_id, { cacheKey, row });
  }

  return createPanel(`Sweep of ${member.flow_name}`, controls, async (parameters) => {
    const runs = await fetchSweepRuns(member);
    const published = runs.filter((run) => run.published_through && !run.preview);
    if (published.length) {
      // Each refresh reads one run, so that a revoked grant removes the values.
      cachedRowsByRunId.delete(published[0].run_id);
      keys ??= await collectKeys(streamLastWindow(published[0]), "key");
      suggestKeys(keys);
    }
    const key = parameters.key ?? keys?.[0];
    const pendingRuns = published.values();
    await Promise.all(
      Array.from({ length: CONCURRENT_REQUEST_COUNT }, async () => {
        for (const run of pendingRuns) await fetchLastRow(run, key);
      }),
    );
    const outputs = parameters.column ? [parameters.column] : columns.slice(0, MAX_OUTPUT_COUNT);
    const getRow = (run) => cachedRowsByRunId.get(run.run_id)?.row;
    return [
      createFacts({
        Owner: member.owner,
        Runs: createStateCounts(runs),
        Tags: member.tags.join(", ") || null,
      }),
      createNote(
        `${formatCount(outputs.length)} of ${formatCount(columns.length)} outputs${key ? ` of ${key}` : ""}, in each run's last published window. Click a heading to sort.`,
      ),
      createSweepTable(runs, outputs, getRow, parameters.sort ?? ""),
    ];
  });
}

function streamLastWindow(run, key) {
  const query = { key, to: run.published_through, latest_window_count: 1 };
  return streamRows(["results", run.run_id], query);
}

/** `sort` is the id of a column, after a minus for descending order. Nulls come last. */
function createSweepTable(runs, outputs, getRow, sort) {
  const params = Object.keys(runs[0].params).map((name) => ({
    id: `param.${name}`,
    title: name,
    getValue: (run) => run.params[name],
  }));
  const columns = [
    ...params,
    ...outputs.map((name) => ({
      id: `output.${name}`,
      title: name,
      getValue: (run) => getRow(run)?.[name],
      createCell: (run) => formatValue(getRow(run)?.[name]),
    })),
    { id: "window", title: "Window end", getValue: (run) => run.published_through },
    {
      id: "state",
      title: "State",
      getValue: getStateName,
      createCell: (run) => [createStateBadge(run), createError(run.error?.message)],
    },
    {
      id: "windows",
      title: "Windows",
      getValue: (run) => run.published_window_count,
      createCell: createProgress,
    },
    { id: "duration", title: "Duration", getValue: getRunMillis, createCell: formatRunDuration },
    {
      id: "run",
      title: "Run",
      getValue: (run) => run.run_id,
      createCell: (run) => createLink("runs", run.run_id),
    },
  ];
  const direction = sort.startsWith("-") ? -1 : 1;
  const sorted = columns.find(({ id }) => id === sort.replace(/^-/, ""));
  const compareBy = ({ getValue }, sign, left, right) => {
    const [first, second] = [getValue(left), getValue(right)];
    if (first == null || second == null) return (first == null) - (second == null);
    return sign * ((first > second) - (first < second));
  };
  const compareRuns = (left, right) =>
    (sorted && compareBy(sorted, direction, left, right)) ||
    params.reduce((order, param) => order || compareBy(param, 1, left, right), 0);
  const createHeading = (column) =>
    createParameterLink(column.title + (column === sorted ? (direction > 0 ? " ▴" : " ▾") : ""), {
      sort: sort === column.id ? `-${column.id}` : column.id,
    });
  return createTable(
    runs.toSorted(compareRuns),
    new Map(columns.map((column) => [createHeading(column), column.createCell ?? column.getValue])),
    (run) => run.run_id,
  );
}
