package io.fenceline.flow.fragment;

import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.BitSet;
import java.util.List;

/** Finds the parts of a plan that are too large for one evaluator, and can be split by keys. */
final class KeySplitting {
  private static final long MAX_UNSPLIT_BYTE_COUNT = 128 << 20;
  private static final long BUCKET_BYTE_COUNT = 320 << 20;

  // Nearly all flows get the same count, and so share their buckets' bar blocks.
  private static final int USUAL_BUCKET_COUNT = 16;
  private static final int MAX_BUCKET_COUNT = 64;

  /** A cut must leave at most this fraction of the state with its readers. */
  private static final int MIN_REDUCTION_FACTOR = 8;

  /** With fewer bars for each value, a column is about as large as its packed bars. */
  private static final int MIN_REDUCED_BAR_COUNT = 4;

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

  /** Returns the per-key nodes that are read once in a window, for which they read many bars. */
  List<Integer> findReducingCuts() {
    if (plan.getSchedule().getMaxBarsPerWindow() < MIN_REDUCED_BAR_COUNT) {
      return List.of();
    }
    return cones.findTopCuts((id, _) ->
        splittableIds.get(id)
            && !plan.getTyping(id).global()
            && plan.getHistory(id) == 0
            && cones.getCone(id).stream()
                .anyMatch(each ->
                    plan.getNodes().get(each) instanceof Node.Aggregate
                        && plan.getHistory(each) + 1 >= MIN_REDUCED_BAR_COUNT));
  }

  static int chooseBucketCount(Plan plan, long keyCount) {
    long byteCount = plan.estimateMemoryBytes(keyCount);
    return byteCount <= USUAL_BUCKET_COUNT * BUCKET_BYTE_COUNT
        ? USUAL_BUCKET_COUNT
        : MAX_BUCKET_COUNT;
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
