package io.fenceline.testing.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new submission whose lag can look ahead is refused until it says which value it means. */
@Timeout(120)
class LookAheadIT {
  /** On the day of its filing, each price moves by 50% in the direction of the surprise. */
  private static final String HEADER =
      """
      input prices
      input filings
      bar 1d
      let ret = last(prices.close) / lag(last(prices.close), 1) - 1
      let signal = latest(filings.surprise, 200d)
      let rank = cs_rank(ret)
      """;

  @AutoClose private static TestCluster cluster;
  private static FencelineClient client;

  @BeforeAll
  static void importData() {
    cluster = TestCluster.builder().coordinators(1).stores(1).workers(1).start();
    client = cluster.getClient();
    var prices = new StringBuilder("symbol,event_time,known_time,close\n");
    for (int day = 1; day <= 9; day++) {
      String time = "2024-02-0%dT21:00Z".formatted(day);
      prices.append("A,%s,%s,%d\n".formatted(time, time, day < 6 ? 100 : 150));
      prices.append("B,%s,%s,%d\n".formatted(time, time, day < 6 ? 100 : 50));
    }
    importRows("prices", prices.toString());
    importRows(
        "filings",
        """
        symbol,event_time,known_time,surprise
        A,2023-12-31T12:00Z,2024-02-06T13:00Z,1
        B,2023-12-31T12:00Z,2024-02-06T13:00Z,-1
        """);
    sealDatasets("2024-02-10", "prices", "filings");
  }

  private static void importRows(String dataset, String text) {
    cluster.runCli("import", dataset, cluster.writeFile("rows.csv", text)).requireOutput();
  }

  private static void sealDatasets(String frontier, String... datasets) {
    for (String dataset : datasets) {
      cluster.runCli("snapshot", "seal", dataset, "--frontier", frontier).requireOutput();
    }
  }

  private static Run runFlow(String text) {
    return client.runFlow(RunRequest.builder(text).build());
  }

  private static double sumLastColumn(Run run) {
    return cluster
        .runCli("results", "get", run.runId())
        .requireOutput()
        .lines()
        .skip(1)
        .map(line -> line.substring(line.lastIndexOf(',') + 1))
        .filter(value -> !value.isEmpty())
        .mapToDouble(Double::parseDouble)
        .sum();
  }

  private static void assertRefused(ThrowingCallable submission, String expectedText) {
    assertThatThrownBy(submission)
        .hasMessageContainingAll("can look ahead", expectedText, "first_release(", "restated(")
        .isInstanceOfSatisfying(
            FencelineException.class,
            e -> assertThat(e.getErrorCode()).isEqualTo(ErrorCode.COMPILE_ERROR));
  }

  @Test
  void onlyARestatedSignalEarnsTheReturnOfTheFilingDay() {
    String flow = HEADER + "output profit = cs_sum(lag(%s(signal), 1) * ret)";

    assertRefused(() -> runFlow(flow.formatted("")), "'filings' usually become known about 37d");
    assertThat(sumLastColumn(runFlow(flow.formatted("first_release")))).isZero();
    assertThat(sumLastColumn(runFlow(flow.formatted("restated")))).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          diff(%s(signal), n)                                 | 'filings'
          panel_coefficient(ret, [%s(signal)], 5, 1, horizon = n) | 'filings'
          cs_corr(lag(%s(rank), n), ret)                      | a later bar
          cs_mean(lag(%s(ret), n) * ret)                      | a later bar
          """)
  void refusesEveryKindOfSubmission(String expression, String expectedText) {
    String flow = HEADER + "param n = 1\noutput x = " + expression;
    String unmarked = flow.formatted("");
    List<UnaryOperator<RunRequest.Builder>> kinds =
        List.of(
            request -> request,
            request -> request.setMode(Run.Mode.REPLAY),
            request -> request.setMode(Run.Mode.LIVE),
            request -> request.setPreview(true),
            request -> request.setOnSeal(true),
            request -> request.setRecompute(true));

    for (UnaryOperator<RunRequest.Builder> kind : kinds) {
      assertRefused(
          () -> client.submitRun(kind.apply(RunRequest.builder(unmarked)).build()), expectedText);
    }
    assertRefused(
        () ->
            client.submitSweep(
                RunRequest.builder(unmarked).build(), Map.of("n", List.of(0.0, 1.0))),
        expectedText);
    CliResult check = cluster.runCli("flow", "check", cluster.writeFile("test.flow", unmarked));
    assertThat(check.exitCode()).isNotZero();
    assertThat(check.stderr()).contains("test.flow:8:", expectedText);
    for (String remedy : List.of("first_release", "restated")) {
      assertThat(runFlow(flow.formatted(remedy)).state()).isEqualTo(Run.State.SUCCEEDED);
    }
  }

  @Test
  void notesAnOutputThatALagWeights() {
    assertThat(runFlow(HEADER + "output x = lag(ret, 1) * ret").notes())
        .anySatisfy(note -> assertThat(note).contains("'lag' at", "first_release("));
  }

  @Test
  void judgesAnUpstreamFlowByItsDelay() {
    String upstream = "flow %s\n" + HEADER + "delay %s\noutput x = signal";
    runFlow(upstream.formatted("timely", "1d"));
    runFlow(upstream.formatted("slow", "25h"));
    String reader = "input \"%s@1\" as up\nbar 1d\noutput y = lag(%s(latest(up.x, 9d)), 1)";

    assertThat(runFlow(reader.formatted("timely", "")).state()).isEqualTo(Run.State.SUCCEEDED);
    assertThat(
            runFlow(
                    reader.formatted("timely", "")
                        + " * diff(first_release(latest(up.x, 9d)), 1)\noutput z = cs_sum(y)\ndelay 1d")
                .notes())
        .isEmpty();
    assertRefused(() -> runFlow(reader.formatted("slow", "")), "slow@1");
    assertThat(runFlow(reader.formatted("slow", "first_release")).state())
        .isEqualTo(Run.State.SUCCEEDED);
  }

  @Test
  void anAcceptedRunIsUnaffectedWhenItsInputTurnsLate() {
    String columns = "symbol,event_time,known_time,value\n";
    importRows("turning", columns + "A,2024-01-01T12:00Z,2024-01-01T12:00Z,1\n");
    sealDatasets("2024-01-04", "turning");
    String flow =
        "flow turns\ninput turning\nbar 1d\noutput x = lag(latest(turning.value, 99d), 1)";
    RunRequest request = RunRequest.builder(flow).setIdempotencyKey("turns").build();
    Run accepted = client.runFlow(request);

    importRows(
        "turning",
        columns
            + "A,2024-01-05T12:00Z,2024-01-09T12:00Z,2\nA,2024-01-06T12:00Z,2024-01-10T12:00Z,3\n");
    sealDatasets("2024-01-12", "turning");

    assertRefused(() -> runFlow(flow), "'turning'");
    assertThat(client.submitRun(request).runId()).isEqualTo(accepted.runId());
    cluster.runCli("results", "verify", accepted.runId()).requireOutput();
    assertThat(runFlow("input \"turns@1\" as up\nbar 1d\noutput y = last(up.x)").state())
        .isEqualTo(Run.State.SUCCEEDED);
  }
}
