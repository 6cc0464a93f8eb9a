package io.fenceline.flow.fragment;

import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.BitSet;
import java.util.List;

/** Finds the parts of a plan that are too large for one evaluator, and can be split by keys. */
final class KeySplitting {
  private static final long MAX_UNSPLIT_BYTE_COUNT = 128 << 20;
  private static final long BUCKET_BYTE_COUNT = 160 << 20;
  private static final int MAX_BUCKET_COUNT = 64;
  private static final int BUCKET_GROWTH_FACTOR = 4;

  /** A cut must leave at most this fraction of the state with its readers. */
  private static final int MIN_REDUCTION_FACTOR = 8;

  private final Cones cones;
  private final Plan plan;
  private final long keyCount;
  private final long[] byteCounts;

  /** The nodes that read other keys only through global nodes that can be columns. */
  private final BitSet splittableIds = new BitSet();

  KeySplitting(Plan plan, long keyCount) {
    this.plan = plan;
    this.keyCount = keyCount;
    cones = new Cones(plan);
    byteCounts = plan.estimateNodeBytes(keyCount);
    for (int id = 0; id < byteCounts.length; id++) {
      Node node = plan.getNodes().get(id);
      splittableIds.set(
          id,
          !node.readsOtherKeys()
              && node.arguments().stream()
                  .allMatch(argument -> splittableIds.get(argument) || isGlobalColumn(argument)));
    }
  }

  /** Tells whether the plan of a column should be computed in buckets. */
  boolean splitsOutput() {
    return isSplit(plan.getOutputs().getFirst().node());
  }

  /** Returns the nodes through which a plan that {@link #splitsOutput} reads other keys. */
  List<Integer> findGlobalCuts() {
    return cones.findTopCuts((id, _) -> !splittableIds.get(id));
  }

  /** Returns the nodes whose state should not be in the plan's own evaluator. */
  List<Integer> findLargeCuts() {
    return cones.findTopCuts((id, retention) ->
        isSplit(id)
            && MIN_REDUCTION_FACTOR * Double.BYTES * keyCount * (retention + 1L)
                < countConeBytes(id)
            // Other readers can be why the cone's nodes retain many bars.
            && plan.extractColumn(id, retention).estimateMemoryBytes(keyCount)
                > MAX_UNSPLIT_BYTE_COUNT);
  }

  static int chooseBucketCount(Plan plan, long keyCount) {
    long count = Math.ceilDiv(plan.estimateMemoryBytes(keyCount), BUCKET_BYTE_COUNT);
    // Few distinct counts let flows share their buckets' bar blocks.
    int bucketCount = 1;
    while (bucketCount < Math.min(count, MAX_BUCKET_COUNT)) {
      bucketCount *= BUCKET_GROWTH_FACTOR;
    }
    return bucketCount;
  }

  private boolean isSplit(int id) {
    return splittableIds.get(id)
        && !plan.getTyping(id).global()
        && countConeBytes(id) > MAX_UNSPLIT_BYTE_COUNT;
  }

  private boolean isGlobalColumn(int id) {
    return plan.getTyping(id).global() && cones.canCut(id, cones.getRetention(id));
  }

  private long countConeBytes(int id) {
    return cones.getCone(id).stream().mapToLong(each -> byteCounts[each]).sum();
  }
}
