package io.fenceline.flow.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.fenceline.core.Codec;
import io.fenceline.core.FencelineException;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TreeModelTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/models");

  private record Expected(double[][] features, Map<String, double[]> predictions) {}

  @ParameterizedTest
  @CsvSource({"expected.json, 12", "expected_categorical.json, 2"})
  void matchesThePredictionsOfTheLibraries(String fileName, int modelCount) throws IOException {
    Expected expected = Codec.fromJson(readFile(fileName), Expected.class);
    double[][] columns =
        IntStream.range(0, 3)
            .mapToObj(feature ->
                Arrays.stream(expected.features()).mapToDouble(row -> row[feature]).toArray())
            .toArray(double[][]::new);
    assertThat(expected.predictions()).hasSize(modelCount);

    for (var entry : expected.predictions().entrySet()) {
      TreeModel model = parseText(readFile(entry.getKey()));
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
          lightgbm_regression.txt | =regression       | =regression sqrt   | objective=regression sqrt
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

  @Test
  void storesFeatureNames() throws IOException {
    assertThat(
            TreeModel.decode(parseText(readFile("xgboost_weighted.json")).encode().text())
                .featureNames())
        .containsExactly("a", "b", "c");
    assertThat(parseText(readFile("lightgbm_regression.txt")).featureNames())
        .containsExactly("Column_0", "Column_1", "Column_2");
    assertThat(
            TreeModel.decode(parseText(readFile("xgboost_dart.json")).encode().text())
                .featureNames())
        .isEmpty();
  }

  @Test
  void refusesWrongFeatureCount() throws IOException {
    TreeModel model = parseText(readFile("lightgbm_regression.txt"));

    assertThatThrownBy(() -> scoreRows(model, new double[2][1]))
        .hasMessageContaining("featureCount=3");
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
            null);
    double[][] columns = {{0, 1, 2, Double.NaN}, {3, -1, Double.NaN, 0.5}, {1, 0, 7, 4}};
    double[] expected = new double[4];
    new TreeScorer(large, large.trees().stream())
        .scoreRows(columns, expected, 4, new TreeScorer.Block(3));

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

    assertThatThrownBy(() -> TreeModel.parseFile(new SequenceInputStream(toStream(start), spaces)))
        .hasMessageContaining("more than 33554432 bytes");
  }

  private static double[] scoreRows(TreeModel model, double[][] columns) {
    TreeModel.Encoded encoded = model.encode();
    double[] scores = new double[columns[0].length];
    new TreeScorers(_ -> encoded.chunks().stream())
        .getScorer(encoded.text())
        .scoreRows(columns, scores, scores.length, new TreeScorer.Block(columns.length));
    return scores;
  }

  private static TreeModel parseText(String text) throws IOException {
    return TreeModel.parseFile(toStream(text));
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
