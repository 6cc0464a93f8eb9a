// Node health: one cell for each node, and a table only of those that need attention.

import { fetchJson } from "./api.js";
import {
  createBadge,
  createElement,
  createFacts,
  createParameterLink,
  createTable,
  createWarnings,
} from "./elements.js";
import { formatBytes, formatCount } from "./format.js";
import { createPanel } from "./panel.js";

const ROLES = ["coordinator", "store", "gateway", "worker"];

export function createClusterPage() {
  async function render({ node: selectedId }) {
    const status = await fetchJson(["cluster"]);
    const unhealthy = status.nodes.filter((node) => node.state !== "up");
    return [
      createCounters(status),
      createWarnings(status.warnings),
      ROLES.map((role) =>
        createNodeGrid(
          role,
          status.nodes.filter((node) => node.role === role),
        ),
      ),
      status.nodes.filter((node) => node.id === selectedId).map(describeNode),
      unhealthy.length ? [createElement("h3", {}, "Not up"), createNodeTable(unhealthy)] : null,
    ];
  }
  // The status is slow exactly while nodes fail.
  return createPanel("Cluster", [], render, { isPaced: false });
}

function createCounters(status) {
  return createFacts({
    "Active runs": formatCount(status.active_run_count),
    Commits: formatCount(status.commit_count),
    "Published windows": formatCount(status.published_window_count),
    "Rejected zombie writes": formatCount(status.stale_token_rejection_count),
    "Hash mismatches": formatCount(status.hash_mismatch_count),
    Staged: formatBytes(status.staged_bytes),
    ...(status.backup_age_seconds != null && { "Backup age": `${status.backup_age_seconds} s` }),
    ...(status.object_store && { "In the object store": formatBytes(status.object_store.object_bytes) }),
  });
}

function createNodeGrid(role, nodes) {
  const cells = nodes.map((node) => {
    const title = `${node.id}: ${node.state}, ${node.lease_count} leases`;
    const isIdle = role === "worker" && !node.lease_count;
    const attributes = { title, "data-state": node.state, class: isIdle ? "idle" : "" };
    return createParameterLink(null, { node: node.id }, attributes);
  });
  const upCount = nodes.filter((node) => node.state === "up").length;
  return [
    createElement("h3", {}, `${role}s: ${upCount} of ${nodes.length} up`),
    createElement("div", { class: "nodes" }, cells),
  ];
}

function describeNode(node) {
  const metrics = Object.entries(node.metrics).map(([name, value]) => [
    name,
    name.endsWith("_bytes") ? formatBytes(value) : formatCount(value),
  ]);
  return [
    createElement("h3", {}, node.id),
    createFacts(Object.fromEntries(metrics)),
    createNodeTable([node]),
  ];
}

function createNodeTable(nodes) {
  return createTable(nodes, {
    Node: (node) => node.id,
    State: (node) => createBadge(node.state),
    Address: (node) => node.address,
    "Failure domain": (node) => node.failure_domain,
    Leases: (node) => node.lease_count,
    Leads: (node) => node.led_groups.join(", "),
  });
}
