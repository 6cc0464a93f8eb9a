// Finds the OWNER:NAME@VERSION of runs.

import { fetchJson } from "./api.js";

const PAGE_SIZE = 1000;
/** A gateway numbers a version just after it has submitted the run. */
const REGISTRATION_TIMEOUT_MILLIS = 60_000;

/** Null for a flow without a version, such as one that was only previewed. */
const versionByFlowKey = new Map();

const getFlowName = (run) => `${run.owner}:${run.flow_name}`;
const getFlowKey = (run, flowId = run.flow_id) => `${getFlowName(run)}/${flowId}`;

export const findVersion = (run) => versionByFlowKey.get(getFlowKey(run));

/** Returns NAME@VERSION once `loadVersions` has found the version, or else NAME. */
export function formatVersion(run) {
  const version = findVersion(run);
  return version ? `${run.flow_name}@${version}` : run.flow_name;
}

export async function loadVersions(runs) {
  const unknownRuns = runs.filter((run) => !run.preview && !versionByFlowKey.has(getFlowKey(run)));
  await Promise.all([...Map.groupBy(unknownRuns, getFlowName).values()].map(loadVersionsOfName));
}

async function loadVersionsOfName(runs) {
  const [{ owner, flow_name: name }] = runs;
  const isUnknown = (run) => !versionByFlowKey.has(getFlowKey(run));
  let before;
  do {
    const { versions } = await fetchJson(["flows", owner, name], {
      before,
      limit: PAGE_SIZE,
    }).catch((failure) =>
      failure.code === "NOT_FOUND" ? { versions: [] } : Promise.reject(failure),
    );
    for (const { flow_id: flowId, version } of versions) {
      versionByFlowKey.set(getFlowKey(runs[0], flowId), version);
    }
    before = versions.at(-1)?.version;
  } while (before > 1 && runs.some(isUnknown));
  for (const run of runs.filter(isUnknown)) {
    if (Date.now() - Date.parse(run.submit_time) > REGISTRATION_TIMEOUT_MILLIS) {
      versionByFlowKey.set(getFlowKey(run), null);
    }
  }
}
