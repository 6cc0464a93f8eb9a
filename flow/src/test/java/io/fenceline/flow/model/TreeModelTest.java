package io.fenceline.flow.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.fenceline.core.Codec;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.kernel.FailureKernels;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TreeModelTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/models");

  /** Scores 10 below 2, and otherwise 20, also for a missing value. */
  private static final String XGBOOST_STUMP =
      """
      {"version": [3, 1, 3], "learner": {"attributes": {}, "objective": {"name": "reg:squarederror"},
        "learner_model_param": {"base_score": "0E0", "num_feature": "1"},
        "gradient_booster": {"name": "gbtree", "model": {"trees": [{
          "left_children": [1, -1, -1], "right_children": [2, -1, -1], "split_indices": [0, 0, 0],
          "split_conditions": [2E0, 10, 20], "default_left": [0, 0, 0]}]}}}}
      """;

  private record Expected(double[][] features, Map<String, double[]> predictions) {}

  @ParameterizedTest
  @CsvSource({
    "expected.json, 12",
    "expected_categorical.json, 2",
    "expected_reloaded.json, 2",
    "expected_objectives.json, 5"
  })
  void matchesThePredictionsOfTheLibraries(String fileName, int modelCount) throws IOException {
    Expected expected = Codec.fromJson(readFile(fileName), Expected.class);
    double[][] columns =
        IntStream.range(0, 3)
            .mapToObj(feature ->
                Arrays.stream(expected.features()).mapToDouble(row -> row[feature]).toArray())
            .toArray(double[][]::new);
    assertThat(expected.predictions()).hasSize(modelCount);

    for (var entry : expected.predictions().entrySet()) {
      // With its names, a file of only categories could have been trained on other codes.
      String types = "\"feature_types\":[\"c\",\"c\",\"c\"]";
      String names = "\"feature_names\":[\"a\",\"b\",\"c\"],";
      TreeModel model =
          parseText(
              readFile(entry.getKey()).replace(names + types, "\"feature_names\":[]," + types));
      double[] actual = scoreRows(model, columns);

      // XGBoost sums its trees in float32.
      double tolerance = model.library() == TreeModel.Library.XGBOOST ? 1e-6 : 1e-14;
      assertThat(actual).as(entry.getKey()).containsExactly(entry.getValue(), within(tolerance));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          xgboost_regression.json | reg:squarederror  | survival:cox       | objective=survival:cox
          xgboost_regression.json | "num_class":"0"   | "num_class":"3"    | several outputs
          xgboost_regression.json | "categories":[]   | "categories":[1]   | categorical split
          xgboost_regression.json | left_children":[1 | left_children":[0  | node 0 of a tree is invalid
          xgboost_regression.json | {"learner"        | {Llearner          | unknown file format
          xgboost_weighted.json   | weight_drop       | tree_scale         | unknown field 'tree_scale'
          xgboost_weighted.json   | weight_drop":[    | weight_drop":[1,   | 7 weights for 6 trees
          xgboost_regression.json | "parents"         | "slopes"           | unknown field 'slopes'
          xgboost_regression.json | "num_target"      | "offset"           | unknown field 'offset'
          lightgbm_regression.txt | shrinkage=        | offset=            | unknown field 'offset'
          lightgbm_regression.txt | is_linear=0       | is_linear=1        | linear_tree
          lightgbm_regression.txt | =regression       | =cross_entropy_lambda | objective=cross_entropy_lambda
          lightgbm_categorical.txt | categorical:null | categorical:[[7]]  | own category codes
          lightgbm_regression.txt | categorical:null  | categorical:[[7]]  | own category codes
          xgboost_regression.json | "attributes":{ | "attributes":{"best_iteration":"4" | after best_iteration=4
          lightgbm_regression.txt | end of trees      | end                | ends before
          lightgbm_regression.txt | max_feature_idx=2 | max_feature_idx=0  | of a tree is invalid
          """)
  void refusesModelThatItCannotScoreExactly(
      String fileName, String original, String replacement, String expected) throws IOException {
    String text = readFile(fileName).replace(original, replacement);

    assertThatThrownBy(() -> parseText(text))
        .isInstanceOf(FencelineException.class)
        .hasMessageContaining(expected);
  }

  @ParameterizedTest
  @CsvSource({"0, 20, 10", "-999.9, 10, 20", "NaN, 10, 10", "null, 10, 10"})
  void appliesTheRecordedMissingValue(String missing, double zeroScore, double sentinelScore)
      throws IOException {
    TreeModel model = parseText(addEstimatorParameters("{\"missing\": " + missing + "}"), null);

    assertThat(scoreRows(model, new double[][] {{0, -999.9, 1, Double.NaN}}))
        .containsExactly(zeroScore, sentinelScore, 10, 20);
  }

  @Test
  void acceptsAForestWhoseSizeIsOnlyInBestNtreeLimit() throws IOException {
    String text =
        readFile("xgboost_regression.json")
            .replace(
                "\"attributes\":{",
                "\"attributes\":{\"best_iteration\":\"0\",\"best_ntree_limit\":\"6\"");

    assertThat(parseText(text).trees()).hasSize(6);
  }

  @Test
  void refusesEstimatorParametersWithoutTheMissingValue() {
    assertThatThrownBy(() -> parseText(addEstimatorParameters("{\"n_estimators\": 1}"), null))
        .hasMessageContaining("--missing NaN");
  }

  @Test
  void refusesAnXgboostFileWhoseMissingValueIsUnknown() {
    assertThatThrownBy(() -> parseText(readFile("xgboost_missing_zero.json"), null))
        .hasMessageContaining("--missing NaN");
  }

  @ParameterizedTest
  @CsvSource({"0, 20, 10", "-0.0, 20, 10", "-999.9, 10, 20", "NaN, 10, 10", "Infinity, 10, 10"})
  void appliesTheStatedMissingValue(double missing, double zeroScore, double sentinelScore)
      throws IOException {
    Model model = Model.decode(parseText(XGBOOST_STUMP, missing).encode().text());

    assertThat(scoreRows(model, new double[][] {{0, -999.9, 1, Double.NaN}}))
        .containsExactly(zeroScore, sentinelScore, 10, 20);
  }

  @Test
  void refusesAMissingValueThatContradictsTheFile() throws IOException {
    String text = addEstimatorParameters("{\"missing\": -999.9}");

    assertThat(parseText(text, -999.9)).isEqualTo(parseText(text, null));
    assertThatThrownBy(() -> parseText(text, Double.NaN))
        .hasMessageContaining("records missing=-999.9");
    assertThatThrownBy(() -> parseText(readFile("lightgbm_regression.txt"), 0.0))
        .hasMessageContaining("only to XGBoost");
  }

  private static String addEstimatorParameters(String parameters) {
    return XGBOOST_STUMP.replace("{}", Codec.toJson(Map.of("scikit_learn", parameters)));
  }

  @ParameterizedTest
  @CsvSource({"-Infinity, 1, 20, 10", "-Infinity, 0, 20, 20", "Infinity, 0, 10, 20"})
  void scoresAnInfiniteSplitCondition(
      String condition, int defaultLeft, double score, double missingScore) throws IOException {
    TreeModel model =
        parseText(
            XGBOOST_STUMP
                .replace("2E0", condition)
                .replace("left\": [0", "left\": [" + defaultLeft));

    assertThat(scoreRows(model, new double[][] {{-1e300, 0, 3e38, Double.NaN}}))
        .containsExactly(score, score, score, missingScore);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1E-8, -18.42068",
    "2, 1E-8, -13.81551",
    "2, 1E0, 13.74516",
    "1, 9.9999E-1, 11.51157"
  })
  void invertsAnExtremeBaseScoreLikeItsXgboostRelease(
      int minorVersion, String baseScore, double expected) throws IOException {
    String text =
        XGBOOST_STUMP
            .replace("[3, 1", "[3, " + minorVersion)
            .replace("reg:squarederror", "binary:logistic")
            .replace("0E0", baseScore);

    assertThat(parseText(text).bias()).isCloseTo(expected, within(1e-5));
  }

  @Test
  void refusesCategoriesOfADataFrameWithoutTheirCodes() throws IOException {
    String text =
        readFile("xgboost_categorical.json")
            .replace("\"feature_names\":[]", "\"feature_names\":[\"a\",\"b\",\"c\"]");

    assertThat(parseText(text).featureNames()).hasSize(3);
    assertThatThrownBy(() -> parseText(text.replace("\"q\"", "\"float\"")))
        .hasMessageContaining("whose codes the file does not record");
    assertThatThrownBy(() -> parseText(readFile("xgboost_category_frame.json")))
        .hasMessageContainingAll("whose codes the file does not record", "feature_names to None");
  }

  @Test
  void storesFeatureNames() throws IOException {
    assertThat(
            Model.decode(parseText(readFile("xgboost_weighted.json")).encode().text())
                .featureNames())
        .containsExactly("a", "b", "c");
    assertThat(parseText(readFile("lightgbm_regression.txt")).featureNames())
        .containsExactly("Column_0", "Column_1", "Column_2");
    assertThat(
            Model.decode(parseText(readFile("xgboost_dart.json")).encode().text()).featureNames())
        .isEmpty();
  }

  @Test
  void refusesWrongFeatureCount() throws IOException {
    TreeModel model = parseText(readFile("lightgbm_regression.txt"));

    double failure = scoreRows(model, new double[2][1])[0];

    assertThat(FailureKernels.isFailure(failure)).isTrue();
    assertThat(FailureKernels.findMessage(FailureKernels.toFlag(failure)).orElseThrow())
        .contains("featureCount=3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lightgbm_categorical.txt", "xgboost_regression.json"})
  void storesTheTreesOfALargeModelApart(String fileName) throws IOException {
    TreeModel small = parseText(readFile(fileName));
    var large =
        new TreeModel(
            1,
            small.library(),
            3,
            0,
            1,
            TreeModel.Link.IDENTITY,
            Collections.nCopies(20_000, small.trees()).stream().flatMap(List::stream).toList(),
            List.of(),
            null,
            null);
    double[][] columns = {{0, 1, 2, Double.NaN}, {3, -1, Double.NaN, 0.5}, {1, 0, 7, 4}};
    double[] expected = new double[4];
    new TreeScorer(large, large.trees().stream()).createKernel().apply(columns, expected, 4);

    assertThat(large.encode().text()).hasSizeLessThan(1_000);
    assertThat(large.encode().chunks()).hasSizeGreaterThan(1);
    assertThat(scoreRows(large, columns)).isEqualTo(expected).doesNotContain(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tree\nversion=", "{\"learner\": "})
  void refusesAnEndlessFile(String start) {
    var spaces =
        new InputStream() {
          @Override
          public int read() {
            return ' ';
          }
        };

    assertThatThrownBy(
            () -> Model.parseFile(new SequenceInputStream(toStream(start), spaces), null))
        .hasMessageContaining("more than 33554432 bytes");
  }

  static double[] scoreRows(Model model, double[][] columns) {
    Model.Encoded encoded = model.encode();
    double[] scores = new double[columns[0].length];
    double[][] arguments =
        Stream.concat(Stream.of(new double[1]), Stream.of(columns)).toArray(double[][]::new);
    new PredictionKernel(
            _ -> encoded.text(), new TreeScorers(_ -> encoded.chunks().stream()), columns.length)
        .apply(arguments, scores, scores.length);
    return scores;
  }

  private static TreeModel parseText(String text) throws IOException {
    return parseText(text, Double.NaN);
  }

  private static TreeModel parseText(String text, @Nullable Double missing) throws IOException {
    return (TreeModel) Model.parseFile(toStream(text), missing);
  }

  private static InputStream toStream(String text) {
    return new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
  }

  private static String readFile(String name) throws IOException {
    return Files.readString(DIRECTORY.resolve(name));
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "1, 3"})
  void acceptsModelThatEndsAtBestIteration(int bestIteration, int parallelTreeCount)
      throws IOException {
    String text =
        readFile("xgboost_regression.json")
            .replace(
                "\"attributes\":{", "\"attributes\":{\"best_iteration\":\"" + bestIteration + "\"")
            .replace("num_parallel_tree\":\"1", "num_parallel_tree\":\"" + parallelTreeCount);

    assertThat(parseText(text).trees()).hasSize(6);
  }

  @Test
  void detectsReorderedFeatureNamesWithSpaces() {
    List<String> savedNames = List.of("Adj_Close", "Market_Cap");

    assertThat(FeatureNames.isReordered(List.of("Market Cap", "Adj Close"), savedNames)).isTrue();
    assertThat(FeatureNames.isReordered(List.of("Adj Close", "Market Cap"), savedNames)).isFalse();
  }
}
