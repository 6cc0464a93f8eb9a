package io.fenceline.ingest.feed;

import io.fenceline.core.record.RecordBatch;

/** Identifies a record. A feed's revision without a record id has the id 0. */
record RecordKey(String key, long eventTime, long recordId) {
  static RecordKey of(RecordBatch rows, int row) {
    long recordId = rows.recordIds()[row];
    return new RecordKey(
        rows.getKey(row),
        rows.eventTimes()[row],
        recordId == RecordBatch.NO_RECORD_ID ? 0 : recordId);
  }
}
