package io.fenceline.ingest.kafka;

import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.ingest.feed.RecordNumbering;
import io.fenceline.ingest.mapping.EpochOutliers;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The checks of decoded rows that depend on other records, which bisection separates from them.
 *
 * @param seenFields the selected fields that earlier records had
 * @param isFirstBatch whether the source has stored no row yet
 * @param sampleEventTimes decodes the event times of the poll's first records
 */
record KafkaRowChecks(
    DatasetInfo dataset,
    Set<String> seenFields,
    boolean isFirstBatch,
    Supplier<LongStream> sampleEventTimes) {

  /** Returns why the dataset cannot take a row. A failure of {@code findRepeats} is thrown. */
  Optional<FencelineException> findError(
      RecordBatch batch, Supplier<@Nullable Repeats> findRepeats) {
    boolean lacksRecordIds = batch.recordIds()[0] == RecordBatch.NO_RECORD_ID;
    Repeats repeats = lacksRecordIds ? findRepeats.get() : null;
    try {
      Arrays.stream(batch.eventTimes(), 0, batch.rowCount())
          .filter(EpochOutliers::isNearEpoch)
          .findFirst()
          .ifPresent(this::checkEpochTime);
      if (lacksRecordIds) {
        checkNumbering(batch, repeats);
      }
      return Optional.empty();
    } catch (FencelineException e) {
      return Optional.of(e);
    }
  }

  private void checkNumbering(RecordBatch batch, @Nullable Repeats repeats) {
    if (repeats == null && seenFields.contains(ReadOptions.RECORD_ID)) {
      throw new FencelineException(
          ErrorCode.INVALID_INPUT, "the field 'record_id' is missing, which earlier records had");
    }
    if (RecordNumbering.requireRepeats(repeats, dataset.name()) == Repeats.RECORDS) {
      var _ = RecordNumbering.numberRows(batch);
    }
  }

  private void checkEpochTime(long time) {
    boolean isOutlier =
        dataset.statistics().rowCount() == 0
            ? hasDistantSample()
            : EpochOutliers.isDistant(dataset.statistics().minEventTime());
    if (isOutlier) {
      // Without one plausible record, a wrong --time-unit could skip the whole topic.
      throw new FencelineException(
          isFirstBatch && !hasDistantSample()
              ? ErrorCode.INVALID_ARGUMENT
              : ErrorCode.INVALID_INPUT,
          "the event time is %s, but the other times are decades later. It is a placeholder, or not in the unit of --time-unit"
              .formatted(Times.format(time)));
    }
  }

  private boolean hasDistantSample() {
    return sampleEventTimes.get().filter(time -> !EpochOutliers.isNearEpoch(time)).min().stream()
        .anyMatch(EpochOutliers::isDistant);
  }
}
