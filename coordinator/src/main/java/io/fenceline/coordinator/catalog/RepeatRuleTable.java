package io.fenceline.coordinator.catalog;

import io.fenceline.protocol.catalog.RepeatRule;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RepeatRule} of each dataset, which is the first that was stated for it, and of each
 * producer that states its own. Confined to its state machine.
 */
final class RepeatRuleTable {
  /** {@code rowCount} is that of the dataset when the rule was stated. */
  record StoredRule(RepeatRule rule, long rowCount) {}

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
    if (time.policy().storesRepeatRules() && getRule(dataset, null) == RepeatRule.UNSTATED) {
      records.put(
          createKey(dataset),
          new StoredRule(
              statedRule == null ? RepeatRule.UNSTATED : statedRule, dataset.getRowCount()));
    }
  }

  /** Stores the rule that {@code dataset} has only while it is live. */
  void rememberImpliedRule(Dataset dataset) {
    if (findStoredRule(dataset) == null) {
      restoreRule(dataset, new StoredRule(getRule(dataset, null), 0));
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
    if (!time.policy().tracksRecordIds()) {
      return;
    }
    if (hasRecordIds) {
      records.put(CatalogKeys.DATASETS_WITH_RECORD_IDS.add(dataset.name()), Ack.INSTANCE);
    } else if (dataset.getRowCount() == 0) {
      records.put(CatalogKeys.DATASETS_WITH_TRACKED_RECORD_IDS.add(dataset.name()), Ack.INSTANCE);
    }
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
