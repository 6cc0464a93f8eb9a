package io.fenceline.ingest.feed;

import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.ingest.mapping.PeriodLengths;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Finds a row of one feed batch that would revise a period of another length. Immutable. */
final class PeriodCheck {
  private final Map<RecordKey, String> periodsByRecord = new HashMap<>();

  PeriodCheck(RecordBatch batch) {
    for (int row = 0; row < batch.rowCount(); row++) {
      String period = PeriodLengths.findPeriodName(batch, row);
      if (period != null) {
        periodsByRecord.put(RecordKey.of(batch, row), period);
      }
    }
  }

  /** The rows of a batch are all periods, or none is. */
  static boolean isNeeded(RecordBatch batch) {
    return PeriodLengths.findPeriodName(batch, 0) != null;
  }

  Optional<String> findError(RecordBatch stored) {
    return IntStream.range(0, stored.rowCount())
        .boxed()
        .flatMap(row -> compareRow(stored, row).stream())
        .findFirst();
  }

  private Optional<String> compareRow(RecordBatch stored, int row) {
    RecordKey key = RecordKey.of(stored, row);
    return Optional.ofNullable(periodsByRecord.get(key))
        .flatMap(period -> PeriodLengths.findConflict(period, stored, row))
        .map(reason ->
            "Key '%s' at event_time %s %s"
                .formatted(key.key(), Times.format(key.eventTime()), reason));
  }
}
