package io.fenceline.ingest.importer;

import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.LiveHold;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Moves the known times of a delivery that arrives behind a frontier which live streams have
 * advanced. The streams did not see those rows, so no replay may see them earlier. Thread-safe.
 */
final class Deferral {
  static final Deferral NONE = new Deferral(Long.MAX_VALUE, Long.MIN_VALUE);

  private final long historyFrontier;
  private final long earliestTime;
  private volatile boolean isUsed;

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

  boolean isActive() {
    return historyFrontier < earliestTime;
  }

  /** Returns whether a row with {@code knownTime} is moved, or can have been moved there. */
  boolean covers(long knownTime) {
    return knownTime > historyFrontier;
  }

  boolean isDeferred(long knownTime) {
    return covers(knownTime) && knownTime < earliestTime;
  }

  /**
   * Moves the imported {@code versions} of one record past the stored ones that an earlier import
   * deferred to the same {@code earliestTime}. Their ranks add less than a second to that time.
   */
  void deferVersions(List<RowVersion> versions) {
    long firstTime =
        versions.stream()
            .filter(RowVersion::isStored)
            .mapToLong(version -> version.getKnownTime() + 1)
            .filter(time -> time <= earliestTime + Times.SECOND)
            .reduce(earliestTime, Math::max);
    List<RowVersion> imported = versions.stream().filter(version -> !version.isStored()).toList();
    long[] knownTimes = imported.stream().mapToLong(RowVersion::getKnownTime).toArray();
    deferTimes(knownTimes, knownTimes.length, firstTime);
    for (int index = 0; index < knownTimes.length; index++) {
      RowVersion version = imported.get(index);
      version.batch().knownTimes()[version.row()] = knownTimes[index];
    }
  }

  /** Keeps distinct known times distinct and in order, so that revisions keep theirs. */
  void deferRows(RecordBatch rows) {
    if (isActive()) {
      deferTimes(rows.knownTimes(), rows.rowCount(), earliestTime);
    }
  }

  private void deferTimes(long[] knownTimes, int rowCount, long firstTime) {
    long[] oldTimes =
        Arrays.stream(knownTimes, 0, rowCount).filter(this::covers).sorted().distinct().toArray();
    for (int row = 0; row < rowCount; row++) {
      int rank = Arrays.binarySearch(oldTimes, knownTimes[row]);
      if (rank >= 0 && knownTimes[row] < firstTime + rank) {
        knownTimes[row] = firstTime + rank;
        isUsed = true;
      }
    }
  }

  Optional<String> describeDeferral() {
    return isUsed
        ? Optional.of(
            "Live streams have read the dataset beyond the known times of these rows, so the rows are known from %s. With --backfill, an import keeps its known times in a new generation"
                .formatted(Times.format(earliestTime)))
        : Optional.empty();
  }
}
