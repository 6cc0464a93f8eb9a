// The list of datasets, and the revision timeline of one instrument.

import { fetchJson, keepExactIntegers, streamRows } from "./api.js";
import {
  createBadge,
  createElement,
  createLink,
  createNote,
  createTable,
  createTime,
  createTimeInput,
} from "./elements.js";
import { formatCount, formatDuration, formatPairs, formatTime } from "./format.js";
import { getDelayMillis, getElapsedMillis, summarizeHistory } from "./history.js";
import { collectKeys, createInstrumentControl, MAX_SCAN_ROW_COUNT } from "./instruments.js";
import { createPanel } from "./panel.js";
import { drawTimeline } from "./timeline.js";

const DEFAULT_SCAN_ROW_COUNT = 50_000_000;
const LEGEND = {
  original: "first version",
  revision: "revision",
  deletion: "cancellation",
  vintage: "older vintage",
};

export function createDatasetListPage() {
  return createPanel("Datasets", [], async () => {
    const { datasets } = await fetchJson(["datasets"]);
    if (!datasets.length) return createNote("No datasets.");
    return createTable(datasets, {
      Name: (dataset) => createLink("datasets", dataset.name),
      Owner: ({ access }) => access.owner + (access.is_private ? " (private)" : ""),
      Feed: (dataset) => (dataset.is_live ? createBadge("running", "live") : null),
      Versions: (dataset) => formatCount(dataset.row_count),
      Columns: (dataset) => dataset.columns.map((column) => column.name).join(", "),
      "First event": (dataset) => createTime(dataset.min_event_time),
      "Last event": (dataset) => createTime(dataset.max_event_time),
      Frontier: (dataset) => createTime(dataset.frontier),
    });
  });
}

export async function createDatasetPage(name) {
  const dataset = await fetchJson(["datasets", name]);
  const { control, suggestKeys } = createInstrumentControl();
  const controls = [
    control,
    createTimeInput("Events after", "from"),
    createTimeInput("Events up to", "to"),
  ];
  let keys;
  let history = {};
  async function render({ key, from, to }) {
    // This fails once a grant is revoked, which removes the versions.
    const { columns } = await fetchJson(["datasets", name]);
    keys ??= await fetchRecentKeys(dataset);
    suggestKeys(keys);
    key ??= keys[0];
    if (!key) return createNote("Enter an instrument.");
    if (!to) from ??= selectRecentStart(dataset, DEFAULT_SCAN_ROW_COUNT);
    const query = { key, from, to };
    const cacheKey = JSON.stringify(query);
    if (history.cacheKey !== cacheKey) {
      const versions = streamRows(["datasets", name, "history"], query, keepExactIntegers);
      const columnNames = columns.map((column) => column.name);
      history = { cacheKey, columnNames, summary: await summarizeHistory(versions, columnNames) };
    }
    return [describeRange(query), ...describeHistory(history.columnNames, history.summary)];
  }
  return createPanel(`Revisions in ${name}`, controls, render);
}

/** Only sealed records can be read without a key. */
async function fetchRecentKeys(dataset) {
  if (!dataset.frontier) return [];
  const query = { as_of: dataset.frontier, from: selectRecentStart(dataset, MAX_SCAN_ROW_COUNT) };
  return collectKeys(streamRows(["datasets", dataset.name, "records"], query), "symbol");
}

/** Estimates the event time after which the dataset has `rowCount` rows, if it has more. */
function selectRecentStart(dataset, rowCount) {
  if (dataset.row_count <= rowCount) return undefined;
  const end = Date.parse(dataset.max_event_time);
  const span = end - Date.parse(dataset.min_event_time);
  return formatTime(end - 1 - (span * rowCount) / dataset.row_count);
}

function describeRange({ from, to }) {
  const bounds = [from && `after ${from}`, to && `up to ${to}`].filter(Boolean).join(" and ");
  return createNote(
    bounds
      ? `Only records with events ${bounds} are counted. Enter other times to change the range.`
      : "All records of the instrument are counted.",
  );
}

function describeHistory(columnNames, { recordCount, revised, delayed }) {
  const formatValues = ({ row, isOlderVintage }) =>
    (row.deleted
      ? "cancelled"
      : formatPairs(Object.fromEntries(columnNames.map((name) => [name, row[name]])))) +
    (isOlderVintage ? " (older vintage)" : "");
  const formatShare = ({ count }) => `${formatCount(count)} of ${formatCount(recordCount)} records`;
  const lanes = revised.records.map((record) => createLane(record, formatValues));
  const firstVersions = delayed.records.map(([version]) => version);
  return [
    createSubsection("Newest revisions", [
      createNote(
        `${formatShare(revised)} were revised. The ${lanes.length} with the newest revisions are shown, by time since their first version.`,
      ),
      lanes.length ? drawTimeline(lanes, formatDuration, LEGEND) : null,
      createVersionTable(revised.records.flat(), formatValues),
    ]),
    createSubsection("Late first arrivals", [
      createNote(
        `${formatShare(delayed)} first became visible after their event time. The ${firstVersions.length} with the longest delays are shown.`,
      ),
      createVersionTable(firstVersions, formatValues),
    ]),
  ];
}

function createSubsection(title, children) {
  return createElement("div", { "aria-label": title }, createElement("h3", {}, title), children);
}

function createVersionTable(versions, formatValues) {
  if (!versions.length) return null;
  const hasLateVersions = versions.some(({ row, visibleTime }) => visibleTime !== row.known_time);
  return createTable(versions, {
    "Event time": ({ row }) => createElement("time", {}, row.event_time),
    "Record id": ({ row }) => row.record_id,
    "Known time": ({ row }) => createElement("time", {}, row.known_time),
    ...(hasLateVersions && {
      "Visible time": ({ visibleTime }) => createElement("time", {}, visibleTime),
    }),
    Delay: (version) => formatDuration(getDelayMillis(version)),
    Values: formatValues,
  });
}

function createLane(versions, formatValues) {
  const marks = versions.map((version, index) => ({
    start: getElapsedMillis(versions[0].visibleTime, version.visibleTime),
    state: getVersionState(version, index),
    title: `${version.visibleTime}: ${formatValues(version)}`,
  }));
  return { label: formatTime(versions[0].row.event_time), marks };
}

function getVersionState({ row, isOlderVintage }, index) {
  if (isOlderVintage) return "vintage";
  return row.deleted ? "deletion" : index ? "revision" : "original";
}
