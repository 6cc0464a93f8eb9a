// Selects the notable records of an instrument's history, in memory that does not grow with it.

const MAX_RECORD_COUNT = 30;

/** `Date.parse` alone would drop the digits below a millisecond. */
function parseNanos(time) {
  const fraction = time.match(/\.(\d+)/)?.[1] ?? "";
  const wholeMillis = Date.parse(time.replace(/\.\d+/, ""));
  return BigInt(wholeMillis) * 1_000_000n + BigInt(fraction.padEnd(9, "0"));
}

export const getElapsedMillis = (start, end) => Number(parseNanos(end) - parseNanos(start)) / 1e6;

export const getDelayMillis = (version) => getElapsedMillis(version.event_time, version.known_time);

/**
 * Reads `versions`, which are sorted by event time, record id and known time. A record is the array
 * of its versions. Ranks the revised ones by their last known time, and the delayed ones by delay.
 */
export async function summarizeHistory(versions) {
  const revised = new Ranking();
  const delayed = new Ranking();
  let recordCount = 0;
  for await (const record of groupVersions(versions)) {
    recordCount++;
    if (record.length > 1) revised.addRecord(record, parseNanos(record.at(-1).known_time));
    const delayMillis = getDelayMillis(record[0]);
    if (delayMillis > 0) delayed.addRecord(record, delayMillis);
  }
  return { recordCount, revised, delayed };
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
