// The list of datasets, and the revision timeline of one instrument.

import { fetchJson, fetchRows } from "./api.js";
import {
  createBadge,
  createInput,
  createLink,
  createNote,
  createPanel,
  createTable,
} from "./elements.js";
import { formatCount, formatDuration, formatPairs, formatTime } from "./format.js";
import { drawTimeline } from "./plot.js";

const MAX_VERSION_COUNT = 50_000;
const MAX_RECORD_COUNT = 30;
const DEFAULT_SCAN_ROW_COUNT = 2_000_000;
const LEGEND = { original: "first version", revision: "revision", deletion: "cancellation" };

export function createDatasetListPage() {
  return createPanel("Datasets", [], async (_, scheduleRefresh) => {
    const { datasets } = await fetchJson(["datasets"]);
    scheduleRefresh();
    if (!datasets.length) return createNote("No datasets.");
    return createTable(datasets, {
      Name: (dataset) => createLink("datasets", dataset.name),
      Feed: (dataset) => (dataset.is_live ? createBadge("running", "live") : null),
      Versions: (dataset) => formatCount(dataset.row_count),
      Columns: (dataset) => dataset.columns.map((column) => column.name).join(", "),
      "First event": (dataset) => formatTime(dataset.min_event_time),
      "Last event": (dataset) => formatTime(dataset.max_event_time),
      Frontier: (dataset) => formatTime(dataset.frontier),
    });
  });
}

export async function createDatasetPage(name) {
  const dataset = await fetchJson(["datasets", name]);
  const controls = [
    createInput("Instrument", "key"),
    createInput("Events after", "from", { value: selectDefaultStart(dataset) }),
    createInput("Events up to", "to"),
  ];
  return createPanel(`Revisions in ${name}`, controls, async ({ key, from, to }) => {
    if (!key.value) return createNote("Enter an instrument.");
    const query = { key: key.value, from: from.value, to: to.value };
    return describeRevisions(
      dataset,
      await fetchRows(["datasets", name, "history"], query, MAX_VERSION_COUNT),
    );
  });
}

/** Limits the first query on a large dataset to its most recent part. */
function selectDefaultStart(dataset) {
  if (dataset.row_count <= DEFAULT_SCAN_ROW_COUNT) return "";
  const end = Date.parse(dataset.max_event_time);
  return formatTime(
    end - ((end - Date.parse(dataset.min_event_time)) * DEFAULT_SCAN_ROW_COUNT) / dataset.row_count,
  );
}

function describeRevisions(dataset, versions) {
  const records = [
    ...Map.groupBy(versions, (version) => `${version.event_time} ${version.record_id}`).values(),
  ];
  const revised = records.filter((record) => record.length > 1);
  const shown = revised.slice(-MAX_RECORD_COUNT);
  const scope = versions.length === MAX_VERSION_COUNT ? "the first " : "";
  const summary = createNote(
    `${formatCount(revised.length)} of ${scope}${formatCount(records.length)} records were revised. The last ${shown.length} are shown, by time since their first version.`,
  );
  if (!shown.length) return summary;
  const formatValues = (version) =>
    version.deleted
      ? "cancelled"
      : formatPairs(Object.fromEntries(dataset.columns.map(({ name }) => [name, version[name]])));
  const table = createTable(shown.flat(), {
    "Event time": (version) => version.event_time,
    "Record id": (version) => version.record_id,
    "Known time": (version) => version.known_time,
    Delay: (version) =>
      formatDuration(Date.parse(version.known_time) - Date.parse(version.event_time)),
    Values: formatValues,
  });
  return [
    summary,
    drawTimeline(
      shown.map((record) => createLane(record, formatValues)),
      formatDuration,
      LEGEND,
    ),
    table,
  ];
}

function createLane(versions, formatValues) {
  const marks = versions.map((version, index) => ({
    start: Date.parse(version.known_time) - Date.parse(versions[0].known_time),
    state: version.deleted ? "deletion" : index ? "revision" : "original",
    title: `${version.known_time}: ${formatValues(version)}`,
  }));
  return { label: formatTime(versions[0].event_time), marks };
}
