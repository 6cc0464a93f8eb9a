package io.fenceline.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.flow.kernel.FailureKernels;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Arrays.stream(new double[] {1e16, 1, 1}).sum() - 1e16                                         | 2
          Arrays.stream(new double[] {1e308, 1e308, 1}).sum()                                           | Infinity
          List.of(x).stream().map(Arrays::stream).map(java.util.stream.DoubleStream::sum).toList().get(0) | 1
          Arrays.stream(new double[] {1, 2, 6}).average().orElseThrow()                                 | 3
          Arrays.stream(new double[] {9, 2, 1}).reduce((a, b) -> a - b).orElseThrow()                   | 6
          Arrays.stream(new int[] {1, 2, 3}).reduce(0, (a, b) -> 10 * a + b)                            | 123
          List.of(-2, 2, 1).stream().max(Comparator.comparingInt(Math::abs)).orElseThrow()              | -2
          Collections.min(List.of(2, -1, 1), Comparator.comparingInt(Math::abs))                        | -1
          Collections.max(List.of(2, 7, 1))                                                             | 7
          Arrays.binarySearch(new double[] {1, 1, 1, 1}, 1)                                             | 1
          Arrays.binarySearch(new double[] {1, 2, 4, 5}, 3)                                             | -3
          """)
  void pinsUnspecifiedMethods(String expression, double expected) throws IOException {
    PluginJar jar = loadOperator("return " + expression + ";");

    assertThat(jar.getClasses().get("sample/Sample"))
        .asString(StandardCharsets.ISO_8859_1)
        .contains("PinnedMethods");
    assertThat(callForEach(jar, 1)).containsExactly(expected);
  }

  @Test
  void throwsDistinctExceptionsAfterJitCompilation() throws IOException {
    PluginJar jar =
        loadOperator(
            """
            Object previous = null;
            int repeatCount = 0;
            for (int index = 0; index < 10_000; index++) {
              try {
                x[x.length] = 1;
              } catch (IndexOutOfBoundsException e) {
                repeatCount += e.equals(previous) ? 1 : 0;
                previous = e;
              }
            }
            return repeatCount;
            """);
    assertThat(callForEach(jar, new double[100])).containsOnly(0);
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
          while (true) {}                                                      | did not return within 2 s
          var blocks = new ArrayList<>(); while (true) blocks.add(new int[999]); | exhausted its heap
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
  void stackOverflowAffectsOnlyItsOwnCall() throws IOException {
    PluginJar jar = loadOperator("return x[0] > 0 ? x[0] : computeValue(arguments, options);");

    double[] results = callForEach(jar, -1, 2);

    assertThat(getFailureMessage(results[0])).contains("StackOverflowError");
    assertThat(results[1]).isEqualTo(2);
  }

  @Test
  void exceptionAffectsOnlyItsOwnCall() throws IOException {
    PluginJar jar =
        loadOperator("if (x[0] > 0) return x[0]; throw new IllegalStateException(\"x=\" + x[0]);");

    double[] results = callForEach(jar, IntStream.range(-1_000, 2).asDoubleStream().toArray());

    assertThat(getFailureMessage(results[0]))
        .endsWith("IllegalStateException: x=-1000.0 at Sample.java:6");
    assertThat(getFailureMessage(results[1_000]))
        .endsWith("IllegalStateException at Sample.java:6");
    assertThat(results[1_001]).isEqualTo(1);
  }

  @Test
  void reportsAResultThatEqualsAFailureValue() throws IOException {
    double[] results = callForEach(loadOperator("return x[0];"), FailureKernels.encodeFailure("a"));

    assertThat(getFailureMessage(results[0])).contains("returned the reserved value");
  }

  private static String getFailureMessage(double result) {
    assertThat(FailureKernels.isFailure(result)).isTrue();
    return FailureKernels.findMessage(FailureKernels.toFlag(result)).orElseThrow();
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
    Process host = jar.startProcess();
    // After a first batch the JVM exists. Under bubblewrap, it is the child of the host.
    new PluginProcess(jar, host).executeBatch(createBatch(new double[1]));
    long pid = host.children().findFirst().orElse(host.toHandle()).pid();

    try (var process = new PluginProcess(jar, host, Duration.ofMillis(100))) {
      assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + pid).start().waitFor()).isZero();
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

  private static JarCall createBatch(double[] values) {
    return new JarCall(
        new CallBatch(TestPlugins.CLASS_NAME, new double[] {5}, new double[][] {values}, 1));
  }
}
