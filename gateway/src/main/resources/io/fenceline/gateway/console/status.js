// Shows a run's state, on its page and in the list.

import { createBadge, createElement } from "./elements.js";
import { formatCount, formatDuration } from "./format.js";

export const getStateName = (run) => (run.stop_time ? "stopped" : run.state);
export const createStateBadge = (run) => createBadge(getStateName(run));
export const formatMode = (run) => (run.preview ? "preview" : run.on_seal ? "on seal" : run.mode);

export function createProgress({ published_window_count: value, window_count: max, state }) {
  return [
    createElement("progress", { value, max, "data-state": state }),
    ` ${formatCount(value)} / ${formatCount(max)}`,
  ];
}

export function createStateCounts(runs) {
  return [...Map.groupBy(runs, getStateName)].map(([state, { length }]) => [
    createBadge(state, `${formatCount(length)} ${state}`),
    " ",
  ]);
}

export const getRunMillis = (run) =>
  run.finish_time && Date.parse(run.finish_time) - Date.parse(run.submit_time);

export const formatRunDuration = (run) => formatDuration(getRunMillis(run));
