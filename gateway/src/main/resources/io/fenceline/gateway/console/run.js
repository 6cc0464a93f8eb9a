// One run's page.

import { fetchJson } from "./api.js";
import {
  createElement,
  createError,
  createFacts,
  createLink,
  createNote,
  createSection,
  createWarnings,
} from "./elements.js";
import { formatDuration, formatPairs, formatTime } from "./format.js";
import { drawGraph, fetchGraph } from "./graph.js";
import { createPanel } from "./panel.js";
import { createPathPanel } from "./path.js";
import { createResultPanel } from "./results.js";
import { createProgress, createStateBadge, formatMode, formatRunDuration } from "./status.js";
import { createTaskPanel } from "./tasks.js";
import { formatVersion, loadVersions } from "./versions.js";

export async function createRunPage(runId) {
  const [{ mode }, definition] = await Promise.all([
    fetchJson(["runs", runId]),
    fetchJson(["runs", runId, "flow"]),
  ]);
  const graph = await fetchGraph(definition);
  return [
    createPanel(`Run ${runId}`, [], async () => {
      const run = await fetchJson(["runs", runId]);
      const [warnings, interruption] = await Promise.all([
        fetchWarnings(run, graph),
        fetchInterruption(run),
        loadVersions([run]),
      ]);
      return [
        createRunFacts(run, interruption),
        createError(run.error?.message),
        createWarnings(warnings),
        run.notes.map(createNote),
      ];
    }),
    createResultPanel(runId, definition),
    mode === "live" ? null : createPathPanel(runId),
    createTaskPanel(runId),
    createSection("Inputs", drawGraph(graph)),
    createSection("Source", createSource(definition.flow)),
  ];
}

/** Selects the cluster's warnings that name a running stream, or a dataset in its chain. */
async function fetchWarnings(run, graph) {
  if (run.mode !== "live" || run.state !== "running") return [];
  const { warnings } = await fetchJson(["cluster"]);
  const datasets = graph.filter((node) => node.page === "datasets");
  const subjects = [run.run_id, ...datasets.map(({ id }) => `dataset '${id}'`)];
  return warnings.filter((warning) => subjects.some((subject) => warning.includes(subject)));
}

async function fetchInterruption(run) {
  const isInterrupted = run.stop_time || run.state === "cancelled";
  return isInterrupted ? fetchJson(["runs", run.run_id, "interruption"]) : {};
}

function createRunFacts(run, interruption) {
  const times = run.task_times;
  return createFacts({
    Flow: `${formatVersion(run)} ${formatPairs(run.params)}`,
    State: createStateBadge(run),
    Mode: formatMode(run),
    Owner: run.owner,
    Tags: run.tags.join(", ") || null,
    Sweep: run.sweep_id && createLink("sweeps", run.run_id, "Compare its runs"),
    Windows: createProgress(run),
    "Published through": formatTime(run.published_through),
    "Live lag": formatDuration(run.lag_millis),
    Submitted: formatTime(run.submit_time),
    Duration: formatRunDuration(run),
    Snapshot: run.snapshot_id?.slice(0, 12),
    Stopped: formatTime(run.stop_time),
    [run.stop_time ? "Stopped by" : "Cancelled by"]: interruption.user,
    Cause: interruption.cause,
    "Task time":
      times &&
      ["input", "evaluation", "staging"]
        .map((phase) => `${phase} ${formatDuration(times[`${phase}_millis`])}`)
        .join(", "),
    Executor: run.executor,
    "Shared columns": run.shared_columns.join(", ") || null,
    "Waiting for": run.waiting_for,
    Waiting: run.wait_reason,
  });
}

function createSource({ text, file_name: fileName, includes }) {
  return [[fileName, text], ...Object.entries(includes)].map(([name, content]) => [
    name && createElement("h3", {}, name),
    createElement("pre", {}, content),
  ]);
}
