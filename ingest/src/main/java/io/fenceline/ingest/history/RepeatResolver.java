package io.fenceline.ingest.history;

import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;

/**
 * Applies the rule on repeated identities to one event time partition, which holds all the rows
 * that can repeat each other, and to the stored rows of its range. Thread-safe.
 */
final class RepeatResolver {
  /** What the import does with a row that has the identity of another. */
  enum Policy {
    ACCEPT_AS_REVISION,
    NUMBER_AS_RECORD,
    REFUSE_AS_AMBIGUOUS,
    REFUSE_DELAYED_REVISION;

    static Policy select(ImportRules rules, boolean hasRecordIds) {
      if (hasRecordIds) {
        return rules.knownDelayNanos() == null ? ACCEPT_AS_REVISION : REFUSE_DELAYED_REVISION;
      }
      if (rules.repeats() == null) {
        return REFUSE_AS_AMBIGUOUS;
      }
      return rules.repeats() == Repeats.RECORDS ? NUMBER_AS_RECORD : ACCEPT_AS_REVISION;
    }
  }

  private record Identity(String key, long eventTime, long recordId) {
    static Identity of(RecordBatch batch, int row, boolean hasRecordId) {
      return new Identity(
          batch.getKey(row), batch.eventTimes()[row], hasRecordId ? batch.recordIds()[row] : 0);
    }
  }

  private static final long STORED_ORDINAL = -1;

  private final Policy policy;
  private final List<SegmentRef> storedSegments;
  private final SegmentLoader loader;
  private final LongFunction<String> locator;

  /** {@code locator} names the file and line of an ordinal. */
  RepeatResolver(
      Policy policy,
      List<SegmentRef> storedSegments,
      SegmentLoader loader,
      LongFunction<String> locator) {
    this.policy = policy;
    this.storedSegments = storedSegments;
    this.loader = loader;
    this.locator = locator;
  }

  boolean acceptsAllRows() {
    return policy == Policy.ACCEPT_AS_REVISION;
  }

  /** Refuses a repeat, or assigns record ids in place. Equal event times are in append order. */
  void resolveRepeats(RecordBatch partition) {
    switch (policy) {
      case ACCEPT_AS_REVISION -> {}
      case NUMBER_AS_RECORD -> numberRecords(partition);
      case REFUSE_AS_AMBIGUOUS -> refuseRepeats(partition, false);
      case REFUSE_DELAYED_REVISION -> refuseRepeats(partition, true);
    }
  }

  private void numberRecords(RecordBatch partition) {
    var nextRecordIds = new Object2LongOpenHashMap<Identity>(partition.rowCount());
    visitStoredRows(
        partition,
        (stored, row) ->
            nextRecordIds.mergeLong(
                Identity.of(stored, row, false), stored.recordIds()[row] + 1, Math::max));
    for (int row = 0; row < partition.rowCount(); row++) {
      if (partition.deleted()[row]) {
        throw createError(
            partition,
            row,
            "is a deletion, but with --repeats records no record id says which record it cancels");
      }
      partition.recordIds()[row] = nextRecordIds.addTo(Identity.of(partition, row, false), 1);
    }
  }

  private void refuseRepeats(RecordBatch partition, boolean hasRecordIds) {
    var ordinals = new Object2LongOpenHashMap<Identity>(partition.rowCount());
    ordinals.defaultReturnValue(Long.MIN_VALUE);
    visitStoredRows(
        partition,
        (stored, row) -> ordinals.put(Identity.of(stored, row, hasRecordIds), STORED_ORDINAL));
    for (int row = 0; row < partition.rowCount(); row++) {
      long earlierOrdinal =
          ordinals.put(Identity.of(partition, row, hasRecordIds), partition.ordinals()[row]);
      if (earlierOrdinal != Long.MIN_VALUE) {
        throw createError(partition, row, describeRepeat(earlierOrdinal, hasRecordIds));
      }
    }
  }

  private String describeRepeat(long earlierOrdinal, boolean hasRecordIds) {
    String earlierRow =
        earlierOrdinal == STORED_ORDINAL ? "a row of the dataset" : locator.apply(earlierOrdinal);
    return hasRecordIds
        ? ("is a revision of %s. --known-delay would date it as early as its original; revisions"
                + " need a --known-time column")
            .formatted(earlierRow)
        : ("repeats %s. Say what a repeat is with --repeats revisions or --repeats records, or name"
                + " a --record-id column")
            .formatted(earlierRow);
  }

  private void visitStoredRows(RecordBatch partition, BiConsumer<RecordBatch, Integer> visitor) {
    var range = Arrays.stream(partition.eventTimes(), 0, partition.rowCount()).summaryStatistics();
    for (SegmentRef segment : storedSegments) {
      if (segment.statistics().overlapsEventTimes(range.getMin() - 1, range.getMax())) {
        RecordBatch stored = loader.load(segment).readBatch();
        for (int row = 0; row < stored.rowCount(); row++) {
          long eventTime = stored.eventTimes()[row];
          if (eventTime >= range.getMin() && eventTime <= range.getMax()) {
            visitor.accept(stored, row);
          }
        }
      }
    }
  }

  private FencelineException createError(RecordBatch partition, int row, String reason) {
    return new FencelineException(
        ErrorCode.INVALID_INPUT,
        "%s: key '%s' at event_time %s %s"
            .formatted(
                locator.apply(partition.ordinals()[row]),
                partition.getKey(row),
                Times.format(partition.eventTimes()[row]),
                reason));
  }
}
