// One run's page.

import { fetchJson } from "./api.js";
import {
  createElement,
  createError,
  createFacts,
  createNote,
  createSection,
  createWarnings,
} from "./elements.js";
import { formatDuration, formatPairs, formatTime } from "./format.js";
import { drawGraph, fetchGraph } from "./graph.js";
import { createPanel } from "./panel.js";
import { createResultPanel } from "./results.js";
import { createProgress, createStateBadge, formatMode, formatRunDuration } from "./status.js";
import { createTaskPanel } from "./tasks.js";
import { formatVersion, loadVersions } from "./versions.js";

export async function createRunPage(runId) {
  const definition = await fetchJson(["runs", runId, "flow"]);
  const graph = await fetchGraph(definition);
  return [
    createPanel(`Run ${runId}`, [], async () => {
      const run = await fetchJson(["runs", runId]);
      const [warnings, path] = await Promise.all([
        fetchWarnings(run, graph),
        fetchCriticalPath(run),
        loadVersions([run]),
      ]);
      return [
        createRunFacts(run, path),
        createError(run.error?.message),
        createWarnings(warnings),
        run.notes.map(createNote),
      ];
    }),
    createResultPanel(runId, definition),
    createSection("Inputs", drawGraph(graph)),
    createTaskPanel(runId),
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

/** Returns null for a run without one, such as a replay at a set speed. */
async function fetchCriticalPath(run) {
  if (run.mode === "live" || run.state === "running") return null;
  return fetchJson(["runs", run.run_id, "critical-path"]).catch(() => null);
}

function formatCriticalPath(path) {
  const phases = Object.entries(path.phase_millis)
    .filter(([, millis]) => millis >= 0.5)
    .map(([phase, millis]) => `${phase} ${formatDuration(millis)}`);
  return `${formatDuration(path.total_millis)}: ${phases.join(", ")}`;
}

function createRunFacts(run, path) {
  const times = run.task_times;
  return createFacts({
    Flow: `${formatVersion(run)} ${formatPairs(run.params)}`,
    State: createStateBadge(run),
    Mode: formatMode(run),
    Owner: run.owner,
    Windows: createProgress(run),
    "Published through": formatTime(run.published_through),
    "Live lag": formatDuration(run.lag_millis),
    Submitted: formatTime(run.submit_time),
    Duration: formatRunDuration(run),
    Snapshot: run.snapshot_id?.slice(0, 12),
    Stopped: formatTime(run.stop_time),
    "Stopped by": run.stopped_by,
    "Critical path": path && formatCriticalPath(path),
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
