// Searches and pages the runs, and groups those of one sweep.

import { fetchJson } from "./api.js";
import { selectMatches } from "./search.js";
import { getStateName } from "./status.js";

const RUN_ID_PATTERN = /^r\d+-[0-9a-f]{20}$/;
const PAGE_GROUP_COUNT = 50;
const MAX_SCAN_RUN_COUNT = 10_000;
const FIRST_REQUEST_LIMIT = 100;
const MAX_REQUEST_LIMIT = 1000;
/** A repeated submission can add the rest of a sweep's runs later. */
const MAX_SWEEP_SPAN_MILLIS = 3_600_000;
const SWEEP_SUBMISSION_MILLIS = 60_000;

const sizeBySweepId = new Map();

/**
 * Returns a page of `groups`, each the runs of one sweep or a single run, and the `before` of the
 * next page, if there is one.
 */
export async function fetchRunGroups({ search = "", owner, state, before }) {
  if (RUN_ID_PATTERN.test(search)) return { groups: [[await fetchJson(["runs", search])]] };
  // The gateway selects an owner by the whole name, and lists a stopped run as succeeded.
  const isWholeName = owner && (await fetchJson(["runs"], { owner, limit: 1 })).runs.length > 0;
  const filter = { owner: isWholeName && owner, state: state === "stopped" ? "succeeded" : state };
  const isSelected = (run) =>
    (!state || getStateName(run) === state) &&
    (!owner || run.owner.toLowerCase().includes(owner.toLowerCase()));
  const getGroupId = (run) => run.sweep_id ?? run.run_id;
  const groups = new Map();
  let scannedCount = 0;
  let nextBefore;
  for await (const runs of streamSimultaneousRuns(filter, before)) {
    const matches = await selectMatches(runs.filter(isSelected), search);
    const addsGroup = matches.some((run) => !groups.has(getGroupId(run)));
    if ((addsGroup && groups.size >= PAGE_GROUP_COUNT) || scannedCount >= MAX_SCAN_RUN_COUNT) {
      return { groups: [...groups.values()], nextBefore };
    }
    for (const run of matches) {
      if (!groups.has(getGroupId(run))) groups.set(getGroupId(run), []);
      groups.get(getGroupId(run)).push(run);
    }
    scannedCount += runs.length;
    nextBefore = runs[0].submit_time;
  }
  return { groups: [...groups.values()] };
}

/** Returns all runs of the sweep of `run`. The times bound the gateway's scan. */
export async function fetchSweepRuns(run) {
  if (!run.sweep_id) return [await fetchJson(["runs", run.run_id])];
  const [after, before] = [-1, 1].map((sign) =>
    new Date(Date.parse(run.submit_time) + sign * MAX_SWEEP_SPAN_MILLIS).toISOString(),
  );
  const query = { owner: run.owner, sweep_id: run.sweep_id, after, before };
  return (await fetchJson(["runs"], { ...query, limit: MAX_REQUEST_LIMIT })).runs;
}

export async function fetchSweepSize(run) {
  const size = sizeBySweepId.get(run.sweep_id) ?? (await fetchSweepRuns(run)).length;
  if (Date.now() - Date.parse(run.submit_time) > SWEEP_SUBMISSION_MILLIS) {
    sizeBySweepId.set(run.sweep_id, size);
  }
  return size;
}

/** Yields the runs of each submit time together, because `before` cannot separate them. */
async function* streamSimultaneousRuns(filter, before) {
  for (let limit = FIRST_REQUEST_LIMIT; ; limit = MAX_REQUEST_LIMIT) {
    const { runs } = await fetchJson(["runs"], { ...filter, before, limit });
    const batches = [...Map.groupBy(runs, (run) => run.submit_time).values()];
    if (runs.length < limit) return yield* batches;
    // The limit may have cut the last batch, so the next request reads it again.
    if (batches.length > 1 || limit < MAX_REQUEST_LIMIT) batches.pop();
    yield* batches;
    before = batches.at(-1)?.[0].submit_time ?? before;
  }
}
