package io.fenceline.flow.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;

/**
 * Reads LightGBM's text model format: a header and a section for each tree, of name=value lines.
 */
final class LightGbmReader {
  // A decision_type holds these two flags, and above them the kind of value that is missing.
  private static final int CATEGORICAL_FLAG = 1;
  private static final int DEFAULT_LEFT_FLAG = 2;
  private static final int MISSING_TYPE_SHIFT = 2;
  private static final int MISSING_NONE = 0;
  private static final int MISSING_ZERO = 1;
  private static final Pattern SPACE = Pattern.compile(" ");
  private static final int MAX_FIELD_COUNT = 1_000;
  private static final String BINARY_OBJECTIVE = "binary sigmoid:";

  private static final String HEADER_FIELDS =
      "|tree|version|num_(class|tree_per_iteration)|label_index|max_feature_idx|objective|average_output|feature_(names|infos)|monotone_constraints|tree_sizes";

  private static final String TREE_FIELDS =
      "|num_(leaves|cat)|split_(feature|gain)|cat_(boundaries|threshold)|threshold|decision_type|(left|right)_child|(leaf|internal)_(value|weight|count)|is_linear|shrinkage";

  private record Section(Map<String, String> fields) {
    void addLine(String line) {
      String[] parts = line.split("=", 2);
      fields.put(parts[0], parts[parts.length - 1].strip());
      ModelFile.checkLimit(fields.size(), MAX_FIELD_COUNT, "fields in a section");
    }

    String getText(String name) {
      return Objects.requireNonNull(fields.get(name), () -> "the field " + name + " is missing");
    }

    double[] getNumbers(String name) {
      return SPACE
          .splitAsStream(getText(name))
          .filter(word -> !word.isEmpty())
          .mapToDouble(word -> Double.parseDouble(word.replace("inf", "Infinity")))
          .toArray();
    }

    int[] getIntegers(String name) {
      return Arrays.stream(getNumbers(name)).mapToInt(number -> (int) number).toArray();
    }
  }

  private LightGbmReader() {}

  static TreeModel readModel(ModelFile file) throws IOException {
    var lines = new BufferedReader(new InputStreamReader(file, UTF_8));
    var header = new Section(new HashMap<>());
    boolean hasTree = readSection(lines, header);
    TreeModel.requireSupported(
        header.getText("num_class").equals("1"), "a model with several outputs");
    while (hasTree) {
      var tree = new Section(new HashMap<>());
      hasTree = readSection(lines, tree);
      file.addTree(readNodes(tree));
    }
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      // An ordered category is mapped to its codes too, but has numeric splits.
      CategoricalSplit.requirePlainCodes(!line.startsWith("pandas_categorical:[["));
    }
    List<List<TreeNode>> trees = file.getTrees();
    TreeModel.requireKnownFields("the header", header.fields().keySet(), HEADER_FIELDS);
    // The file of a custom objective names none, and the library predicts the trees' sum.
    String objective = header.fields().getOrDefault("objective", "custom");
    boolean isBinary = objective.startsWith(BINARY_OBJECTIVE);
    double sigmoidScale =
        isBinary ? Double.parseDouble(objective.substring(BINARY_OBJECTIVE.length())) : 1;
    TreeModel.Link link = isBinary ? TreeModel.Link.LOGISTIC : findLink(objective);
    return new TreeModel(
        link == TreeModel.Link.SIGNED_SQUARE
            ? Model.NETWORK_FORMAT_VERSION
            : TreeModel.FORMAT_VERSION,
        TreeModel.Library.LIGHTGBM,
        Integer.parseInt(header.getText("max_feature_idx")) + 1,
        0,
        sigmoidScale / (header.fields().containsKey("average_output") ? trees.size() : 1),
        link,
        trees,
        header.fields().containsKey("feature_names")
            ? List.of(header.getText("feature_names").split(" ", -1))
            : List.of(),
        null,
        null);
  }

  /** Returns whether a tree follows the section. */
  private static boolean readSection(BufferedReader lines, Section section) throws IOException {
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      if (line.startsWith("Tree=") || line.startsWith("end of trees")) {
        return line.startsWith("Tree=");
      }
      section.addLine(line);
    }
    throw new IllegalArgumentException("the file ends before the line 'end of trees'");
  }

  private static TreeModel.Link findLink(String objective) {
    return switch (objective) {
      case "custom",
          "regression",
          "regression_l1",
          "huber",
          "fair",
          "quantile",
          "mape",
          "lambdarank",
          "rank_xendcg" ->
          TreeModel.Link.IDENTITY;
      case "regression sqrt", "regression_l1 sqrt", "fair sqrt", "quantile sqrt", "mape sqrt" ->
          TreeModel.Link.SIGNED_SQUARE;
      case "cross_entropy" -> TreeModel.Link.LOGISTIC;
      case "poisson", "gamma", "tweedie" -> TreeModel.Link.EXPONENTIAL;
      default -> throw new IllegalArgumentException("objective=" + objective + " is not supported");
    };
  }

  /** Lists the splits and then the leaves. The file refers to leaf i as the child ~i. */
  private static List<TreeNode> readNodes(Section tree) {
    TreeModel.requireSupported(!"1".equals(tree.fields().get("is_linear")), "linear_tree");
    int[] features = tree.getIntegers("split_feature");
    CategoricalSplit.checkNodeCount(features.length);
    double[] thresholds = tree.getNumbers("threshold");
    int[] decisionTypes = tree.getIntegers("decision_type");
    int[] leftChildren = tree.getIntegers("left_child");
    int[] rightChildren = tree.getIntegers("right_child");
    List<BitSet> categorySets = readCategorySets(tree);
    IntUnaryOperator toIndex = child -> child < 0 ? features.length + ~child : child;
    List<TreeNode> nodes = new ArrayList<>();
    Map<Integer, CategoricalSplit> splits = new HashMap<>();
    long boundCount = 0;
    for (int index = 0; index < features.length; index++) {

      int missingType = decisionTypes[index] >> MISSING_TYPE_SHIFT;
      // A feature that was never missing in training treats null as 0.
      boolean missingIsLeft =
          missingType == MISSING_NONE
              ? thresholds[index] >= 0
              : (decisionTypes[index] & DEFAULT_LEFT_FLAG) != 0;
      int left = toIndex.applyAsInt(leftChildren[index]);
      int right = toIndex.applyAsInt(rightChildren[index]);
      if ((decisionTypes[index] & CATEGORICAL_FLAG) != 0) {
        // LightGBM truncates a value, so category 0 starts above -1.
        List<Double> bounds =
            CategoricalSplit.listBounds(categorySets.get((int) thresholds[index]).stream(), -1);
        boundCount += bounds.size();
        CategoricalSplit.checkNodeCount(boundCount);
        splits.put(index, new CategoricalSplit(bounds, left, right, false));
      }
      nodes.add(
          new TreeNode(
              features[index],
              thresholds[index],
              left,
              right,
              missingIsLeft ? left : right,
              missingType == MISSING_ZERO));
    }
    TreeModel.requireKnownFields("a tree", tree.fields().keySet(), TREE_FIELDS);
    double[] leafValues = tree.getNumbers("leaf_value");
    CategoricalSplit.checkNodeCount(leafValues.length);
    Arrays.stream(leafValues).mapToObj(TreeNode::createLeaf).forEach(nodes::add);
    return CategoricalSplit.expandSplits(nodes, splits);
  }

  /** Each set is a range of unsigned 32-bit words. */
  private static List<BitSet> readCategorySets(Section tree) {
    if (!tree.fields().containsKey("cat_threshold")) {
      return List.of();
    }
    double[] words = tree.getNumbers("cat_threshold");
    int[] starts = tree.getIntegers("cat_boundaries");
    List<BitSet> sets = new ArrayList<>();
    for (int index = 1; index < starts.length; index++) {
      double[] setWords = Arrays.stream(words, starts[index - 1], starts[index]).toArray();
      ByteBuffer bytes =
          ByteBuffer.allocate(setWords.length * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      Arrays.stream(setWords).forEach(word -> bytes.putInt((int) (long) word));
      sets.add(BitSet.valueOf(bytes.array()));
    }
    return sets;
  }
}
