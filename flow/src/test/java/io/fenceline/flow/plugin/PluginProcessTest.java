package io.fenceline.flow.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PluginProcessTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {"return Math.log(x[0]);", "return Arrays.stream(x).map(Math::log).toArray()[0];"})
  void pinsMathToStrictMath(String body) throws IOException {
    double[] values = new SplittableRandom(1).doubles(2_000).toArray();

    assertThat(callForEach(loadOperator(body), values))
        .containsExactly(Arrays.stream(values).map(StrictMath::log).toArray());
  }

  @Test
  void runsRecordsCollectionsAndSeededRandomness() throws IOException {
    PluginJar jar =
        loadOperator(
            """
            record Pair(double value, int weight) { static final double SCALE = Math.sqrt(4); }
            List<Pair> pairs = new ArrayList<>(List.of(new Pair(x[0], 2), new Pair(k++, 3)));
            pairs.sort(Comparator.comparingDouble(Pair::value));
            options[0] = 100;
            return Pair.SCALE * pairs.getLast().weight() + new Random(7).nextInt(1);
            """);

    assertThat(callForEach(jar, 1, 9)).containsExactly(6, 4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          throw new IllegalStateException("x=" + x[0]);                        | IllegalStateException: x=-1.0 at Sample.java:6
          while (true) {}                                                      | did not return within 2 s
          var blocks = new ArrayList<>(); while (true) blocks.add(new int[999]); | exhausted its heap
          return computeValue(arguments, options);                             | StackOverflowError
          """)
  void failureAffectsOnlyItsOwnBatch(String failure, String expected) throws IOException {
    PluginJar jar = loadOperator("if (x[0] > 0) return x[0]; " + failure);

    var failing = CompletableFuture.supplyAsync(() -> callForEach(jar, 1, -1));

    assertThat(callForEach(jar, 2)).containsExactly(2);
    assertThatThrownBy(failing::join)
        .cause()
        .hasMessageContaining(expected)
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OPERATOR_FAILED);
    assertThat(callForEach(jar, 3)).containsExactly(3);
  }

  @Test
  void reportsFailureOfAClassInitializer() throws IOException {
    PluginJar jar =
        loadOperator("class Constants { static final int X = Math.floorDiv(1, 0); } return 0;");

    assertThatThrownBy(() -> callForEach(jar, new double[100_000]))
        .hasMessageContaining("threw java.lang.ArithmeticException");
  }

  /** The small batch blocks in a read, and the one that exceeds the pipe's buffer in a write. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1_000_000})
  void killsAStoppedProcessAfterTheHeartbeatTimeout(int valueCount)
      throws IOException, InterruptedException {
    PluginJar jar = loadOperator("return x[0];");
    Process host = PluginProcess.startHost();

    try (var process = new PluginProcess(jar, host, Duration.ofMillis(100))) {
      assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + host.pid()).start().waitFor())
          .isZero();
      var execution =
          new FutureTask<>(() -> process.executeBatch(createBatch(new double[valueCount])));
      Thread.ofPlatform().start(execution);

      assertThatThrownBy(() -> execution.get(1, TimeUnit.MINUTES))
          .cause()
          .isInstanceOf(IOException.class)
          .hasMessage("exit status 137");
    }
  }

  private PluginJar loadOperator(String body) throws IOException {
    return PluginJar.verifyJar(TestPlugins.buildTimeSeries(directory, body));
  }

  private static double[] callForEach(PluginJar jar, double... values) {
    return PluginProcessPool.SHARED.executeBatch(jar, createBatch(values));
  }

  private static CallBatch createBatch(double[] values) {
    return new CallBatch(TestPlugins.CLASS_NAME, new double[] {5}, new double[][] {values}, 1);
  }
}
