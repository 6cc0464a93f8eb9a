// A run's critical path: where the wait for its end went.

import { fetchJson } from "./api.js";
import { createElement, createNote, createTable } from "./elements.js";
import { formatDuration } from "./format.js";
import { createPanel } from "./panel.js";

const PHASE_DESCRIPTIONS = {
  submission: "compiling and checking the flow",
  queue: "waiting for a slot, or for another run with the same windows",
  dispatch: "from a lease's grant until its task starts",
  lost: "in failed or replaced attempts, and until the next one",
  inputs: "waiting for segments, bars, shared columns or an input flow",
  memory: "waiting for a worker's memory",
  throttle: "held back as long work",
  cores: "waiting for a core",
  evaluation: "computing",
  plugin: "waiting for a user's operator",
  pause: "in garbage collections, page faults and locks",
  staging: "waiting for stores",
  fsync: "waiting for the stores' disks",
  commit: "waiting for the shard to log commits",
  download: "in the owner's first download, which can be this page's",
  unknown: "without a trace",
};

export function createPathPanel(runId) {
  return createPanel("Critical path", [], async () => {
    const path = await fetchCriticalPath(await fetchJson(["runs", runId]));
    if (!path) return createNote("Only a batch run or flat-out replay that has ended has one.");
    const max = path.total_millis;
    const table = createTable(Object.entries(path.phase_millis), {
      Phase: ([phase]) => phase,
      Time: ([, millis]) => formatDuration(millis),
      Share: ([, value]) => [
        createElement("progress", { value, max, class: "wide", "data-state": "running" }),
        ` ${Math.round((100 * value) / max)}%`,
      ],
      Spent: ([phase]) => PHASE_DESCRIPTIONS[phase],
    });
    return [createNote(`${formatDuration(max)} in all. Its tasks are outlined below.`), table];
  });
}

/** Returns null for a run without one, such as a replay at a set speed. */
export async function fetchCriticalPath(run) {
  if (run.mode === "live" || run.state === "running") return null;
  return fetchJson(["runs", run.run_id, "critical-path"]).catch((failure) =>
    failure.isRetryable === false ? null : Promise.reject(failure),
  );
}
