package io.fenceline.flow.plan;

/** Derives how many bars of each node the evaluator keeps. */
public final class Retentions {
  private Retentions() {}

  /**
   * Returns, by node id, the greatest age at which any one step reads the node. It is below {@link
   * Plan#getHistory} under {@code first_release}, which reads only the newest bar of each step.
   */
  public static int[] computeRetentions(Plan plan) {
    int[] retentions = new int[plan.getNodes().size()];
    plan.getOutputs().forEach(output -> retentions[output.node()] = plan.getOutputRetention());
    plan.getStateIds().forEach(id -> retentions[id] = plan.getHistory(id));
    for (int id = retentions.length - 1; id >= 0; id--) {
      Node node = plan.getNodes().get(id);
      int age = node instanceof Node.Release ? 0 : retentions[id] + plan.getReach(id);
      for (int argument : node.arguments()) {
        retentions[argument] = Math.max(retentions[argument], age);
      }
    }
    return retentions;
  }
}
