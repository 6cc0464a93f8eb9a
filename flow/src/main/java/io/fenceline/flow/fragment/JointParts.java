package io.fenceline.flow.fragment;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Retentions;
import io.fenceline.flow.plan.Revisions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Divides a joint plan into a common plan, whose rows are stored for a block's windows, and a plan
 * for each run, which reads them. The runs are evaluated one after another, because the state of
 * one fits the processor's cache and that of all does not.
 *
 * @param common has an output for each stored node
 * @param histories by stored node's hash, the greatest age at which a run reads it
 */
public record JointParts(Plan common, Map<ContentHash, Integer> histories, List<Run> runs) {
  /** A run's own nodes. Its leaves outside {@code storedHashes} are leaves of the joint plan. */
  public record Run(Plan plan, Set<ContentHash> storedHashes) {}

  /** Divides {@code joint}, which is the {@link Plan#join} of {@code plans} with any columns. */
  public static JointParts of(Plan joint, List<Plan> plans) {
    Set<ContentHash> columnHashes =
        joint.listColumnIds().stream().map(joint::getNodeHash).collect(Collectors.toSet());
    List<Plan> readers =
        plans.stream().map(plan -> plan.replaceWithColumns(findIds(plan, columnHashes))).toList();
    Map<ContentHash, Integer> runCounts = new HashMap<>();
    for (Plan plan : readers) {
      streamIds(plan).forEach(id -> runCounts.merge(plan.getNodeHash(id), 1, Integer::sum));
    }
    Map<ContentHash, Integer> histories = new HashMap<>();
    List<Run> runs = new ArrayList<>();
    for (Plan reader : readers) {
      Plan plan =
          reader.replaceWithColumns(new Cones(reader).findTopCuts(selectStored(reader, runCounts)));
      BiPredicate<Integer, Integer> isStored = selectStored(plan, runCounts);
      int[] retentions = Retentions.computeRetentions(plan);
      Map<ContentHash, Integer> own = new HashMap<>();
      streamIds(plan)
          .filter(id -> plan.isLeaf(id) && isStored.test(id, retentions[id]))
          .forEach(id -> own.put(plan.getNodeHash(id), plan.getHistory(id)));
      own.forEach((hash, history) -> histories.merge(hash, history, Math::max));
      runs.add(new Run(plan, Set.copyOf(own.keySet())));
    }
    return new JointParts(joint.selectNodes(findIds(joint, histories.keySet())), histories, runs);
  }

  /** Sums {@code estimator} over the common plan and those of the runs. */
  public long sumEstimates(ToLongFunction<Plan> estimator) {
    return estimator.applyAsLong(common) + runs.stream().map(Run::plan).mapToLong(estimator).sum();
  }

  /** Estimates the heap that the evaluation of {@code windowCount} windows needs. */
  public long estimateMemoryBytes(long keyCount, long windowCount) {
    long rowCount = histories.values().stream().mapToLong(history -> history + windowCount).sum();
    return rowCount * Double.BYTES * keyCount
        + runs.stream()
            .mapToLong(run -> run.plan.estimateMemoryBytes(keyCount))
            .reduce(common.estimateMemoryBytes(keyCount), Math::max);
  }

  /**
   * Only a window's last bar is stored, as it is at that window. It takes an id and a retention.
   */
  private static BiPredicate<Integer, Integer> selectStored(
      Plan plan, Map<ContentHash, Integer> runCounts) {
    boolean storesAllBars = plan.getSchedule().getMaxBarsPerWindow() == 1;
    return (id, retention) ->
        runCounts.getOrDefault(plan.getNodeHash(id), 0) > 1
            && (storesAllBars || plan.getHistory(id) == 0)
            && (retention == 0 || plan.getRevisions(id) == Revisions.NONE);
  }

  private static List<Integer> findIds(Plan plan, Set<ContentHash> hashes) {
    return streamIds(plan).filter(id -> hashes.contains(plan.getNodeHash(id))).boxed().toList();
  }

  private static IntStream streamIds(Plan plan) {
    return IntStream.range(0, plan.getNodes().size());
  }
}
