package io.fenceline.flow.plan;

import io.fenceline.flow.kernel.RankKernel;
import io.fenceline.flow.operator.Kernel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A first release whose value follows from a rank among all keys and from constants, such as {@code
 * first_release(2 * cs_rank(x) - 1)}.
 *
 * @param callIds the element-wise nodes from the rank up to the release
 */
public record FirstReleaseRank(int rankId, List<Integer> callIds) {
  public static Optional<FirstReleaseRank> find(Plan plan, int nodeId) {
    List<Node> nodes = plan.getNodes();
    if (!(nodes.get(nodeId) instanceof Node.FirstRelease release)) {
      return Optional.empty();
    }
    List<Integer> callIds = new ArrayList<>();
    int id = release.arguments().getFirst();
    while (nodes.get(id) instanceof Node.Elementwise call) {
      List<Integer> variables =
          call.arguments().stream()
              .filter(each -> !(nodes.get(each) instanceof Node.Constant))
              .distinct()
              .toList();
      if (variables.size() != 1) {
        return Optional.empty();
      }
      callIds.addFirst(id);
      id = variables.getFirst();
    }
    return nodes.get(id) instanceof Node.CrossSection call
            && call.by().isEmpty()
            && call.operator().createKernel(call.options(), Kernel.class) instanceof RankKernel
        ? Optional.of(new FirstReleaseRank(id, callIds))
        : Optional.empty();
  }
}
