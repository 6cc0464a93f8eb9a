package io.fenceline.flow.model;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.fenceline.core.Codec;
import io.fenceline.core.FencelineException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NetworkModelTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/models");

  private record Expected(double[][] features, Map<String, double[]> predictions) {}

  @ParameterizedTest
  @ValueSource(strings = {"linear", "imputed", "relu", "tanh", "float64", "residual"})
  void matchesThePredictionsOfTheLibraries(String name) throws IOException {
    Expected expected =
        Codec.fromJson(Files.readString(DIRECTORY.resolve("expected_onnx.json")), Expected.class);
    double[][] columns = new double[3][];
    Arrays.setAll(
        columns,
        feature -> Arrays.stream(expected.features()).mapToDouble(row -> row[feature]).toArray());

    double[] actual = TreeModelTest.scoreRows(parseBytes(readFile(name)), columns);

    assertThat(actual).containsExactly(expected.predictions().get(name + ".onnx"), within(3e-6));
  }

  @Test
  void readsTheAxesOfASqueezeFromItsAttribute() throws IOException {
    Model model = parseBytes(readFile("opset12"));

    assertThat(TreeModelTest.scoreRows(model, new double[][] {{3}, {4}})).containsExactly(2.5);
  }

  @ParameterizedTest
  @CsvSource({
    "opset12, 'axes@\u0001', 'axes@\u0002', 'an axis other than'",
    "forest, '', '', 'operators [TreeEnsembleRegressor] are not supported'",
    "relu, Relu, Selu, 'operators [Selu] are not supported'",
    "residual, transB, transA, 'Gemm, transA is not supported'",
    "residual, epsilon, spatial, 'attributes [spatial]'",
    "residual, Add, Mul, 'Mul, input 1 must be a constant'",
    "linear, ai.onnx.ml, com.vendor, com.vendor.LinearRegressor"
  })
  void refusesWhatItCannotScoreByName(
      String name, String original, String replacement, String expected) throws IOException {
    byte[] bytes =
        new String(readFile(name), ISO_8859_1).replace(original, replacement).getBytes(ISO_8859_1);

    assertThatThrownBy(() -> parseBytes(bytes))
        .isInstanceOf(FencelineException.class)
        .hasMessageContaining(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"imputed", "relu", "residual"})
  void damagedFileIsRefusedOrScoredWithoutAnotherException(String name) throws IOException {
    var random = new SplittableRandom(1);
    byte[] original = readFile(name);
    int refusedCount = 0;
    for (int trial = 0; trial < 3_000; trial++) {
      byte[] bytes =
          Arrays.copyOf(
              original, trial % 10 == 0 ? random.nextInt(1, original.length) : original.length);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 12 : 256);
      Model model;
      try {
        model = parseBytes(bytes);
      } catch (FencelineException _) {
        refusedCount++;
        continue;
      }
      assertThat(TreeModelTest.scoreRows(model, new double[model.featureCount()][3])).hasSize(3);
    }
    assertThat(refusedCount).isBetween(300, 2_900);
  }

  @Test
  void largeNetworkIsStoredApartAndScoresEachRowByItself() {
    var random = new SplittableRandom(1);
    var builder = new NetworkBuilder(700, false);
    int hidden =
        builder.addDense(
            0, new double[801], (unit, term) -> unit == 800 ? term : random.nextGaussian());
    Model model =
        builder.build(
            builder.addDense(hidden, new double[] {0.5}, (_, term) -> term == 800 ? 2 : 0));
    double[][] columns = new double[700][21];
    IntStream.range(0, 21).forEach(row -> columns[row * 30][row] = 1);

    assertThat(model.encode().text()).hasSizeLessThan(1_000);
    assertThat(model.encode().chunks()).hasSize(2);
    assertThat(TreeModelTest.scoreRows(model, columns))
        .containsExactly(IntStream.range(0, 21).mapToDouble(row -> 60 * row + 0.5).toArray());
  }

  @Test
  void float32LayerRoundsEachProductAndSumInOrder() {
    var random = new SplittableRandom(1);
    double[][] weights = new double[7][];
    Arrays.setAll(weights, _ -> random.doubles(50).map(x -> (float) (x - 0.5)).toArray());
    double[][] columns = new double[50][];
    Arrays.setAll(columns, _ -> random.doubles(77).toArray());
    for (int unit = 0; unit < weights.length; unit++) {
      int selectedUnit = unit;
      var builder = new NetworkBuilder(50, true);
      int hidden = builder.addDense(0, new double[7], (each, term) -> weights[each][term]);
      int output =
          builder.addDense(hidden, new double[1], (_, term) -> term == selectedUnit ? 1 : 0);
      double[] expected = new double[77];
      for (int row = 0; row < expected.length; row++) {
        float sum = 0;
        for (int term = 0; term < columns.length; term++) {
          sum += (float) columns[term][row] * (float) weights[unit][term];
        }
        expected[row] = sum;
      }

      assertThat(TreeModelTest.scoreRows(builder.build(output), columns)).containsExactly(expected);
    }
  }

  private static Model parseBytes(byte[] bytes) throws IOException {
    return Model.parseFile(new ByteArrayInputStream(bytes), null);
  }

  private static byte[] readFile(String name) throws IOException {
    return Files.readAllBytes(DIRECTORY.resolve(name + ".onnx"));
  }
}
