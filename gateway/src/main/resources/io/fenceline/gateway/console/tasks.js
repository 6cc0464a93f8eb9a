// The timeline of a run's leases, and the zombie writes that were rejected.

import { fetchJson } from "./api.js";
import { createNote, createTable, createTime } from "./elements.js";
import { formatDuration } from "./format.js";
import { createPanel } from "./panel.js";
import { fetchCriticalPath } from "./path.js";
import { drawTimeline } from "./timeline.js";

const LEGEND = {
  running: "lease held",
  completed: "committed",
  revoked: "revoked or expired",
  rejected: "failure or rejected zombie write",
};

export function createTaskPanel(runId) {
  return createPanel("Tasks", [], async () => {
    const [{ attempts }, path] = await Promise.all([
      fetchJson(["runs", runId, "attempts"]),
      fetchJson(["runs", runId]).then(fetchCriticalPath),
    ]);
    const pathTokens = new Set(path?.fence_tokens);
    const started = attempts
      .filter((attempt) => attempt.start_time)
      .map((attempt) => ({ ...attempt, isCritical: pathTokens.has(attempt.fence_token) }));
    if (!started.length) return createNote("No recorded task attempts.");
    const origin = Math.min(...started.map(getStartMillis));
    const lanes = [...Map.groupBy(started, (attempt) => attempt.worker_id)]
      .sort(([left], [right]) => left.localeCompare(right, "en", { numeric: true }))
      .flatMap(([workerId, workerAttempts]) => packLanes(workerId, workerAttempts));
    return [
      drawTimeline(lanes, (time) => formatDuration(time - origin), LEGEND),
      createRejectionTable(attempts),
    ];
  });
}

const getStartMillis = (attempt) => Date.parse(attempt.start_time);

/** Gives concurrent attempts separate lanes. */
function packLanes(workerId, attempts) {
  const lanes = [];
  for (const attempt of attempts.toSorted(
    (left, right) => getStartMillis(left) - getStartMillis(right),
  )) {
    const marks = createMarks(attempt);
    let lane = lanes.find((candidate) => candidate.end <= marks[0].start);
    if (!lane) {
      lane = { label: lanes.length ? "" : workerId, marks: [] };
      lanes.push(lane);
    }
    lane.end = marks[0].end;
    lane.marks.push(...marks);
  }
  return lanes;
}

function createMarks(attempt) {
  const name = `Task ${attempt.task_id}, fence token ${attempt.fence_token}`;
  const lease = {
    start: getStartMillis(attempt),
    end: attempt.end_time ? Date.parse(attempt.end_time) : Date.now(),
    state: attempt.outcome,
    isOutlined: attempt.isCritical,
    title: `${name}: ${attempt.outcome} ${attempt.detail}`,
  };
  const rejections = attempt.rejected_writes.map((write) => ({
    start: Date.parse(write.time),
    state: "rejected",
    title: `${name}: ${write.operation} rejected`,
  }));
  return [lease, ...rejections];
}

function createRejectionTable(attempts) {
  const writes = attempts.flatMap((attempt) =>
    attempt.rejected_writes.map((write) => ({ ...attempt, ...write })),
  );
  if (!writes.length) return null;
  return createTable(writes, {
    "Rejected write": (write) => write.operation,
    Worker: (write) => write.worker_id,
    Task: (write) => write.task_id,
    "Stale fence token": (write) => write.fence_token,
    Time: (write) => createTime(write.time),
  });
}
