// The list of runs, and one run's page.

import { fetchJson } from "./api.js";
import {
  createBadge,
  createElement,
  createError,
  createFacts,
  createInput,
  createLink,
  createNote,
  createPanel,
  createSelect,
  createTable,
} from "./elements.js";
import { formatCount, formatDuration, formatPairs, formatTime } from "./format.js";
import { createResultPanel } from "./results.js";
import { createTaskPanel } from "./tasks.js";

const STATES = ["", "running", "succeeded", "failed", "cancelled"];

export function createRunListPage() {
  const controls = [createInput("Owner", "owner"), createSelect("State", "state", STATES)];
  return createPanel("Runs", controls, async ({ owner, state }, scheduleRefresh) => {
    const { runs } = await fetchJson(["runs"], {
      owner: owner.value,
      state: state.value,
      limit: 200,
    });
    scheduleRefresh();
    if (!runs.length) return createNote("No runs.");
    return createTable(runs, {
      Flow: (run) => [
        createLink("runs", run.run_id, run.flow_name),
        createError(run.error?.message),
      ],
      Parameters: (run) => formatPairs(run.params),
      Owner: (run) => run.owner,
      Mode: (run) => run.mode,
      State: createStateBadge,
      Windows: createProgress,
      "Live lag": (run) => formatDuration(run.lag_millis),
      Submitted: (run) => formatTime(run.submit_time),
      Duration: formatRunDuration,
    });
  });
}

export async function createRunPage(runId) {
  const definition = await fetchJson(["runs", runId, "flow"]);
  return [
    createPanel(`Run ${runId}`, [], async (_, scheduleRefresh) => {
      const run = await fetchJson(["runs", runId]);
      if (run.state === "running") scheduleRefresh();
      return [createRunFacts(run), createError(run.error?.message)];
    }),
    createResultPanel(runId, definition),
    createTaskPanel(runId),
    createPanel("Source", [], () => createElement("pre", {}, definition.flow.text)),
  ];
}

function createRunFacts(run) {
  return createFacts({
    Flow: `${run.flow_name} ${formatPairs(run.params)}`,
    State: createStateBadge(run),
    Waiting: run.wait_reason,
    Stopped: run.stop_time && formatTime(run.stop_time),
    "Stopped by": run.stopped_by,
    Mode: run.mode,
    Owner: run.owner,
    Windows: createProgress(run),
    "Live lag": formatDuration(run.lag_millis),
    Duration: formatRunDuration(run),
    Snapshot: run.snapshot_id?.slice(0, 12),
  });
}

function createStateBadge(run) {
  return createBadge(run.stop_time ? "stopped" : run.state);
}

function createProgress({ published_window_count: value, window_count: max, state }) {
  return [
    createElement("progress", { value, max, "data-state": state }),
    ` ${formatCount(value)} / ${formatCount(max)}`,
  ];
}

function formatRunDuration(run) {
  return (
    run.finish_time && formatDuration(Date.parse(run.finish_time) - Date.parse(run.submit_time))
  );
}
