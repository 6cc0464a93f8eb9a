package io.fenceline.protocol.blob;

import java.util.List;

/**
 * Identifies a group's state across restarts, recoveries and restores.
 *
 * @param historyIds the id of the founding, and then the start time of each restored backup; empty
 *     until the group has applied a command of release 0.5.0
 * @param nextTokens the first unissued fence token of each token epoch, oldest first
 * @param firstTokens the first fence token of each token epoch after the initial one
 */
public record GroupHistory(List<Long> historyIds, List<Long> nextTokens, List<Long> firstTokens) {
  /** Returns the current history's id, or 0 if it has none yet. */
  public long getHistoryId() {
    return historyIds.isEmpty() ? 0 : historyIds.getLast();
  }

  /**
   * Returns whether a forced recovery of a state from before release 0.5.0 assigned the id. The id
   * and that epoch's first token are then the same wall time, in nanoseconds and microseconds.
   */
  public boolean hasIdFromRecovery() {
    return historyIds.size() == 1 && firstTokens.contains(getHistoryId() / 1_000);
  }

  /** Returns whether this state has the history ids, epochs and tokens of {@code backup}. */
  public boolean isDescendantOf(GroupHistory backup) {
    int epochIndex = backup.firstTokens.size();
    return startsWith(historyIds, backup.historyIds)
        && startsWith(firstTokens, backup.firstTokens)
        && nextTokens.get(epochIndex) >= backup.nextTokens.get(epochIndex);
  }

  private static boolean startsWith(List<Long> values, List<Long> prefix) {
    return prefix.size() <= values.size() && values.subList(0, prefix.size()).equals(prefix);
  }
}
