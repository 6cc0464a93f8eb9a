package io.fenceline.testing.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.results.LatestWindowView;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ErrorCode;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which windows a request for a version or an alias selects. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class VersionResultsIT {
  private static final String FLOW = "flow %s\ninput %s\nbar 1d\noutput x = %d * last(%2$s.price)";

  @AutoClose private static TestCluster cluster;
  private static Pipelines pipelines;
  private static FencelineClient client;
  @TempDir private Path outputDirectory;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).stores(1).workers(1).gateways(1).start();
    pipelines = new Pipelines(cluster);
    client = cluster.getClient();
    pipelines.importDays("prices", 1, 4);
  }

  @Test
  void reportsTheMissingWindowsOfAnUnfinishedRun() {
    client.runFlow(createRequest("partial", 1).setTo(getDay(1)).build());
    String runId =
        client
            .submitRun(createRequest("partial", 1).setMode(Run.Mode.REPLAY).setSpeed(1.0).build())
            .runId();

    assertThat(cluster.runCli("results", "get", "partial@1").stderr()).contains("warning", runId);
    client.cancelRun(runId);
    client.setAlias("partial@1", "production", null);
    for (String source : new String[] {"partial@1", "partial@production"}) {
      CliResult result = cluster.runCli("results", "get", source, "--to", getDay(4));
      assertThat(result.requireOutput().lines()).hasSize(2);
      assertThat(result.stderr()).contains("warning", runId);
      assertThat(cluster.runCli("results", "get", source, "--to", getDay(1)).stderr()).isEmpty();
    }
    assertThat(
            cluster.runCli("results", "get", "partial@1", "--follow", "--to", getDay(4)).stderr())
        .contains("No run has published");
  }

  @Test
  void subscriptionContinuesWithASecondRun() {
    client.runFlow(createRequest("continued", 2).setTo(getDay(1)).build());
    client.submitRun(
        createRequest("continued", 2).setMode(Run.Mode.REPLAY).setSpeed(86_400.0).build());

    var request = ResultApi.SubscribeRequest.of("continued@1").withTo(getDay(4));
    var windowEnds = new ArrayList<Instant>();
    try (var subscription = new Subscription(client.getConnection(), request)) {
      subscription.forEachRemaining(window -> windowEnds.add(window.windowEnd()));
    }

    assertThat(windowEnds).containsExactly(getDay(1), getDay(2), getDay(3), getDay(4));
  }

  @Test
  void parquetHasTheWindowsOfItsSubscription() {
    createMovedAlias("followed", 3);
    Path actual = outputDirectory.resolve("actual.parquet");
    Path expected = outputDirectory.resolve("expected.parquet");

    cluster
        .runCli(
            "results", "get", "followed@production", "--follow", "--to", getDay(4), "-o", actual)
        .requireOutput();

    cluster
        .runCli("results", "get", "followed@production", "--from", getDay(2), "-o", expected)
        .requireOutput();
    assertThat(actual).hasSameBinaryContentAs(expected);

    // This subscription begins after its end.
    cluster
        .runCli(
            "results", "get", "followed@production", "--follow", "--to", getDay(1), "-o", actual)
        .requireOutput();
    cluster
        .runCli("results", "get", "followed@production", "--from", getDay(4), "-o", expected)
        .requireOutput();
    assertThat(actual).hasSameBinaryContentAs(expected);
  }

  @Test
  void subscriberOfALongHistoryResolvesOnlyTheVersionsFromItsStart() {
    createMovedAlias("moved", 17);
    for (int index = 0; index < 300; index++) {
      client.setAlias(
          "moved@" + (1 + index % 2), "daily", getDay(1).minus(Duration.ofDays(300 - index)));
    }
    for (int day = 1; day <= 5; day++) {
      client.setAlias("moved@" + (2 - day % 2), "daily", getDay(day));
    }
    List<String> expected = List.of("A,34.0", "A,-51.0", "A,68.0");

    for (int day = 1; day <= 3; day++) {
      CliResult result =
          cluster.runCli(
              "results",
              "get",
              "moved@daily",
              "--follow",
              "--from",
              getDay(day),
              "--to",
              getDay(4));
      assertThat(result.requireOutput().lines().skip(1).map(line -> line.split(",", 3)[2]))
          .containsExactlyElementsOf(expected.subList(day - 1, 3));
    }
    assertThat(readLatest("moved@daily", "--follow", "--to", getDay(4)))
        .endsWith(",A,68.0")
        .hasLineCount(2);
  }

  @Test
  void driftOfAnAliasComparesAllWindowsOfItsNewestVersion() {
    createMovedAlias("drifted", 4);

    assertThat(cluster.runCli("results", "drift", "drifted@production", "--json").requireJson())
        .isEqualTo(cluster.runCli("results", "drift", "drifted@2", "--json").requireJson());
  }

  @Test
  void aliasNeedsAccessOnlyToTheVersionsOfTheRequestedWindows() {
    Path user = outputDirectory.resolve("bob.json");
    cluster.runCli("user", "add", "bob", "--role=analyst", "--output", user).requireOutput();
    pipelines.importDays("licensed", 1, 2);
    pipelines.runFlow(FLOW.formatted("signal", "licensed", 5));
    client.setAlias("signal@1", "production", null);
    client.runFlow(createRequest("signal", 5).build());
    client.setAlias("signal@2", "production", null);
    cluster.runCli("dataset", "update", "licensed", "--private").requireOutput();

    for (String command :
        List.of(
            "get --from=2024-01-02",
            "get --latest",
            "get --latest --follow --to=2024-01-04",
            "hashes --from=2024-01-02",
            "get --follow --to=2024-01-04",
            "get --follow --from=2024-01-02 --to=2024-01-04",
            "explain --key=A --window=2024-01-03",
            "drift")) {
      readSignal(user, command).requireOutput();
    }
    for (String command :
        List.of(
            "get",
            "get --latest --to=2024-01-02",
            "get --latest --follow --to=2024-01-02",
            "hashes --from=2024-01-01",
            "get --follow --from=2024-01-01 --to=2024-01-04",
            "explain --key=A --window=2024-01-02")) {
      assertThat(readSignal(user, command).stderr()).as(command).contains("PERMISSION_DENIED");
    }
    var request = ResultApi.SubscribeRequest.of("admin:signal@production").withStopAtCursor(true);
    var connection = new FencelineClient(ClientConfig.read(user)).getConnection();
    assertThatThrownBy(() -> new Subscription(connection, request).close())
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.PERMISSION_DENIED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--format=csv", "--follow"})
  void selectsColumnsInTheRequestedOrder(String option) {
    String runId =
        pipelines
            .runFlow(FLOW.formatted("wide", "prices", 10) + "\noutput y = x + 1\noutput z = x + 2")
            .runId();

    assertThat(
            cluster
                .runCli(
                    "results",
                    "get",
                    runId,
                    "--column=z,x",
                    "--column=z",
                    "--key=A",
                    "--latest",
                    option)
                .requireOutput()
                .lines())
        .containsExactly("window_end,as_of,key,z,x", "%1$s,%1$s,A,42.0,40.0".formatted(getDay(4)));
    assertThat(cluster.runCli("results", "get", runId, "--column=Z", option).stderr())
        .contains("has no output 'Z'");
  }

  @Test
  void readsTheLatestWindowsOfAVersionWithAGap() {
    client.runFlow(createRequest("gapped", 7).setTo(getDay(1)).build());
    client.runFlow(createRequest("gapped", 7).setFrom(getDay(2)).build());
    var request = ResultApi.DownloadRequest.of("gapped@latest", TableFormat.CSV);

    assertThat(readLatest("gapped@1")).endsWith(",A,28.0").hasLineCount(2);
    assertThat(readLatest("gapped@1", "--follow")).endsWith(",A,28.0").hasLineCount(2);
    assertThat(readLatest("gapped@1", "--to", getDay(2))).endsWith(",A,7.0").hasLineCount(2);
    assertThat(readLatest("gapped@1", "--from", getDay(4))).hasLineCount(1);
    assertThat(client.downloadResults(request.withLatestWindowCount(2)))
        .asString(UTF_8)
        .hasLineCount(3);
    assertThatThrownBy(() -> client.downloadResults(request.withLatestWindowCount(3)))
        .hasMessageContaining("No run has published");
  }

  @Test
  void viewFollowsAnAliasAcrossAMove() {
    client.runFlow(createRequest("viewed", 11).setTo(getDay(2)).build());
    client.runFlow(createRequest("viewed", 12).setTo(getDay(1)).build());
    client.setAlias("viewed@1", "production", getDay(1));

    var view =
        LatestWindowView.open(
            client.getConnection(), "viewed@production", List.of("A"), List.of("x"));
    try (view) {
      Pipelines.waitUntil(() -> view.readLatest().isPresent());
      assertThat(view.readLatest().orElseThrow().window().values().get("x")).containsExactly(22);
      client.setAlias("viewed@2", "production", null);
      assertThat(readLatest("viewed@production")).endsWith(",A,22.0").hasLineCount(2);

      client.runFlow(createRequest("viewed", 12).build());

      Pipelines.waitUntil(() -> view.readLatest().orElseThrow().window().asOf().equals(getDay(4)));
      LatestWindowView.Reading reading = view.readLatest().orElseThrow();
      assertThat(reading.window().values().get("x")).containsExactly(48);
      assertThat(reading.age())
          .isCloseTo(Duration.between(getDay(4), Instant.now()), Duration.ofMinutes(1));
      assertThat(readLatest("viewed@production")).endsWith(",A,48.0").hasLineCount(2);
    }
    assertThatThrownBy(view::readLatest).hasMessageContaining("closed");
  }

  @Test
  void viewOfACancelledRunFails() {
    String runId =
        client
            .submitRun(createRequest("ended", 13).setMode(Run.Mode.REPLAY).setSpeed(1.0).build())
            .runId();

    try (var view = LatestWindowView.open(client.getConnection(), runId, List.of(), List.of())) {
      client.cancelRun(runId);

      Pipelines.waitUntil(() -> catchThrowable(view::readLatest) != null);
      assertThatThrownBy(view::readLatest)
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.CANCELLED);
    }
  }

  private static String readLatest(Object... arguments) {
    return cluster
        .runCli(
            Stream.concat(Stream.of("results", "get", "--latest"), Stream.of(arguments)).toArray())
        .requireOutput();
  }

  private static CliResult readSignal(Path user, String command) {
    var arguments = new ArrayList<Object>(List.of(("results " + command).split(" ", -1)));
    arguments.addAll(List.of("admin:signal@production", "--config", user));
    return CliResult.runCommand(InputStream.nullInputStream(), arguments);
  }

  private static void createMovedAlias(String name, int factor) {
    client.runFlow(createRequest(name, factor).build());
    client.runFlow(createRequest(name, -factor).build());
    client.setAlias(name + "@1", "production", getDay(1));
    client.setAlias(name + "@2", "production", getDay(2));
  }

  private static RunRequest.Builder createRequest(String name, int factor) {
    return RunRequest.builder(FLOW.formatted(name, "prices", factor));
  }

  private static Instant getDay(int day) {
    return Instant.parse("2024-01-%02dT00:00:00Z".formatted(day));
  }
}
