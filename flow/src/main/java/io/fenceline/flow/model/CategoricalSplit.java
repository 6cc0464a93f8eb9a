package io.fenceline.flow.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A split that tests whether a feature is one of some categories. It is stored as a binary search
 * over the intervals that alternately exclude and include them, so scoring needs only thresholds.
 *
 * @param bounds the greatest value of each interval but the last. The odd intervals are included
 */
record CategoricalSplit(
    List<Double> bounds, int includedChild, int excludedChild, boolean isMissingIncluded) {
  /**
   * Category c is the values in [c, c + 1).
   *
   * @param belowZero the greatest value below category 0, which differs between libraries
   */
  static List<Double> listBounds(IntStream categories, double belowZero) {
    List<Double> bounds = new ArrayList<>();
    categories
        .distinct()
        .sorted()
        .forEachOrdered(category -> {
          TreeModel.requireSupported(category >= 0, "category=" + category);
          double start = category == 0 ? belowZero : Math.nextDown((double) category);
          if (!bounds.isEmpty() && bounds.getLast() == start) {
            bounds.removeLast();
          } else {
            bounds.add(start);
          }
          bounds.add(Math.nextDown(category + 1.0));
          checkNodeCount(bounds.size());
        });
    TreeModel.requireSupported(!bounds.isEmpty(), "a categorical split without categories");
    return bounds;
  }

  static void checkNodeCount(long nodeCount) {
    ModelFile.checkLimit(nodeCount, PackedTree.MAX_NODE_COUNT, "nodes in one tree");
  }

  /** Replaces the nodes whose indexes {@code splits} has, and renumbers all children. */
  static List<TreeNode> expandSplits(List<TreeNode> tree, Map<Integer, CategoricalSplit> splits) {
    checkNodeCount(
        tree.size() + splits.values().stream().mapToLong(split -> split.bounds.size() - 1).sum());
    int[] newIndexes = new int[tree.size()];
    for (int index = 1; index < newIndexes.length; index++) {
      CategoricalSplit split = splits.get(index - 1);
      newIndexes[index] = newIndexes[index - 1] + (split == null ? 1 : split.bounds.size());
    }
    List<TreeNode> nodes = new ArrayList<>();
    for (int index = 0; index < tree.size(); index++) {
      TreeNode node = tree.get(index);
      CategoricalSplit split = splits.get(index);
      if (split != null) {
        split.addSearch(node.feature(), 0, split.bounds.size(), newIndexes, nodes);
      } else if (node.isLeaf()) {
        nodes.add(node);
      } else {
        nodes.add(
            new TreeNode(
                node.feature(),
                node.value(),
                newIndexes[node.left()],
                newIndexes[node.right()],
                newIndexes[node.missing()],
                node.zeroIsMissing()));
      }
    }
    return nodes;
  }

  /** Adds the nodes that choose among the intervals [first, last], and returns the root's index. */
  private int addSearch(int feature, int first, int last, int[] newIndexes, List<TreeNode> nodes) {
    if (first == last) {
      return newIndexes[first % 2 == 1 ? includedChild : excludedChild];
    }
    int index = nodes.size();
    int middle = (first + last) / 2;
    // The root must precede its children, whose indexes are not known yet.
    nodes.add(TreeNode.createLeaf(0));
    int left = addSearch(feature, first, middle, newIndexes, nodes);
    int right = addSearch(feature, middle + 1, last, newIndexes, nodes);
    int missingInterval = isMissingIncluded ? 1 : 0;
    nodes.set(
        index,
        new TreeNode(
            feature,
            bounds.get(middle),
            left,
            right,
            missingInterval <= middle ? left : right,
            false));
    return index;
  }

  /** A flow passes numbers, which the library would first have mapped to other codes. */
  static void requirePlainCodes(boolean hasPlainCodes) {
    if (!hasPlainCodes) {
      throw new IllegalArgumentException(
          "it was trained on a data frame's own category codes, which a flow does not have. Train it on non-negative integers instead, and mark unordered ones as categorical features");
    }
  }
}
