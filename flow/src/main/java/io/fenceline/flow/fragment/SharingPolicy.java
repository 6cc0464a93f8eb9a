package io.fenceline.flow.fragment;

import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Revisions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the nodes of a plan that become shared columns: those on which flows have spent as much
 * time as it takes to store them.
 */
public final class SharingPolicy {
  /** Each column is a pass over its inputs, and takes a dataset's column's share of the caches. */
  private static final int MAX_COLUMN_COUNT = 12;

  // For each cell. The rows of a condition are stored as their few changes.
  private static final double READ_NANOS = 1.5;
  private static final double CONDITION_READ_NANOS = 0.4;
  private static final double CONDITION_WRITE_NANOS = 4;

  /** Includes the transfers to other workers, into memory that they have not touched yet. */
  private static final double WRITE_NANOS = 40;

  /** Computing a block repeats its warm-up. */
  private static final double WARM_UP_FACTOR = 1.5;

  /** A node that costs less than this many reads is not worth its memory. */
  private static final int MIN_READ_RATIO = 4;

  private static final int MIN_RESTATED_READ_RATIO = 8;

  // A signal that two or three flows have had is seldom used again, and a run within a mask waits
  // long for a column of all keys. journal/task-overheads.md has the trials.
  private static final int MASKED_FACTOR = 2;
  private static final int WIDENING_FACTOR = 3;

  /**
   * A restated column is computed for more bars than its reader needs, and stored for several
   * retentions.
   */
  private static final int RESTATEMENT_FACTOR = 3;

  /** Reading a few keys of a row still loads most of its cache lines. */
  private static final double NARROW_READ_FRACTION = 0.7;

  /** Below this time in a whole run, the round trips for a block cost more than it saves. */
  private static final double MIN_RUN_NANOS = 3e6;

  private final Plan plan;
  private final long keyCount;
  private final double[] nanos;
  private final Cones cones;
  private final BitSet leafIds = new BitSet();
  private final BitSet wideIds;
  private final BitSet maskedIds;

  private SharingPolicy(Plan plan, long keyCount) {
    this.plan = plan;
    this.keyCount = keyCount;
    nanos = plan.estimateNodeNanos(keyCount);
    cones = new Cones(plan);
    KeyDemand.Widths widths = Masks.analyzeWidths(plan);
    wideIds = widths.wideIds();
    maskedIds = widths.maskedIds();
    Masks.findConditions(plan).forEach(wideIds::set);
  }

  /**
   * {@code useCounts} has, by node id, the number of recent flows with the node, this one included.
   */
  public static List<Integer> chooseSharedNodes(
      Plan plan, long keyCount, long windowCount, int[] useCounts) {
    var policy = new SharingPolicy(plan, keyCount);
    BitSet candidates = policy.findCandidates(useCounts);
    // Unlike those of Cones, these end at the nodes that are already chosen.
    BitSet[] privateCones = new BitSet[useCounts.length];
    Map<Integer, Double> savedNanos = new HashMap<>();
    for (int id = 0; id < privateCones.length; id++) {
      privateCones[id] = new BitSet();
      privateCones[id].set(id);
      for (int argument : plan.getNodes().get(id).arguments()) {
        privateCones[id].or(privateCones[argument]);
      }
      policy.leafIds.set(id, plan.getNodes().get(id) instanceof Node.Aggregate);
      double saving =
          candidates.get(id) ? policy.estimateSaving(id, privateCones[id], useCounts[id]) : 0;
      if (saving * windowCount > MIN_RUN_NANOS) {
        savedNanos.put(id, saving);
        privateCones[id].clear(0, id);
        policy.leafIds.set(id);
        policy.nanos[id] = policy.estimateReadNanos(id);
      }
    }
    return savedNanos.entrySet().stream()
        .sorted(Map.Entry.<Integer, Double>comparingByValue().reversed())
        .limit(MAX_COLUMN_COUNT)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /**
   * Returns the greatest expressions that some other flows have: an output, or a node that is more
   * common than one of its readers.
   */
  private BitSet findCandidates(int[] useCounts) {
    var exposed = new BitSet();
    plan.streamRootIds().forEach(exposed::set);
    plan.getStateIds().forEach(exposed::set);
    for (int id = useCounts.length - 1; id >= 0; id--) {
      boolean exposesArguments = exposed.get(id) && !cones.canCut(id, cones.getRetention(id));
      for (int argument : plan.getNodes().get(id).arguments()) {
        if (exposesArguments || useCounts[argument] > useCounts[id]) {
          exposed.set(argument);
        }
      }
      exposed.set(id, exposed.get(id) && useCounts[id] > 1 && cones.canCut(id, 0));
    }
    return exposed;
  }

  /** Returns the time that a run saves in each window, or 0 if the column is not worth storing. */
  private double estimateSaving(int id, BitSet cone, int useCount) {
    double privateNanos =
        cone.stream().mapToDouble(each -> nanos[each] * getWidth(each, leafIds.get(each))).sum();
    double readNanos = estimateReadNanos(id) * getWidth(id, true);
    double fullNanos =
        WARM_UP_FACTOR * cone.stream().mapToDouble(each -> nanos[each]).sum()
            + (isCondition(id) ? CONDITION_WRITE_NANOS : WRITE_NANOS) * countCells(id);
    double storeNanos = maskedIds.get(id) ? Masks.SELECTED_FRACTION * fullNanos : fullNanos;
    double saving = privateNanos - readNanos;
    int retention = plan.getRevisions(id) == Revisions.NONE ? 0 : cones.getRetention(id);
    if (FragmentPlanner.roundRetention(retention)
        >= FragmentPlanner.findMaxBlockWindowCount(plan.getTyping(id).global() ? 1 : keyCount)) {
      // Each block would be mostly warm-up.
      return 0;
    }
    int minReadRatio = retention > 0 ? MIN_RESTATED_READ_RATIO : MIN_READ_RATIO;
    return privateNanos >= minReadRatio * readNanos
            && useCount * saving >= choosePaybackFactor(id, retention) * storeNanos
        ? saving
        : 0;
  }

  private int choosePaybackFactor(int id, int retention) {
    if (retention > 0) {
      return RESTATEMENT_FACTOR;
    }
    return maskedIds.get(id) ? MASKED_FACTOR : wideIds.get(id) ? 1 : WIDENING_FACTOR;
  }

  private double estimateReadNanos(int id) {
    return countCells(id) * (isCondition(id) ? CONDITION_READ_NANOS : READ_NANOS);
  }

  private boolean isCondition(int id) {
    return Revisions.isCondition(plan.getNodes().get(id));
  }

  private double getWidth(int id, boolean isRead) {
    return wideIds.get(id)
        ? 1
        : isRead && !maskedIds.get(id) ? NARROW_READ_FRACTION : Masks.SELECTED_FRACTION;
  }

  private double countCells(int id) {
    return (double) (plan.getTyping(id).global() ? 1 : keyCount)
        * (plan.getHistory(id) == 0 ? 1 : plan.getSchedule().getMaxBarsPerWindow());
  }
}
