package io.fenceline.coordinator.catalog;

import io.fenceline.protocol.catalog.RepeatRule;
import io.fenceline.raft.state.FeatureLevel;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RepeatRule} of each dataset, which is the first that was stated for it, and of each
 * producer that states its own. Confined to its state machine.
 */
final class RepeatRuleTable {
  /** {@code rowCount} is that of the dataset when the rule was stated. */
  private record StoredRule(RepeatRule rule, long rowCount) {}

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

  /** Forgets a rule that none of the first {@code rowCount} rows was added under. */
  void revertRule(Dataset dataset, long rowCount) {
    if (records
        .find(createKey(dataset), StoredRule.class)
        .filter(stored -> stored.rowCount() >= rowCount)
        .isPresent()) {
      records.put(createKey(dataset), new StoredRule(RepeatRule.UNSTATED, rowCount));
    }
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
