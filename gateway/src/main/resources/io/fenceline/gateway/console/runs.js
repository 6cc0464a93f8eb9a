// The list of runs.

import { fetchJson } from "./api.js";
import {
  createElement,
  createError,
  createInput,
  createLink,
  createNote,
  createParameterLink,
  createSelect,
  createTable,
  createTime,
  createWarnings,
} from "./elements.js";
import { formatCount, formatDuration, formatPairs, formatTime } from "./format.js";
import { fetchRunGroups, fetchSweepSize } from "./listing.js";
import { createPanel } from "./panel.js";
import {
  createProgress,
  createStateBadge,
  createStateCounts,
  formatMode,
  formatRunDuration,
} from "./status.js";
import { formatVersion, loadVersions } from "./versions.js";

const STATES = ["", "running", "succeeded", "stopped", "failed", "cancelled"];

export function createRunListPage() {
  const controls = [
    createInput("Flow, parameter, tag or run id", "search", { size: 32 }),
    createInput("Owner", "owner"),
    createSelect("State", "state", STATES),
  ];
  return createPanel("Runs", controls, async (parameters) => {
    const { groups, nextBefore } = await fetchRunGroups(parameters);
    const rows = (await Promise.all(groups.map((runs) => listRows(runs, parameters)))).flat();
    const hasStreams = groups.flat().some((run) => run.lag_millis != null);
    const [status] = await Promise.all([
      hasStreams ? fetchJson(["cluster"]) : null,
      loadVersions(rows.filter((row) => !row.sweepRuns)),
    ]);
    const emptyText = nextBefore ? `No match back to ${formatTime(nextBefore)}.` : "No runs.";
    return [
      createWarnings(status?.warnings ?? []),
      rows.length ? createRunTable(rows) : createNote(emptyText),
      createElement(
        "p",
        { class: "links" },
        parameters.before && createParameterLink("Newest", { before: "" }),
        nextBefore && createParameterLink("Older", { before: nextBefore }),
      ),
    ];
  });
}

/** A sweep has a summary row, which its runs follow if it is expanded. */
async function listRows(runs, { sweep: expandedSweepId, search, state }) {
  if (!runs[0].sweep_id || runs[0].run_id === search) return runs;
  const sweepSize = search || state ? await fetchSweepSize(runs[0]) : runs.length;
  if (sweepSize === 1) return runs;
  const isExpanded = runs[0].sweep_id === expandedSweepId;
  const sumField = (name) => runs.reduce((sum, run) => sum + run[name], 0);
  const summary = {
    ...runs.at(-1),
    state: runs.every((run) => run.state === runs[0].state) ? runs[0].state : "running",
    published_window_count: sumField("published_window_count"),
    window_count: sumField("window_count"),
    lag_millis: null,
    finish_time: null,
    sweepRuns: runs,
    sweepSize,
    isExpanded,
  };
  return isExpanded ? [summary, ...runs] : [summary];
}

function createRunTable(rows) {
  const columns = {
    Flow: (row) =>
      row.sweepRuns
        ? createSweepLink(row)
        : [createLink("runs", row.run_id, formatVersion(row)), createError(row.error?.message)],
    "Run id": (row) =>
      row.sweepRuns
        ? createLink("sweeps", row.run_id, "Compare")
        : createElement("code", {}, row.run_id),
    Parameters: (row) => formatPairs(row.sweepRuns ? getRanges(row.sweepRuns) : row.params),
    Tags: (row) =>
      row.tags.map((tag) => [createParameterLink(tag, { search: tag, before: "" }), " "]),
    Owner: (row) => row.owner,
    Mode: formatMode,
    State: (row) =>
      row.sweepRuns
        ? createStateCounts(row.sweepRuns)
        : [createStateBadge(row), row.wait_reason && createNote(row.wait_reason)],
    Windows: createProgress,
    "Live lag": (row) => formatDuration(row.lag_millis),
    Submitted: (row) => createTime(row.submit_time),
    Duration: formatRunDuration,
  };
  if (!rows.some((row) => row.tags.length)) delete columns.Tags;
  return createTable(rows, columns, (row) => (row.sweepRuns ? row.sweep_id : row.run_id));
}

function createSweepLink({ flow_name: name, sweep_id: sweepId, sweepRuns, sweepSize, isExpanded }) {
  const share = sweepRuns.length < sweepSize ? `${formatCount(sweepRuns.length)} of a ` : "";
  return createParameterLink(
    `${isExpanded ? "▾" : "▸"} ${name}: ${share}sweep of ${formatCount(sweepSize)}`,
    { sweep: isExpanded ? "" : sweepId },
  );
}

function getRanges(runs) {
  const entries = Object.keys(runs[0].params).map((name) => {
    const values = runs.map((run) => run.params[name]);
    return [name, [...new Set([Math.min(...values), Math.max(...values)])].join("…")];
  });
  return Object.fromEntries(entries);
}
