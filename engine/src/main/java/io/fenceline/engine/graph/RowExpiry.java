package io.fenceline.engine.graph;

import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.RowStorage;

/**
 * Lets a node reuse the retained rows that nothing will read again. A long lookback retains every
 * row in case a revision reaches it, but a batch source knows its oldest revision. The older part
 * of a warm-up then passes through a few rows, which stay in the CPU's cache.
 *
 * @param firstRevisedBar no earlier bar is computed twice
 * @param revisedAge the greatest age at which a bar is computed again
 * @param readAge the greatest age, from the bar that they compute, at which readers read the node
 */
record RowExpiry(long firstRevisedBar, int revisedAge, int readAge) {
  /** A node that is read at one time of day is revised when a window next has that time. */
  private static final int DEFERRED_SESSION_COUNT = 2;

  /** Other nodes can revise a bar that is older than the revision, or read rows out of order. */
  static boolean isApplicable(Plan plan) {
    return plan.getNodes().stream()
        .allMatch(node ->
            node instanceof Node.Elementwise
                || node instanceof Node.TimeSeries
                || (node.arguments().isEmpty() && !(node instanceof Node.Prior)));
  }

  /** Returns each node's expiry, for a source that is read from {@code firstStep} on. */
  static RowExpiry[] computeExpiries(
      Plan plan, int[] retentions, RowStorage[] storage, long firstStep, int maxRevisionAge) {
    int revisedAge =
        Math.clamp(
            maxRevisionAge
                + (long) DEFERRED_SESSION_COUNT * plan.getSchedule().getMaxBarsPerSession(),
            1,
            Integer.MAX_VALUE);
    int[] readAges = new int[retentions.length];
    plan.streamRootIds().forEach(id -> readAges[id] = retentions[id]);
    var expiries = new RowExpiry[readAges.length];
    for (int id = readAges.length - 1; id >= 0; id--) {
      expiries[id] = new RowExpiry(firstStep - revisedAge, revisedAge, readAges[id]);
      // A node without rows reads its arguments whenever it is read.
      int age = plan.getReach(id) + (storage[id] == RowStorage.STORED ? 0 : readAges[id]);
      for (int argument : plan.getNodes().get(id).arguments()) {
        readAges[argument] = Math.max(readAges[argument], age);
      }
    }
    return expiries;
  }

  /** Tells whether a node with {@code retention} has rows that expire. */
  boolean shortensRetention(int retention) {
    return (long) revisedAge + readAge < retention;
  }

  /** Returns the oldest bar that is still needed while {@code bar} is appended at {@code step}. */
  long findFirstNeededBar(long bar, long step) {
    return Math.min(bar, step - revisedAge) - readAge;
  }
}
