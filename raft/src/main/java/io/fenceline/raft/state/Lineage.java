package io.fenceline.raft.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a group's state from that of another founding or restore, whose log has the same
 * positions and whose fence tokens have the same numbers.
 *
 * @param historyIds the wall time of the first command since release 0.5.0, and then the start time
 *     of each backup from which the state was restored. The last is the current history's id
 * @param isTokenEpochPending whether the state was restored and no token epoch has started since
 * @param restoreId the wall time of that epoch, which distinguishes two restores of one backup
 * @param branchIds the wall times at which a sole voter was elected, or the group began or ceased
 *     to have one. A sole voter can lead from an old copy of its disk, and the two logs' ids then
 *     differ
 * @param hasSoleVoter whether the last branch has a sole voter
 */
public record Lineage(
    List<Long> historyIds,
    boolean isTokenEpochPending,
    @Nullable Long restoreId,
    List<Long> branchIds,
    boolean hasSoleVoter) {
  /** The index of the first branch id in an identity. */
  public static final int FIRST_BRANCH_INDEX = 2;

  private static final Key KEY = Key.of(0).add("lineage");

  public static Lineage read(RecordStore records) {
    return records
        .find(KEY, Lineage.class)
        .orElse(new Lineage(List.of(), false, null, List.of(), false));
  }

  /** Starts the history {@code historyId} in a restored state. */
  public static void markRestored(RecordStore records, long historyId) {
    List<Long> historyIds = new ArrayList<>(read(records).historyIds());
    historyIds.add(historyId);
    new Lineage(historyIds, true, null, List.of(), false).write(records);
  }

  /**
   * Returns the current history's id, the restore's or 0, and the branch ids, as far as they exist
   * yet.
   */
  public List<Long> getIdentity() {
    if (historyIds.isEmpty()) {
      return List.of();
    }
    List<Long> identity = new ArrayList<>(List.of(historyIds.getLast()));
    if (restoreId != null || !branchIds.isEmpty()) {
      identity.add(Objects.requireNonNullElse(restoreId, 0L));
    }
    identity.addAll(branchIds);
    return identity;
  }

  Lineage startBranch(long branchId, boolean isSoleVoter) {
    List<Long> newIds = Stream.concat(branchIds.stream(), Stream.of(branchId)).toList();
    return new Lineage(historyIds, isTokenEpochPending, restoreId, newIds, isSoleVoter);
  }

  Lineage write(RecordStore records) {
    records.put(KEY, this);
    return this;
  }
}
