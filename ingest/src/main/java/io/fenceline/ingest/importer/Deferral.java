package io.fenceline.ingest.importer;

import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.LiveHold;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * Moves the known times of a delivery that arrives behind a frontier which live streams have
 * advanced. The streams did not see those rows, so no replay may see them earlier. Immutable.
 */
final class Deferral {
  static final Deferral NONE = new Deferral(Long.MAX_VALUE, Long.MIN_VALUE);

  private final long historyFrontier;
  private final long earliestTime;

  /** Moves the known times after {@code historyFrontier} to at least {@code earliestTime}. */
  Deferral(long historyFrontier, long earliestTime) {
    this.historyFrontier = historyFrontier;
    this.earliestTime = earliestTime;
  }

  /** {@code margin} is the time that the import may take before a moving frontier passes it. */
  static Deferral create(DatasetInfo dataset, List<LiveHold> holds, Duration margin) {
    return holds.stream()
        .filter(hold ->
            hold.datasetName().equals(dataset.name()) && hold.explainsFrontier(dataset.frontier()))
        .findFirst()
        .map(hold ->
            new Deferral(
                hold.historyFrontier(),
                dataset.frontier() + (dataset.isLive() ? margin.toNanos() : 1)))
        .orElse(NONE);
  }

  long getEarliestTime() {
    return earliestTime;
  }

  boolean isActive() {
    return historyFrontier < earliestTime;
  }

  /** Returns whether a row with {@code knownTime} is moved, or can have been moved there. */
  boolean covers(long knownTime) {
    return knownTime > historyFrontier;
  }

  /** Keeps distinct known times distinct and in order, so that revisions keep theirs. */
  void deferRows(RecordBatch rows) {
    if (!isActive()) {
      return;
    }
    long[] knownTimes = rows.knownTimes();
    int rowCount = rows.rowCount();
    long[] oldTimes =
        Arrays.stream(knownTimes, 0, rowCount).filter(this::covers).sorted().distinct().toArray();
    for (int row = 0; row < rowCount; row++) {
      int rank = Arrays.binarySearch(oldTimes, knownTimes[row]);
      if (rank >= 0 && knownTimes[row] < earliestTime + rank) {
        knownTimes[row] = earliestTime + rank;
      }
    }
  }

  /** Returns the note for an import that has moved known times. */
  String describeDeferral() {
    return isActive()
        ? "Live streams have read the dataset beyond the known times of these rows, so the rows are known from %s. To keep the files' known times, undo this import with `dataset revert`, and then import with --backfill"
            .formatted(Times.format(earliestTime))
        : "Some rows revise rows that live streams made known later than their files did, so they are known just after those";
  }
}
