package io.fenceline.flow.model;

import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/** A tree's nodes in the binary form that docs/formats/flow.md specifies. Immutable. */
final class PackedTree extends AbstractList<TreeNode> implements RandomAccess {
  /** A tree then fits a blob. */
  static final int MAX_NODE_COUNT = 2_000_000;

  private static final int LEFT_OFFSET = 8;
  private static final int RIGHT_OFFSET = 12;
  private static final int FEATURE_OFFSET = 16;
  private static final int FLAGS_OFFSET = 18;
  private static final int NODE_BYTE_COUNT = 19;
  private static final int MISSING_IS_RIGHT = 1;
  private static final int ZERO_IS_MISSING = 2;
  private static final int TARGET_CHUNK_BYTE_COUNT = 8 << 20;

  private final ByteBuffer bytes;

  private PackedTree(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  static PackedTree of(List<TreeNode> nodes) {
    if (nodes instanceof PackedTree packed) {
      return packed;
    }
    ByteBuffer bytes = ByteBuffer.allocate(nodes.size() * NODE_BYTE_COUNT);
    for (TreeNode node : nodes) {
      if (node.feature() != (short) node.feature()) {
        TreeModel.requireSupported(false, "feature=" + node.feature());
      }
      int flags =
          (node.missing() == node.right() ? MISSING_IS_RIGHT : 0)
              | (node.zeroIsMissing() ? ZERO_IS_MISSING : 0);
      bytes
          .putDouble(node.value())
          .putInt(node.left())
          .putInt(node.right())
          .putShort((short) node.feature())
          .put((byte) flags);
    }
    return new PackedTree(bytes);
  }

  @Override
  public TreeNode get(int index) {
    int offset = Objects.checkIndex(index, size()) * NODE_BYTE_COUNT;
    int left = bytes.getInt(offset + LEFT_OFFSET);
    int right = bytes.getInt(offset + RIGHT_OFFSET);
    int flags = bytes.get(offset + FLAGS_OFFSET);
    return new TreeNode(
        bytes.getShort(offset + FEATURE_OFFSET),
        bytes.getDouble(offset),
        left,
        right,
        (flags & MISSING_IS_RIGHT) != 0 ? right : left,
        (flags & ZERO_IS_MISSING) != 0);
  }

  @Override
  public int size() {
    return bytes.capacity() / NODE_BYTE_COUNT;
  }

  /** Joins consecutive trees, each after its node count, into chunks of about 8 MiB. */
  static List<byte[]> encodeChunks(List<List<TreeNode>> trees) {
    List<byte[]> chunks = new ArrayList<>();
    for (int start = 0, end = 0; start < trees.size(); start = end) {
      int byteCount = 0;
      while (end < trees.size() && byteCount < TARGET_CHUNK_BYTE_COUNT) {
        byteCount += Integer.BYTES + trees.get(end++).size() * NODE_BYTE_COUNT;
      }
      ByteBuffer chunk = ByteBuffer.allocate(byteCount);
      for (List<TreeNode> tree : trees.subList(start, end)) {
        chunk.putInt(tree.size()).put(of(tree).bytes.duplicate().clear());
      }
      chunks.add(chunk.array());
    }
    return chunks;
  }

  static List<List<TreeNode>> decodeChunk(byte[] chunk) {
    List<List<TreeNode>> trees = new ArrayList<>();
    for (ByteBuffer rest = ByteBuffer.wrap(chunk); rest.hasRemaining(); ) {
      int byteCount = rest.getInt() * NODE_BYTE_COUNT;
      trees.add(new PackedTree(rest.slice(rest.position(), byteCount)));
      rest.position(rest.position() + byteCount);
    }
    return trees;
  }
}
