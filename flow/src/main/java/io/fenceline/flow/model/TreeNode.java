package io.fenceline.flow.model;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * A node of a decision tree. Children are indexes in the tree's list of nodes.
 *
 * @param feature the index of the feature that the node tests, or -1 for a leaf
 * @param value a leaf's value, or the greatest feature value that selects {@code left}
 * @param missing the child for a null feature, and for 0 if {@code zeroIsMissing}
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record TreeNode(
    int feature, double value, int left, int right, int missing, boolean zeroIsMissing) {
  static TreeNode createLeaf(double value) {
    return new TreeNode(-1, value, 0, 0, 0, false);
  }

  boolean isLeaf() {
    return feature < 0;
  }
}
