package io.fenceline.flow.plan;

import io.fenceline.flow.kernel.panel.PanelKernel;
import io.fenceline.flow.operator.Scope;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** Where the evaluator finds the values of a node. */
public enum RowStorage {
  /** In a row for each retained bar. */
  STORED,
  /** In the rows of the argument, of which the node is a lag. */
  SHIFTED,
  /** Not stored: its only reader computes them when it needs them. */
  INLINED,
  /** As the ranks of a {@link FirstReleaseRank}. */
  RANKED;

  /** Bounds the recursion when a node is read. */
  private static final int MAX_DEPTH = 4;

  /** A shorter history saves too little memory to pay for decoding its ranks. */
  private static final int MIN_RANKED_HISTORY = 128;

  /** Computing one of these again costs less than loading its row from memory. */
  private static final Set<String> INLINED_OPERATORS =
      Set.of("+", "-", "*", "/", "negate", "abs", "sign", "least", "greatest", "<", ">", "not");

  /** Returns the storage by node id. */
  public static RowStorage[] chooseStorage(Plan plan) {
    List<Node> nodes = plan.getNodes();
    BitSet rankedIds = findRankedNodes(plan);
    boolean[] isInlinable = findInlinableNodes(plan, rankedIds);
    var storage = new RowStorage[nodes.size()];
    int[] depths = new int[nodes.size()];
    for (int id = 0; id < storage.length; id++) {
      Node node = nodes.get(id);
      int depth = 1 + node.arguments().stream().mapToInt(each -> depths[each]).max().orElse(0);
      RowStorage preferred = isConsecutiveLag(node) ? SHIFTED : isInlinable[id] ? INLINED : STORED;
      storage[id] = depth > MAX_DEPTH ? STORED : preferred;
      depths[id] = storage[id] == STORED ? 0 : depth;
    }
    rankedIds.stream().forEach(id -> storage[id] = RANKED);
    return storage;
  }

  /**
   * Returns the indexes of the arguments whose rows a panel copies, in order to subtract their
   * revised values.
   */
  public static BitSet findCopiedArguments(Plan plan, Node.Panel panel) {
    var indexes = new BitSet();
    for (int index = 0; index < panel.arguments().size(); index++) {
      int id = panel.arguments().get(index);
      indexes.set(
          index,
          panel.operator().createKernel(panel.options(), PanelKernel.class)
                  == PanelKernel.INTEGER_SUMS
              && plan.getRevisions(id) == Revisions.SPARSE
              && !plan.getTyping(id).global());
    }
    return indexes;
  }

  /** Other readers than panels need whole rows. */
  private static BitSet findRankedNodes(Plan plan) {
    var ids = new BitSet();
    for (int id = 0; id < plan.getNodes().size(); id++) {
      Node node = plan.getNodes().get(id);
      ids.set(
          id,
          plan.getHistory(id) > MIN_RANKED_HISTORY && FirstReleaseRank.find(plan, id).isPresent());
      if (!(node instanceof Node.Panel)) {
        node.arguments().forEach(ids::clear);
      }
    }
    plan.streamRootIds().forEach(ids::clear);
    return ids;
  }

  static boolean isConsecutiveLag(Node node) {
    return node instanceof Node.TimeSeries call
        && call.operator().getCanonicalName().equals("lag")
        && call.options().getScope() != Scope.TIME_OF_DAY;
  }

  /** Tells whether only a change of {@code argument} can make {@code reader} read it again. */
  private static boolean isOnlyVariable(Plan plan, Node reader, int argument) {
    return reader.arguments().stream()
        .allMatch(id -> id == argument || plan.getRevisions(id) == Revisions.NONE);
  }

  private static boolean[] findInlinableNodes(Plan plan, BitSet rankedIds) {
    List<Node> nodes = plan.getNodes();
    int[] readCounts = new int[nodes.size()];
    nodes.forEach(node -> node.arguments().forEach(argument -> readCounts[argument]++));
    plan.streamRootIds().forEach(id -> readCounts[id]++);
    boolean[] isInlinable = new boolean[nodes.size()];
    boolean[] isCheap = new boolean[nodes.size()];
    for (int id = 0; id < nodes.size(); id++) {
      if (nodes.get(id) instanceof Node.Elementwise call) {
        isCheap[id] = INLINED_OPERATORS.contains(call.operator().getName());
        for (int argument : call.arguments()) {
          isInlinable[argument] =
              readCounts[argument] == 1
                  && nodes.get(argument) instanceof Node.Elementwise
                  && !plan.getTyping(argument).global()
                  && (isCheap[argument] || isOnlyVariable(plan, call, argument));
          isCheap[id] &= isCheap[argument] || !isInlinable[argument];
        }
      } else if (rankedIds.get(id)) {
        // It reads the rank itself, so that nothing computes the expression around it.
        int argument = nodes.get(id).arguments().getFirst();
        isInlinable[argument] =
            readCounts[argument] == 1 && nodes.get(argument) instanceof Node.Elementwise;
      } else if (nodes.get(id) instanceof Node.Panel panel) {
        findCopiedArguments(plan, panel).stream()
            .map(panel.arguments()::get)
            .forEach(argument ->
                isInlinable[argument] =
                    readCounts[argument] == 1 && nodes.get(argument) instanceof Node.Elementwise);
      }
    }
    return isInlinable;
  }
}
