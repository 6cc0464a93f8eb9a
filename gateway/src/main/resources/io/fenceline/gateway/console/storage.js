// Each user's stored bytes and quota.

import { fetchJson } from "./api.js";
import { createElement, createNote, createTable } from "./elements.js";
import { formatBytes } from "./format.js";
import { createPanel } from "./panel.js";

const getTotalBytes = (user) => user.dataset_bytes + user.result_bytes;

export function createStoragePage() {
  return createPanel("Storage", [], async () => {
    const { users } = await fetchJson(["usage"]);
    users.sort((left, right) => getTotalBytes(right) - getTotalBytes(left));
    return [
      createTable(users, {
        User: (user) => user.name,
        Datasets: (user) => formatBytes(user.dataset_bytes),
        Results: (user) => formatBytes(user.result_bytes),
        Total: (user) => formatBytes(getTotalBytes(user)),
        Quota: createQuota,
      }),
      createNote("The sizes are those of one copy. Only admins see other users."),
    ];
  });
}

function createQuota(user) {
  const [value, max] = [getTotalBytes(user), user.max_stored_bytes];
  if (max == null) return "none";
  const state = value < max ? "running" : "failed";
  return [createElement("progress", { value, max, "data-state": state }), ` ${formatBytes(max)}`];
}
