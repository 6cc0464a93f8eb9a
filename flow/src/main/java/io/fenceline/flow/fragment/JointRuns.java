package io.fenceline.flow.fragment;

import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Chooses the runs of a sweep that one plan evaluates together, so that their common nodes are
 * computed once and their inputs are read once. journal/joint-sweeps.md has the trials.
 */
public final class JointRuns {
  /** Bounds the work for runs that are cancelled or already published, and each run's record. */
  private static final int MAX_RUN_COUNT = 32;

  /** One thread computes a block for all runs of a group. The estimate assumes no mask. */
  private static final double MAX_BLOCK_NANOS = 2e9;

  private static final long MAX_STATE_BYTE_COUNT = 192 << 20;

  /** A group that needs more of its runs' separate time is not worth its larger state. */
  private static final double MAX_COST_FRACTION = 0.8;

  /** A plan, and the estimates of its nodes by id. */
  private record Member(int index, Plan plan, long[] hashes, double[] nanos, long[] byteCounts) {
    double sumNanos(Set<Long> selectedHashes) {
      return IntStream.range(0, hashes.length)
          .filter(id -> selectedHashes.contains(hashes[id]))
          .mapToDouble(id -> nanos[id])
          .sum();
    }
  }

  private JointRuns() {}

  /**
   * Tells whether a plan's results can be read from a {@link Column.Purpose#JOINT} column. Storing
   * a value for each key would cost more than the common nodes save.
   */
  public static boolean canJoin(Plan plan) {
    return plan.isSummary()
        && !plan.hasStates()
        && !plan.hasUpstream()
        && plan.getFilter().isEmpty()
        && plan.getRowKeyIds().isEmpty();
  }

  /**
   * Returns groups of at least two indexes in {@code plans}, all of which {@link #canJoin} accepts.
   * They must differ only in their parameters.
   */
  public static List<List<Integer>> chooseGroups(
      List<Plan> plans, long keyCount, long windowCount) {
    // Arguments precede their readers, so plans with a longer common prefix become neighbours.
    List<Member> members =
        IntStream.range(0, plans.size())
            .mapToObj(index -> estimateMember(index, plans.get(index), keyCount))
            .sorted(Comparator.comparing(Member::hashes, Arrays::compare))
            .toList();
    List<List<Integer>> groups = new ArrayList<>();
    for (int start = 0, count; start < members.size(); start += count) {
      count = countGroupMembers(members.subList(start, members.size()), windowCount);
      if (count > 1) {
        groups.add(members.subList(start, start + count).stream().map(Member::index).toList());
      }
    }
    return groups;
  }

  /**
   * Tells whether a block is short enough for one thread. Unlike {@link #chooseGroups}, it knows
   * the common nodes that each run computes again because it restates them.
   */
  public static boolean hasShortBlocks(Column column, long windowCount) {
    return column.estimateJointCost(Math.min(windowCount, column.blockWindowCount()))
        <= 2 * MAX_BLOCK_NANOS;
  }

  private static Member estimateMember(int index, Plan plan, long keyCount) {
    return new Member(
        index,
        plan,
        IntStream.range(0, plan.getNodes().size())
            .mapToLong(id -> plan.getNodeHash(id).toLong())
            .toArray(),
        plan.estimateNodeNanos(keyCount),
        plan.estimateNodeBytes(keyCount));
  }

  /**
   * Returns the length of the next group. Among the lengths within the limits, it chooses the one
   * after which the next group repeats the least work for each run of this one.
   */
  private static int countGroupMembers(List<Member> members, long windowCount) {
    double blockWindowCount = Math.min(windowCount, FragmentPlanner.MIN_BLOCK_WINDOW_COUNT);
    Set<Long> hashes = new HashSet<>();
    double jointNanos = 0;
    double separateNanos = 0;
    long byteCount = 0;
    int bestCount = 1;
    double bestNanos = Double.POSITIVE_INFINITY;
    for (int count = 1; count <= Math.min(MAX_RUN_COUNT, members.size()); count++) {
      Member member = members.get(count - 1);
      for (int id = 0; id < member.hashes.length; id++) {
        separateNanos += member.nanos[id];
        if (hashes.add(member.hashes[id])) {
          jointNanos += member.nanos[id];
          byteCount += member.byteCounts[id];
        }
      }
      if (byteCount > MAX_STATE_BYTE_COUNT || jointNanos * blockWindowCount > MAX_BLOCK_NANOS) {
        break;
      }
      double repeatedNanos = count == members.size() ? 0 : members.get(count).sumNanos(hashes);
      if (jointNanos <= MAX_COST_FRACTION * separateNanos && repeatedNanos / count <= bestNanos) {
        bestNanos = repeatedNanos / count;
        bestCount = count;
      }
    }
    return bestCount;
  }
}
