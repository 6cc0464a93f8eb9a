package io.fenceline.plugin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Times;
import io.fenceline.flow.kernel.panel.TableKernel;
import io.fenceline.flow.operator.Options;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIf("isBubblewrapInstalled")
class PythonPluginTest {
  private static final long BAR_END = Times.parse("2024-01-02T21:00:00Z");
  private static final TableKernel.Table TABLE =
      new TableKernel.Table(
          List.of(BAR_END - Times.DAY, BAR_END),
          List.of("A", "B"),
          (_, bar, key) -> bar == 0 && key == 1 ? Double.NaN : 1 + 10 * bar + key);

  private static String pin = "";
  private static @Nullable PluginProcess process;

  static boolean isBubblewrapInstalled() {
    return Files.isExecutable(Path.of("/usr/bin/bwrap"));
  }

  /** A sandbox holds no code, so one serves the tests whose calls it survives. */
  @BeforeAll
  static void startSharedSandbox() throws IOException {
    PythonSandbox sandbox = PythonSandbox.startSandbox(PythonSandbox.CPU_LIMIT);
    pin = "# environment: " + sandbox.environmentId() + "\n";
    process = new PluginProcess(loadPlugin("pass"), sandbox.process());
  }

  @AfterAll
  static void closeSharedSandbox() {
    requireNonNull(process).close();
  }

  @Test
  void passesTheRowsAndAlignsTheResult() throws IOException, InterruptedException {
    PythonCall.Result result =
        callFunction(
            """
            assert table["key"].to_pylist() == ["A", "A", "B"] and type(k) is int
            assert str(table["bar_end"][0]) == "2024-01-01 21:00:00+00:00"
            print("discarded", flush=True)
            return table.to_pandas().groupby("key").x.sum().mul(k).rename("y").reset_index()[::-1]
            """);

    assertThat(result.failure()).isNull();
    assertThat(result.values().array()).containsExactly(24, 24);
    assertThat(callFunction("return {'key': ['B', 'A'], 'y': [1, np.inf]}").values().array())
        .containsExactly(Double.NaN, 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "time.time()",
        "datetime.datetime.now(datetime.UTC).timestamp()",
        "pd.Timestamp.now('UTC').timestamp()",
        "pd.Timestamp(datetime.date.today()).timestamp() + 21 * 3600"
      })
  void setsTheClockToTheBarEnd(String expression) throws IOException, InterruptedException {
    assertThat(evaluateExpression(expression)).isEqualTo(Times.toSeconds(BAR_END));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "random.random()",
        "np.random.rand()",
        "np.random.default_rng().random()",
        "hash('a')"
      })
  void seedsTheGenerators(String expression) throws IOException, InterruptedException {
    assertThat(evaluateExpression(expression + " % 1e9"))
        .isEqualTo(evaluateExpression(expression + " % 1e9"));
  }

  @Test
  void keepsNoStateBetweenCalls() throws IOException, InterruptedException {
    String counter = "np.__dict__.setdefault('calls', []).append(1) or len(np.calls)";

    assertThat(List.of(evaluateExpression(counter), evaluateExpression(counter))).containsOnly(1.0);
  }

  @Test
  void hidesTheFilesAndServersOfTheNode(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path file = Files.writeString(directory.resolve("secret"), "1");
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(
              callFunction(
                      "socket.socket().connect(('127.0.0.1', %s))".formatted(server.getLocalPort()))
                  .failure())
          .contains("Function not implemented");
    }
    assertThat(callFunction("open('%s')".formatted(file)).failure()).contains("FileNotFoundError");
    assertThat(callFunction("open('/output', 'w')").failure()).contains("Read-only file system");
    assertThat(evaluateExpression("os.access('/env', os.W_OK)")).isZero();
    assertThat(callFunction("os.fork()").failure()).contains("Function not implemented");
    assertThat(
            evaluateExpression("'%s' in os.environ".formatted(PythonSandbox.ENVIRONMENT_VARIABLE)))
        .isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1 / 0                                        | ZeroDivisionError at line 7: division by zero
          return {'key': ['A']}                        | lacks the columns ['y']
          return {'key': ['A', 'A'], 'y': [1, 2]}      | repeats a key
          return {'key': ['C'], 'y': [1]}              | not in the table
          os._exit(0)                                  | ended its process
          """)
  void reportsAFailedCall(String body, String expected) throws IOException, InterruptedException {
    assertThat(callFunction(body).failure()).contains(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "while True: pass, within 1 s of CPU time",
    "np.ones(1 << 29), exhausted its 2048 MiB"
  })
  void failsACallThatExceedsALimit(String body, String expected) throws IOException {
    PythonPlugin plugin = loadPlugin(body);
    try (var limited =
        new PluginProcess(plugin, PythonSandbox.startSandbox(Duration.ofSeconds(1)).process())) {
      assertThatThrownBy(() -> limited.executeBatch(createCall(plugin)))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OPERATOR_FAILED)
          .hasMessageContaining(expected);
    }
  }

  @Test
  void failsAFunctionThatIsNotDeterministic() {
    PythonPlugin plugin =
        loadPlugin("return {'key': ['A'], 'y': [int.from_bytes(os.getrandom(6))]}");

    assertThatThrownBy(() -> createKernel(plugin).computeValues(TABLE))
        .hasMessageContaining("is not deterministic");
  }

  @Test
  void failsAFunctionThatIsNotDeterministicIfTheOtherWorkerFails() {
    PythonPlugin plugin =
        loadPlugin("return {'key': ['A'], 'y': [int.from_bytes(os.getrandom(6))]}");
    var repeater = new PythonCallRepeater();
    try {
      repeater.setPeer(_ ->
          new CompletableFuture<Optional<ContentHash>>()
              .completeOnTimeout(Optional.empty(), 100, TimeUnit.MILLISECONDS));

      assertThatThrownBy(() -> createKernel(plugin).computeValues(TABLE))
          .hasMessageContaining("two processes returned different values");
    } finally {
      repeater.setPeer(PythonCallRepeater.NO_PEER);
    }
  }

  @Test
  void comparesEachCallWithAnotherWorkers() {
    var repeater = new PythonCallRepeater();
    var callCount = new AtomicInteger();
    try {
      repeater.setPeer(call -> {
        callCount.incrementAndGet();
        return CompletableFuture.completedFuture(Optional.of(repeater.executeCall(call)));
      });
      var kernel = createKernel(loadPlugin("return {'key': ['B'], 'y': [7]}"));
      for (int count = 1; count <= 3; count++) {
        assertThat(kernel.computeValues(TABLE)).containsExactly(Double.NaN, 7);
        assertThat(callCount).hasValue(count);
      }

      repeater.setPeer(_ -> CompletableFuture.completedFuture(Optional.of(ContentHash.ZERO)));
      assertThatThrownBy(() ->
              createKernel(loadPlugin("return {'key': ['B'], 'y': [8]}")).computeValues(TABLE))
          .hasMessageContaining("two workers returned different values");
    } finally {
      repeater.setPeer(PythonCallRepeater.NO_PEER);
    }
  }

  @Test
  void sharesACallBetweenOutputsButNotBetweenEvaluations() {
    String source =
        createSource("return {'key': ['A'], 'y': [1], 'z': [2]}")
            .replace("outputs: y", "outputs: y, z");
    var plugin = new PythonPlugin((pin + source).getBytes(UTF_8));
    var repeater = new PythonCallRepeater();
    var callCount = new AtomicInteger();
    try {
      // Each call is repeated.
      repeater.setPeer(call -> {
        callCount.incrementAndGet();
        return CompletableFuture.completedFuture(Optional.of(repeater.executeCall(call)));
      });
      for (int evaluationCount = 1; evaluationCount <= 2; evaluationCount++) {
        for (int output = 0; output < 2; output++) {
          var kernel = new PythonKernel(plugin, output, new Options(Map.of("k", 2.0)));
          assertThat(kernel.computeValues(TABLE)).containsExactly(1 + output, Double.NaN);
        }
        assertThat(callCount).hasValue(evaluationCount);
      }
    } finally {
      repeater.setPeer(PythonCallRepeater.NO_PEER);
    }
  }

  @Test
  void reservesTheMemoryThatTheFunctionHasUsed() {
    PythonPlugin plugin = loadPlugin("return {'key': ['A'], 'y': [np.ones(40_000_000).sum()]}");
    var memory = new PythonMemory(100 << 20);

    PythonCall.Result result = memory.executeCall(plugin, createCall(plugin), 1).getFirst();

    assertThat(result.values().get(0)).isEqualTo(40_000_000);
    assertThat(memory.estimateByteCount(plugin.getId(), createCall(plugin)))
        .isBetween(320_000_000L, 1L << 30);
    assertThat(memory.getReservedByteCount()).isZero();
  }

  @Test
  void refusesToRunInAnotherEnvironment() {
    var plugin =
        new PythonPlugin(
            ("# environment: " + ContentHash.ZERO + "\n" + createSource("pass")).getBytes(UTF_8));

    assertThat(plugin.getId()).isNotEqualTo(loadPlugin("pass").getId());
    assertThatThrownBy(() -> createKernel(plugin).computeValues(TABLE))
        .hasMessageContaining("was added with the Python environment " + ContentHash.ZERO);
  }

  @ParameterizedTest
  @CsvSource({
    "'# outputs: y', '', needs the lines",
    "'arguments: x', 'arguments: key', reserved names",
    "'outputs: y', 'outputs: y, y', already in use",
    "'def sample', 'def other', defines no function",
    "pass, '1 +', SyntaxError"
  })
  void refusesAnInvalidFile(String target, String replacement, String expected) {
    byte[] source = createSource("pass").replace(target, replacement).getBytes(UTF_8);

    assertThatThrownBy(() -> PythonPlugin.pinEnvironment(source))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OPERATOR_REJECTED)
        .hasMessageContaining(expected);
  }

  private static String createSource(String body) {
    return """
    # operator: sample
    # arguments: x
    # options: k
    # outputs: y
    import datetime, os, random, socket, time, numpy as np, pandas as pd
    def sample(table, k):
    """
        + body.indent(4);
  }

  private static PythonPlugin loadPlugin(String body) {
    return new PythonPlugin((pin + createSource(body)).getBytes(UTF_8));
  }

  private static TableKernel createKernel(PythonPlugin plugin) {
    return new PythonKernel(plugin, 0, new Options(Map.of("k", 2.0)));
  }

  private static PythonCall createCall(PythonPlugin plugin) {
    return new PythonCall(plugin.getDeclaration(), new double[] {2}, TABLE);
  }

  private static PythonCall.Result callFunction(String body)
      throws IOException, InterruptedException {
    return requireNonNull(process).executeBatch(createCall(loadPlugin(body)));
  }

  private static double evaluateExpression(String expression)
      throws IOException, InterruptedException {
    PythonCall.Result result =
        callFunction("return {'key': ['A'], 'y': [float(%s)]}".formatted(expression));
    assertThat(result.failure()).isNull();
    return result.values().get(0);
  }
}
