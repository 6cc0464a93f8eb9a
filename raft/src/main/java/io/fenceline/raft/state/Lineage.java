package io.fenceline.raft.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a group's state from that of another founding or restore, whose log has the same
 * positions and whose fence tokens have the same numbers.
 *
 * @param historyIds the wall time of the first command since release 0.5.0, and then the start time
 *     of each backup from which the state was restored. The last is the current history's id
 * @param isTokenEpochPending whether the state was restored and no token epoch has started since
 * @param restoreId the wall time of that epoch, which distinguishes two restores of one backup
 */
public record Lineage(
    List<Long> historyIds, boolean isTokenEpochPending, @Nullable Long restoreId) {
  private static final Key KEY = Key.of(0).add("lineage");

  public static Lineage read(RecordStore records) {
    return records.find(KEY, Lineage.class).orElse(new Lineage(List.of(), false, null));
  }

  /** Starts the history {@code historyId} in a restored state. */
  public static void markRestored(RecordStore records, long historyId) {
    List<Long> historyIds = new ArrayList<>(read(records).historyIds());
    historyIds.add(historyId);
    new Lineage(historyIds, true, null).write(records);
  }

  /** Returns the current history's id and the restore's, as far as they exist yet. */
  public List<Long> getIdentity() {
    if (historyIds.isEmpty()) {
      return List.of();
    }
    return restoreId == null
        ? List.of(historyIds.getLast())
        : List.of(historyIds.getLast(), restoreId);
  }

  Lineage write(RecordStore records) {
    records.put(KEY, this);
    return this;
  }
}
