package io.fenceline.coordinator.catalog;

import io.fenceline.protocol.catalog.RepeatRule;
import io.fenceline.protocol.catalog.StagedSegment;
import io.fenceline.raft.state.FeatureLevel;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RepeatRule} of each dataset, which is the first that was stated for it, and of each
 * producer that states its own. Confined to its state machine.
 */
final class RepeatRuleTable {
  /** {@code rowCount} is that of the dataset when the rule was stated. */
  record StoredRule(RepeatRule rule, long rowCount) {}

  /** Separates assigned ids from users' later ids, and from the unknown ids of earlier releases. */
  private static final long RECORD_ID_GAP = 1L << 52;

  private final RecordStore records;

  RepeatRuleTable(RecordStore records) {
    this.records = records;
  }

  /** A live dataset without a record became live before 0.4.0, when every repeat was a revision. */
  RepeatRule getRule(Dataset dataset, @Nullable String producerId) {
    return Optional.ofNullable(producerId)
        .flatMap(id -> findRule(createKey(dataset).add(id)))
        .or(() -> findRule(createKey(dataset)))
        .orElse(dataset.isLive() ? RepeatRule.REVISIONS : RepeatRule.UNSTATED);
  }

  /** Gives a dataset {@code statedRule} unless it has a rule. It must precede making it live. */
  void rememberRule(Dataset dataset, @Nullable RepeatRule statedRule, LogTime time) {
    if (time.policy().isAtLeast(FeatureLevel.RELEASE_0_4)
        && getRule(dataset, null) == RepeatRule.UNSTATED) {
      records.put(
          createKey(dataset),
          new StoredRule(
              statedRule == null ? RepeatRule.UNSTATED : statedRule, dataset.getRowCount()));
    }
  }

  @Nullable StoredRule findStoredRule(Dataset dataset) {
    return records.find(createKey(dataset), StoredRule.class).orElse(null);
  }

  void restoreRule(Dataset dataset, @Nullable StoredRule rule) {
    if (rule == null) {
      records.delete(createKey(dataset));
    } else {
      records.put(createKey(dataset), rule);
    }
  }

  /** Returns the rule that the dataset had when it added the row with {@code ordinal}, if any. */
  @Nullable RepeatRule findRuleAt(Dataset dataset, long ordinal) {
    StoredRule stored = findStoredRule(dataset);
    return stored == null || stored.rowCount() > ordinal || stored.rule() == RepeatRule.UNSTATED
        ? null
        : stored.rule();
  }

  /** Forgets a rule that none of the first {@code rowCount} rows was added under. */
  void revertRule(Dataset dataset, long rowCount) {
    if (records
        .find(createKey(dataset), StoredRule.class)
        .filter(stored -> stored.rowCount() >= rowCount)
        .isPresent()) {
      records.put(createKey(dataset), new StoredRule(RepeatRule.UNSTATED, rowCount));
    }
  }

  /** Records, before rows are appended, whether one of them has a record id other than 0. */
  void trackRecordIds(Dataset dataset, boolean hasRecordIds, LogTime time) {
    if (!time.policy().isAtLeast(FeatureLevel.RELEASE_0_5)) {
      return;
    }
    if (hasRecordIds) {
      records.put(CatalogKeys.DATASETS_WITH_RECORD_IDS.add(dataset.name()), Ack.INSTANCE);
    } else if (dataset.getRowCount() == 0) {
      records.put(CatalogKeys.DATASETS_WITH_TRACKED_RECORD_IDS.add(dataset.name()), Ack.INSTANCE);
    }
  }

  /**
   * Returns a base such that each record id, including those of {@code segments}, is below the sum
   * of the base and the dataset's row count after that id's commit.
   *
   * @param isNumbered whether the ids of {@code segments} may be the cluster's own
   */
  long raiseRecordIdBase(
      Dataset dataset, List<StagedSegment> segments, boolean isNumbered, LogTime time) {
    if (!time.policy().isAtLeast(FeatureLevel.RELEASE_0_5)) {
      return 0;
    }
    Key key = CatalogKeys.RECORD_ID_BASES.add(dataset.name());
    Optional<Long> storedBase = records.find(key, Long.class);
    long base =
        storedBase.orElseGet(() ->
            dataset.getRowCount() == 0 || findRuleAt(dataset, 0) == RepeatRule.RECORDS
                ? 0
                : RECORD_ID_GAP);
    long rowCount =
        dataset.getRowCount()
            + segments.stream().mapToLong(segment -> segment.statistics().rowCount()).sum();
    for (StagedSegment segment : segments) {
      if (segment.maxRecordId() >= base + rowCount
          || (base == 0 && segment.hasRecordIds() && !isNumbered)) {
        base = segment.maxRecordId() + RECORD_ID_GAP;
      }
    }
    if (!storedBase.equals(Optional.of(base))) {
      records.put(key, base);
    }
    return base;
  }

  /** Any row that a release before 0.5.0 stored can have an id. */
  boolean hasRecordIds(Dataset dataset) {
    return getRule(dataset, null) == RepeatRule.RECORDS
        || hasMark(CatalogKeys.DATASETS_WITH_RECORD_IDS, dataset)
        || !hasMark(CatalogKeys.DATASETS_WITH_TRACKED_RECORD_IDS, dataset);
  }

  private boolean hasMark(Key table, Dataset dataset) {
    return records.find(table.add(dataset.name()), Ack.class).isPresent();
  }

  void setProducerRule(Dataset dataset, String producerId, @Nullable RepeatRule statedRule) {
    Key key = createKey(dataset).add(producerId);
    if (statedRule != null) {
      records.put(key, new StoredRule(statedRule, dataset.getRowCount()));
    } else if (findRule(key).isPresent()) {
      records.delete(key);
    }
  }

  private Optional<RepeatRule> findRule(Key key) {
    return records.find(key, StoredRule.class).map(StoredRule::rule);
  }

  private static Key createKey(Dataset dataset) {
    return CatalogKeys.REPEAT_RULES.add(dataset.name());
  }
}
