// Selects the notable records of an instrument's history, in memory that does not grow with it.

const MAX_RECORD_COUNT = 30;

/** `Date.parse` alone would drop the digits below a millisecond. */
function parseNanos(time) {
  const fraction = time.match(/\.(\d+)/)?.[1] ?? "";
  const wholeMillis = Date.parse(time.replace(/\.\d+/, ""));
  return BigInt(wholeMillis) * 1_000_000n + BigInt(fraction.padEnd(9, "0"));
}

export const getElapsedMillis = (start, end) => Number(parseNanos(end) - parseNanos(start)) / 1e6;

export const getDelayMillis = ({ row, visibleTime }) => getElapsedMillis(row.event_time, visibleTime);

/**
 * Reads `rows`, which are sorted by event time, record id and visible time. A record is the array of
 * its versions in the order of their arrival. Ranks the revised records by the arrival of their
 * current version, and the delayed ones by the delay of their first.
 */
export async function summarizeHistory(rows, columnNames) {
  const timeName = columnNames.includes("visible_time") ? "__visible_time__" : "visible_time";
  const revised = new Ranking();
  const delayed = new Ranking();
  let recordCount = 0;
  for await (const recordRows of groupVersions(rows)) {
    recordCount++;
    const record = recordRows.map((row) => ({ row, visibleTime: row[timeName] ?? row.known_time }));
    if (record.length > 1) {
      const current = orderVersions(record);
      revised.addRecord(record, parseNanos(current.visibleTime));
    }
    const delayMillis = getDelayMillis(record[0]);
    if (delayMillis > 0) delayed.addRecord(record, delayMillis);
  }
  return { recordCount, revised, delayed };
}

/**
 * Sorts the versions that arrived together by known time, and sets `isOlderVintage` on each that
 * arrived after one with a greater known time. Returns the current version.
 */
function orderVersions(record) {
  record.sort(
    (left, right) =>
      getElapsedMillis(right.visibleTime, left.visibleTime) ||
      getElapsedMillis(right.row.known_time, left.row.known_time),
  );
  let [current] = record;
  for (const version of record) {
    version.isOlderVintage = getElapsedMillis(current.row.known_time, version.row.known_time) < 0;
    if (!version.isOlderVintage) current = version;
  }
  return current;
}

async function* groupVersions(versions) {
  let record = [];
  for await (const version of versions) {
    const [first = version] = record;
    if (version.event_time !== first.event_time || version.record_id !== first.record_id) {
      yield record;
      record = [];
    }
    record.push(version);
  }
  if (record.length) yield record;
}

/** Counts records and keeps those with the highest scores, highest first. A later one wins a tie. */
class Ranking {
  count = 0;
  #entries = [];

  get records() {
    return this.#entries.map((entry) => entry.record);
  }

  addRecord(record, score) {
    this.count++;
    const index = this.#entries.findLastIndex((entry) => entry.score > score) + 1;
    this.#entries.splice(index, 0, { record, score });
    this.#entries.splice(MAX_RECORD_COUNT);
  }
}
