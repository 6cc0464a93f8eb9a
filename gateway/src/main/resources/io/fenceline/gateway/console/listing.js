// Searches and pages the runs, and groups those of one sweep.

import { fetchJson } from "./api.js";

const RUN_ID_PATTERN = /^r\d+-[0-9a-f]{20}$/;
const PAGE_GROUP_COUNT = 50;
const MAX_SCAN_RUN_COUNT = 10_000;
const FIRST_REQUEST_LIMIT = 100;
const MAX_REQUEST_LIMIT = 1000;

/**
 * Returns a page of `groups`, each the runs of one sweep or a single run, and the `before` of the
 * next page, if there is one.
 */
export async function fetchRunGroups({ search = "", owner, state, before }) {
  if (RUN_ID_PATTERN.test(search)) return { groups: [[await fetchJson(["runs", search])]] };
  const text = search.toLowerCase();
  const isMatch = (run) =>
    run.flow_name.toLowerCase().includes(text) || run.run_id.startsWith(text);
  const getGroupId = (run) => run.sweep_id ?? run.run_id;
  const groups = new Map();
  let scannedCount = 0;
  let nextBefore;
  for await (const runs of streamSimultaneousRuns({ owner, state }, before)) {
    const matches = runs.filter(isMatch);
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
