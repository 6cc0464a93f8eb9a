package io.fenceline.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.flow.model.Model;
import io.fenceline.flow.model.ModelDataset;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import io.fenceline.reference.WindowRows;
import io.fenceline.reference.generator.DataGenerator;
import io.fenceline.reference.generator.Precision;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PredictionTest {
  private static final Path MODELS =
      Path.of(System.getProperty("fenceline.root"), "flow/src/test/resources/models");
  private static final List<String> FILE_NAMES =
      List.of(
          "relu.onnx",
          "imputed.onnx",
          "residual.onnx",
          "tanh.onnx",
          "lightgbm_sqrt.txt",
          "xgboost_logistic.json");

  /** Each new version restates the lookback. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "score",
        "ts_sum(score, 9, min_count = 1)",
        "lag(first_release(cs_demean(score)), 2)"
      })
  void versionsOfAnyKindAgreeWithTheReferenceInAllModes(String expression) throws IOException {
    var random = new SplittableRandom(expression.hashCode());
    List<RecordVersion> versions = new ArrayList<>();
    for (String name : FILE_NAMES) {
      try (InputStream file = Files.newInputStream(MODELS.resolve(name))) {
        long knownTime = DataGenerator.START_TIME + (5 + 12L * versions.size()) * Times.MINUTE;
        String text = Model.parseFile(file, Double.NaN).encode().text();
        versions.add(
            RecordVersion.of(
                ModelDataset.KEY,
                ModelDataset.EVENT_TIME,
                knownTime,
                Map.of(ModelDataset.COLUMN, text)));
      }
    }
    List<String> keys = IntStream.range(0, 37).mapToObj(index -> "K" + index).toList();
    List<TestDataset> datasets =
        new ArrayList<>(
            new DataGenerator(random, Precision.QUANTIZED).generateCatalog(keys).datasets());
    datasets.add(new TestDataset("ranker", ModelDataset.SCHEMA, versions));
    String text =
        """
        input trades
        input quotes
        input ranker
        bar 1m
        let score = predict(ranker, [last(trades.price), latest(quotes.bid, 9m), sum(trades.size) / 8])
        output y =\
        """;

    List<WindowRows> windows =
        FlowAgreement.assertAgreement(
            text + expression, new TestCatalog(datasets, Map.of()), random);

    assertThat(windows.getFirst().rows()).isEmpty();
    assertThat(windows.subList(8, windows.size())).noneMatch(window -> window.rows().isEmpty());
  }
}
