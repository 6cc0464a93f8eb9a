package io.fenceline.flow.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * A plan in which the nodes under {@code first_release} are separate from the others, so that only
 * they are evaluated at the steps between windows. An expression that is read in both ways is two
 * nodes. The others then take a window's revisions in one pass.
 *
 * @param originalIds for each node, its id in the original plan
 * @param stepIds the nodes that are evaluated at every step
 */
public record FirstReleaseSeparation(Plan plan, int[] originalIds, BitSet stepIds) {
  public static FirstReleaseSeparation of(Plan original) {
    int nodeCount = original.getNodes().size();
    var atWindows = new BitSet();
    var atSteps = new BitSet();
    original.streamRootIds().forEach(atWindows::set);
    // With one bar in a window, each step is a window, and a copy would only repeat work.
    boolean hasOnlyWindows = original.getSchedule().getMaxBarsPerWindow() == 1;
    for (int id = nodeCount - 1; id >= 0; id--) {
      Node node = original.getNodes().get(id);
      if (hasOnlyWindows || node instanceof Node.Release) {
        atSteps.set(id);
        atWindows.clear(id);
      }
      for (int argument : node.arguments()) {
        atSteps.set(argument, atSteps.get(argument) || atSteps.get(id));
        atWindows.set(argument, atWindows.get(argument) || atWindows.get(id));
      }
    }
    return atSteps.intersects(atWindows)
        ? copyNodes(original, atSteps, atWindows)
        : new FirstReleaseSeparation(original, IntStream.range(0, nodeCount).toArray(), atSteps);
  }

  private static FirstReleaseSeparation copyNodes(Plan original, BitSet atSteps, BitSet atWindows) {
    int[] originalIds = IntStream.concat(atSteps.stream(), atWindows.stream()).toArray();
    int[] newestCopyIds = new int[original.getNodes().size()];
    List<Node> nodes = new ArrayList<>();
    List<Term> terms = new ArrayList<>();
    for (int originalId : originalIds) {
      Node node = original.getNodes().get(originalId);
      terms.add(original.getTerm(originalId));
      newestCopyIds[originalId] = nodes.size();
      nodes.add(
          node.arguments().isEmpty()
              ? node
              : terms
                  .getLast()
                  .createNode(node.arguments().stream().map(id -> newestCopyIds[id]).toList()));
    }
    var stepIds = new BitSet();
    stepIds.set(0, atSteps.cardinality());
    List<Output> outputs =
        original.getOutputs().stream()
            .map(output -> new Output(output.name(), newestCopyIds[output.node()]))
            .toList();
    OptionalInt filter = original.getFilter().stream().map(id -> newestCopyIds[id]).findAny();
    List<FailureCheck> checks =
        original.getChecks().stream()
            .map(check -> check.withNode(newestCopyIds[check.node()]))
            .toList();
    return new FirstReleaseSeparation(
        new Plan(
            original.getHeader(),
            terms,
            nodes,
            outputs,
            filter,
            original.getRowKeyIds().stream().map(id -> newestCopyIds[id]).toList(),
            checks,
            original.getOutputRetention()),
        originalIds,
        stepIds);
  }
}
