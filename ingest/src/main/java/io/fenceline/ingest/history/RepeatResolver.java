package io.fenceline.ingest.history;

import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.LongRange;
import io.fenceline.ingest.history.StoredRecords.Identity;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  /**
   * The rows [fromRow, toRow) of a partition, all of one key, and the stored rows at their times.
   */
  private record KeyRows(String key, int fromRow, int toRow, List<Identity> stored) {
    Object2LongOpenHashMap<Identity> createMap() {
      return new Object2LongOpenHashMap<>(toRow - fromRow + stored.size(), Hash.FAST_LOAD_FACTOR);
    }
  }

  private record Repeat(int row, long earlierOrdinal) {}

  private static final long STORED_ORDINAL = -1;

  private final Policy policy;
  private final StoredRecords storedRecords;
  private final LongFunction<String> locator;

  /** {@code locator} names the file and line of an ordinal. */
  RepeatResolver(Policy policy, StoredRecords storedRecords, LongFunction<String> locator) {
    this.policy = policy;
    this.storedRecords = storedRecords;
    this.locator = locator;
  }

  boolean acceptsAllRows() {
    return policy == Policy.ACCEPT_AS_REVISION;
  }

  /**
   * Refuses the first repeat in append order, or assigns record ids in place. The rows of one key
   * are consecutive, and those with equal event times are in append order.
   */
  void resolveRepeats(RecordBatch partition) {
    switch (policy) {
      case ACCEPT_AS_REVISION -> {}
      case NUMBER_AS_RECORD -> numberRecords(partition);
      case REFUSE_AS_AMBIGUOUS -> refuseRepeats(partition, false);
      case REFUSE_DELAYED_REVISION -> refuseRepeats(partition, true);
    }
  }

  private void numberRecords(RecordBatch partition) {
    IntStream.range(0, partition.rowCount())
        .filter(row -> partition.deleted()[row])
        .boxed()
        .min(Comparator.comparingLong(row -> partition.ordinals()[row]))
        .ifPresent(row -> {
          throw createError(
              partition,
              row,
              "is a deletion, but with --repeats records no record id says which record it cancels");
        });
    groupByKey(partition).forEach(rows -> numberRecords(partition, rows));
  }

  private static void numberRecords(RecordBatch partition, KeyRows rows) {
    var nextRecordIds = rows.createMap();
    for (Identity stored : rows.stored()) {
      nextRecordIds.mergeLong(
          new Identity(stored.eventTime(), 0), stored.recordId() + 1, Math::max);
    }
    for (int row = rows.fromRow(); row < rows.toRow(); row++) {
      partition.recordIds()[row] =
          nextRecordIds.addTo(new Identity(partition.eventTimes()[row], 0), 1);
    }
  }

  private void refuseRepeats(RecordBatch partition, boolean hasRecordIds) {
    groupByKey(partition).stream()
        .map(rows -> findFirstRepeat(partition, rows, hasRecordIds))
        .filter(Objects::nonNull)
        .min(Comparator.comparingLong(repeat -> partition.ordinals()[repeat.row()]))
        .ifPresent(repeat -> {
          throw createError(
              partition, repeat.row(), describeRepeat(repeat.earlierOrdinal(), hasRecordIds));
        });
  }

  private static @Nullable Repeat findFirstRepeat(
      RecordBatch partition, KeyRows rows, boolean hasRecordIds) {
    var ordinals = rows.createMap();
    ordinals.defaultReturnValue(Long.MIN_VALUE);
    for (Identity stored : rows.stored()) {
      ordinals.put(hasRecordIds ? stored : new Identity(stored.eventTime(), 0), STORED_ORDINAL);
    }
    Repeat first = null;
    for (int row = rows.fromRow(); row < rows.toRow(); row++) {
      long ordinal = partition.ordinals()[row];
      // Without a record id column, every record id of the partition is 0.
      var identity = new Identity(partition.eventTimes()[row], partition.recordIds()[row]);
      long earlierOrdinal = ordinals.put(identity, ordinal);
      if (earlierOrdinal != Long.MIN_VALUE
          && (first == null || ordinal < partition.ordinals()[first.row()])) {
        first = new Repeat(row, earlierOrdinal);
      }
    }
    return first;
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

  private List<KeyRows> groupByKey(RecordBatch partition) {
    List<KeyRows> groups = new ArrayList<>();
    int[] keyCodes = partition.keyCodes();
    int fromRow = 0;
    for (int row = 1; row <= partition.rowCount(); row++) {
      if (row == partition.rowCount() || keyCodes[row] != keyCodes[fromRow]) {
        groups.add(new KeyRows(partition.getKey(fromRow), fromRow, row, List.of()));
        fromRow = row;
      }
    }
    StoredRecords candidates =
        storedRecords.selectRange(LongRange.of(partition.eventTimes(), 0, partition.rowCount()));
    return candidates.segments().isEmpty() ? groups : addStoredRows(partition, groups, candidates);
  }

  private static List<KeyRows> addStoredRows(
      RecordBatch partition, List<KeyRows> groups, StoredRecords candidates) {
    Map<String, LongSet> eventTimesByKey = new HashMap<>();
    for (KeyRows rows : groups) {
      eventTimesByKey.put(
          rows.key(),
          new LongOpenHashSet(
              partition.eventTimes(), rows.fromRow(), rows.toRow() - rows.fromRow()));
    }
    Map<String, List<Identity>> storedByKey = candidates.findIdentities(eventTimesByKey);
    return groups.stream()
        .map(rows ->
            new KeyRows(
                rows.key(),
                rows.fromRow(),
                rows.toRow(),
                storedByKey.getOrDefault(rows.key(), List.of())))
        .toList();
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
