package io.fenceline.flow.model;

import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.kernel.Nulls;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Scores a {@link TreeModel}. A block of rows descends each tree one level at a time, without
 * branches, because the outcome of a split is unpredictable. Immutable.
 */
final class TreeScorer implements Scorer {
  private static final int BLOCK_ROW_COUNT = 128;

  // Each feature has a column for each combination of these flags. In it, a missing value is the
  // infinity that selects the right or the left child.
  private static final int MISSING_IS_RIGHT = 1;
  private static final int ZERO_IS_MISSING = 2;
  private static final int COLUMNS_PER_FEATURE = 4;

  /** Node i has the children at 2i and 2i + 1. A leaf is its own child. */
  private record FlatTree(int depth, int[] columnOffsets, double[] values, int[] children) {}

  private final TreeModel model;
  private final List<FlatTree> trees;

  /** The rows of one block. Each thread needs its own. */
  private static final class Block {
    private final double[] columns;
    private final int[] nodes = new int[BLOCK_ROW_COUNT];
    private final double[] sums = new double[BLOCK_ROW_COUNT];

    Block(int featureCount) {
      columns = new double[featureCount * COLUMNS_PER_FEATURE * BLOCK_ROW_COUNT];
    }
  }

  /** Takes {@code sourceTrees} one at a time, so that they need not all be in memory. */
  TreeScorer(TreeModel model, Stream<List<TreeNode>> sourceTrees) {
    this.model = model;
    trees = sourceTrees.map(TreeScorer::flattenTree).toList();
  }

  private static FlatTree flattenTree(List<TreeNode> tree) {
    int[] depths = new int[tree.size()];
    int[] columnOffsets = new int[tree.size()];
    double[] values = new double[tree.size()];
    int[] children = new int[2 * tree.size()];
    for (int index = tree.size() - 1; index >= 0; index--) {
      TreeNode node = tree.get(index);
      values[index] = clampToFinite(node.value());
      children[2 * index] = node.isLeaf() ? index : node.left();
      children[2 * index + 1] = node.isLeaf() ? index : node.right();
      if (!node.isLeaf()) {
        int flags =
            (node.missing() == node.right() ? MISSING_IS_RIGHT : 0)
                | (node.zeroIsMissing() ? ZERO_IS_MISSING : 0);
        columnOffsets[index] = (node.feature() * COLUMNS_PER_FEATURE + flags) * BLOCK_ROW_COUNT;
        depths[index] = 1 + Math.max(depths[node.left()], depths[node.right()]);
      }
    }
    return new FlatTree(depths[0], columnOffsets, values, children);
  }

  /** Also maps -0 to 0, so that the sign of threshold - feature decides a split. */
  private static double clampToFinite(double value) {
    return Math.clamp(value, -Double.MAX_VALUE, Double.MAX_VALUE) + 0.0;
  }

  @Override
  public int getFeatureCount() {
    return model.featureCount();
  }

  @Override
  public ElementwiseKernel createKernel() {
    var block = new Block(model.featureCount());
    return (features, result, count) -> scoreRows(features, result, count, block);
  }

  private void scoreRows(double[][] features, double[] result, int count, Block block) {
    double[] sums = block.sums;
    for (int start = 0; start < count; start += BLOCK_ROW_COUNT) {
      int rowCount = Math.min(BLOCK_ROW_COUNT, count - start);
      loadColumns(features, start, rowCount, block.columns);
      Arrays.fill(sums, model.bias());
      trees.forEach(tree -> addLeafValues(tree, rowCount, block));
      for (int row = 0; row < rowCount; row++) {
        result[start + row] = Nulls.toFiniteOrNull(applyLink(model.scale() * sums[row]));
      }
    }
  }

  private void loadColumns(double[][] features, int start, int rowCount, double[] columns) {
    double missingValue = Objects.requireNonNullElse(model.missingValue(), Double.NaN);
    for (int column = 0; column < features.length * COLUMNS_PER_FEATURE; column++) {
      double[] feature = features[column / COLUMNS_PER_FEATURE];
      double missing =
          (column & MISSING_IS_RIGHT) != 0 ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
      for (int row = 0; row < rowCount; row++) {
        double value = model.library().roundFeature(feature[start + row]);
        boolean isMissing =
            Double.isNaN(value)
                || value == missingValue
                || (value == 0 && (column & ZERO_IS_MISSING) != 0);
        columns[column * BLOCK_ROW_COUNT + row] = isMissing ? missing : clampToFinite(value);
      }
    }
  }

  private static void addLeafValues(FlatTree tree, int rowCount, Block block) {
    double[] columns = block.columns;
    int[] nodes = block.nodes;
    double[] sums = block.sums;
    int[] columnOffsets = tree.columnOffsets();
    double[] values = tree.values();
    int[] children = tree.children();
    Arrays.fill(nodes, 0);
    for (int level = 0; level < tree.depth(); level++) {
      for (int row = 0; row < rowCount; row++) {
        int node = nodes[row];
        long isRight =
            Double.doubleToRawLongBits(values[node] - columns[columnOffsets[node] + row]) >>> 63;
        nodes[row] = children[2 * node + (int) isRight];
      }
    }
    for (int row = 0; row < rowCount; row++) {
      sums[row] += values[nodes[row]];
    }
  }

  private double applyLink(double sum) {
    return switch (model.link()) {
      case IDENTITY -> sum;
      case LOGISTIC -> 1 / (1 + StrictMath.exp(-sum));
      case EXPONENTIAL -> StrictMath.exp(sum);
      case SIGNED_SQUARE -> sum * Math.abs(sum);
    };
  }
}
