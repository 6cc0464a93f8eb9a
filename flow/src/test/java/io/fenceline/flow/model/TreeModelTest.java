package io.fenceline.flow.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.fenceline.core.Codec;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
      TreeModel model = TreeModel.decode(TreeModel.parseFile(readFile(entry.getKey())).encode());
      double[] actual = new double[columns[0].length];
      new TreeScorer(model).scoreRows(columns, actual, actual.length);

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
          lightgbm_regression.txt | end of trees      | end                | ends before
          lightgbm_regression.txt | max_feature_idx=2 | max_feature_idx=0  | of a tree is invalid
          """)
  void refusesModelThatItCannotScoreExactly(
      String fileName, String original, String replacement, String expected) throws IOException {
    String text = readFile(fileName).replace(original, replacement);

    assertThatThrownBy(() -> TreeModel.parseFile(text))
        .isInstanceOf(FencelineException.class)
        .hasMessageContaining(expected);
  }

  @Test
  void storesFeatureNames() throws IOException {
    assertThat(
            TreeModel.decode(TreeModel.parseFile(readFile("xgboost_weighted.json")).encode())
                .featureNames())
        .containsExactly("a", "b", "c");
    assertThat(TreeModel.parseFile(readFile("lightgbm_regression.txt")).featureNames())
        .containsExactly("Column_0", "Column_1", "Column_2");
    assertThat(
            TreeModel.decode(TreeModel.parseFile(readFile("xgboost_dart.json")).encode())
                .featureNames())
        .isEmpty();
  }

  @Test
  void refusesWrongFeatureCount() throws IOException {
    TreeModel model = TreeModel.parseFile(readFile("lightgbm_regression.txt"));

    assertThatThrownBy(() -> new TreeScorer(model).scoreRows(new double[2][1], new double[1], 1))
        .hasMessageContaining("featureCount=3");
  }

  private static String readFile(String name) throws IOException {
    return Files.readString(DIRECTORY.resolve(name));
  }
}
