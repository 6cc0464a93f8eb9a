package io.fenceline.coordinator.catalog;

import io.fenceline.protocol.catalog.LiveHold;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The settings that the catalog keeps by dataset name, as they were before each revert, so that a
 * later revert can return to them. Confined to its state machine.
 */
final class RevertedSettingsTable {
  /**
   * The settings at the end of the generations from one revert until the next.
   *
   * @param endedHold the hold that ended when the dataset was opened, at its release frontier
   */
  record Settings(
      int firstGeneration,
      RepeatRuleTable.@Nullable StoredRule rule,
      boolean isSparse,
      @Nullable LiveHold hold,
      @Nullable LiveHold endedHold) {
    /** Returns the hold, if any, that made these generations live at {@code frontier}. */
    @Nullable LiveHold findHoldAt(long frontier) {
      return endedHold != null && frontier < endedHold.releaseFrontier() ? endedHold : hold;
    }
  }

  private final RecordStore records;

  RevertedSettingsTable(RecordStore records) {
    this.records = records;
  }

  void saveSettings(Dataset lastGeneration, Settings settings) {
    records.put(createPrefix(lastGeneration.name()).add(lastGeneration.generation()), settings);
  }

  /** Returns nothing if a release before 0.5.0 made the revert that followed {@code generation}. */
  Optional<Settings> findSettings(String name, int generation) {
    Key prefix = createPrefix(name);
    return records
        .listRange(prefix.add(generation), prefix.getPrefixEnd(), 1, Settings.class)
        .stream()
        .filter(settings -> settings.firstGeneration() <= generation)
        .findFirst();
  }

  boolean hasHolds(String name) {
    return records.listPrefix(createPrefix(name), Settings.class).stream()
        .anyMatch(settings -> settings.hold() != null || settings.endedHold() != null);
  }

  private static Key createPrefix(String name) {
    return CatalogKeys.REVERTED_SETTINGS.add(name);
  }
}
