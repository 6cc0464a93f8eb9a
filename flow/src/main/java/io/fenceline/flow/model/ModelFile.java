package io.fenceline.flow.model;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * The bytes of a model file, and the trees read so far. Its limits bound a reader's memory, because
 * a reader holds the text of one tree at a time. Not thread-safe.
 */
final class ModelFile extends InputStream {
  private static final int MAX_PART_BYTE_COUNT = 32 << 20;
  private static final int MAX_NODE_COUNT = 8_000_000;
  private static final int MAX_TREE_COUNT = 1_000_000;

  private final InputStream source;
  private final List<List<TreeNode>> trees = new ArrayList<>();
  private long byteCount;
  private long treeEnd;
  private long nodeCount;

  ModelFile(InputStream source) {
    this.source = source;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = source.read(target, offset, length);
    byteCount += Math.max(0, count);
    checkLimit(byteCount, TreeModel.MAX_FILE_BYTE_COUNT, "bytes");
    checkLimit(byteCount - treeEnd, MAX_PART_BYTE_COUNT, "bytes in one tree, or outside its trees");
    return count;
  }

  /** Adds the tree whose text has just been read. */
  void addTree(List<TreeNode> nodes) {
    nodeCount += nodes.size();
    checkLimit(nodeCount, MAX_NODE_COUNT, "nodes");
    checkLimit(trees.size() + 1L, MAX_TREE_COUNT, "trees");
    trees.add(PackedTree.of(nodes));
    treeEnd = byteCount;
  }

  List<List<TreeNode>> getTrees() {
    return trees;
  }

  static void checkLimit(long count, long limit, String unit) {
    if (count > limit) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The model file has more than %d %s. Train a smaller model".formatted(limit, unit));
    }
  }
}
