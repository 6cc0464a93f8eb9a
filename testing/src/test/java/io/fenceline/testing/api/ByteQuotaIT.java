package io.fenceline.testing.api;

import static io.fenceline.testing.api.ApiCluster.assertFailure;
import static io.fenceline.testing.api.ApiCluster.runCliAs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checkpoints, paced replays and pins count toward {@code max_stored_bytes}, as batch runs do. */
class ByteQuotaIT {
  private static final int KEY_COUNT = 2_000;
  private static final String DAILY =
      "input prices\nbar 1d\noutput x = log(last(prices.price) + %d)";

  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void importPrices() {
    cluster = ApiCluster.createSmallCluster().start();
    var random = new SplittableRandom(1);
    var rows = new StringBuilder("symbol,event_time,known_time,price\n");
    for (int index = 0; index < 5 * KEY_COUNT; index++) {
      rows.append(
          "K%d,2024-01-0%dT00:00Z,2024-01-0%2$dT00:00Z,%s\n"
              .formatted(index % KEY_COUNT, 1 + index / KEY_COUNT, random.nextDouble()));
    }
    cluster
        .runCli("import", "prices", cluster.writeFile("rows.csv", rows.toString()))
        .requireOutput();
    cluster.runCli("snapshot", "seal", "prices").requireOutput();
  }

  @Test
  void checkpointsLeaveRoomForResults() {
    Path user = addUser("carl", 100_000);
    Path flow =
        cluster.writeFile(
            "state.flow",
            """
            param k = 1
            input prices
            bar 1d
            start 2023-12-31
            state s = coalesce(prior(s), 0) * 0.9 + k * log(last(prices.price))
            output x = cs_mean(s)
            """);

    runCliAs(user, "run", flow, "--sweep=k=1:10:1").requireOutput();

    assertThat(getResultBytes(user)).isLessThan(100_000);
  }

  @Test
  void pacedReplayFailsAtTheQuota() {
    Path user = addUser("rita", 40_000);
    Path flow = cluster.writeFile("paced.flow", DAILY.formatted(100));
    // The trial's windows are empty, so the estimate admits the replay.
    runCliAs(user, "run", flow, "--from=2023-12-20", "--to=2023-12-21").requireOutput();

    assertFailure(
        runCliAs(user, "run", flow, "--mode=replay", "--speed=1000000"),
        1,
        "LIMIT_EXCEEDED",
        "max_stored_bytes");
    assertThat(getResultBytes(user)).isLessThanOrEqualTo(40_000);
  }

  @Test
  void recomputationReservesOnlyItsNewWindows() {
    Path user = addUser("nina", 100_000);
    Path flow = cluster.writeFile("repeated.flow", DAILY.formatted(200));
    runCliAs(user, "run", flow, "--to=2024-01-04").requireOutput();

    runCliAs(user, "run", flow, "--recompute").requireOutput();

    assertThat(getResultBytes(user)).isBetween(60_000L, 100_000L);
  }

  @Test
  void refusesAPinThatDoesNotFit() {
    Path user = addUser("paula", 120_000);
    List<String> runIds = new ArrayList<>();
    for (int offset = 1; offset <= 2; offset++) {
      Path flow = cluster.writeFile("pinned.flow", DAILY.formatted(offset));
      runIds.add(runCliAs(user, "run", flow, "--retain=1s").requireOutput());
      await().atMost(Duration.ofMinutes(1)).until(() -> getResultBytes(user) == 0);
    }

    // A pin counts also while nothing restores its windows.
    List<NodeProcess> workers = cluster.listNodes(NodeRole.WORKER);
    workers.forEach(NodeProcess::kill);
    var client = new FencelineClient(ClientConfig.read(user));
    client.getConnection().call(RunApi.PIN_RESULTS, new RunApi.RunReference(runIds.getFirst()));
    client
        .getConnection()
        .call(RunApi.LIST_RUNS, RunApi.ListRunsRequest.ALL.withState(Run.State.RUNNING))
        .runs()
        .stream()
        .filter(run -> run.owner().equals("paula"))
        .forEach(run -> client.cancelRun(run.runId()));
    workers.forEach(cluster::startNode);
    assertFailure(runCliAs(user, "results", "pin", runIds.getLast()), 1, "QUOTA_EXCEEDED");
    runCliAs(user, "results", "pin", runIds.getFirst()).requireOutput();

    assertFailure(runCliAs(user, "results", "pin", runIds.getLast()), 1, "QUOTA_EXCEEDED");
    runCliAs(user, "results", "get", runIds.getLast()).requireOutput();
    assertFailure(runCliAs(user, "results", "pin", runIds.getLast()), 1, "QUOTA_EXCEEDED");
    await().atMost(Duration.ofMinutes(1)).until(() -> getResultBytes(user) <= 120_000);
  }

  @Test
  void refusesAnAliasThatWouldKeepEvictedRowsBeyondTheQuota() {
    Path user = addUser("alice", 120_000);
    publishAndEvict(user, "first", 11);
    publishAndEvict(user, "second", 12);

    runCliAs(user, "flow", "alias", "first@1", "production").requireOutput();

    assertFailure(runCliAs(user, "flow", "alias", "second@1", "production"), 1, "QUOTA_EXCEEDED");
    runCliAs(user, "flow", "alias", "first@1", "staging").requireOutput();
  }

  @Test
  void refusesARerunThatWouldKeepEvictedOrRestoredRowsBeyondTheQuota() {
    Path user = addUser("rerunner", 120_000);
    publishAndEvict(user, "first", 21);
    String runId = publishAndEvict(user, "second", 22);
    runCliAs(user, "run", writeFlow("first", 21)).requireOutput();

    assertFailure(runCliAs(user, "run", writeFlow("second", 22)), 1, "QUOTA_EXCEEDED");
    runCliAs(user, "results", "get", runId).requireOutput();
    assertFailure(runCliAs(user, "run", writeFlow("second", 22)), 1, "QUOTA_EXCEEDED");

    await().atMost(Duration.ofMinutes(1)).until(() -> getResultBytes(user) <= 120_000);
  }

  @Test
  void refusesARerunWhoseLongerRetentionWouldExceedTheQuota() {
    Path user = addUser("retainer", 120_000);
    publishAndEvict(user, "first", 41);
    String runId = publishAndEvict(user, "second", 42);
    Path flow = writeFlow("second", 42);
    runCliAs(user, "run", writeFlow("first", 41), "--retain=3650d").requireOutput();

    assertFailure(runCliAs(user, "run", flow, "--retain=3650d"), 1, "QUOTA_EXCEEDED");
    runCliAs(user, "results", "get", runId).requireOutput();
    assertFailure(runCliAs(user, "run", flow, "--retain=3650d"), 1, "QUOTA_EXCEEDED");
    runCliAs(user, "run", flow, "--retain=1s").requireOutput();
  }

  @Test
  void admitsARetainedRerunDespiteThePublishersQuota() {
    Path publisher = addUser("publisher", 120_000);
    Path user = addUser("repeater", 120_000);
    publishAndEvict(publisher, "first", 51);
    runCliAs(publisher, "run", writeFlow("second", 52)).requireOutput();
    long publisherByteCount = getResultBytes(publisher);

    String runId = runCliAs(user, "run", writeFlow("first", 51), "--retain=1h").requireOutput();
    runCliAs(user, "results", "get", runId).requireOutput();

    assertThat(getResultBytes(publisher)).isEqualTo(publisherByteCount);
    assertThat(getResultBytes(user)).isBetween(60_000L, 120_000L);
  }

  @Test
  void chargesEvictedRowsToTheUserWhoseFlowKeepsThem() {
    Path owner = addUser("bob", 120_000);
    Path reader = addUser("carol", 120_000);
    publishAndEvict(owner, "first", 31);
    publishAndEvict(owner, "second", 32);
    String text = "input \"bob:%s@1\" as signal\nbar 1d\noutput y = cs_mean(last(signal.x))";

    runCliAs(reader, "run", cluster.writeFile("a.flow", text.formatted("first"))).requireOutput();

    assertThat(getResultBytes(owner)).isZero();
    assertFailure(
        runCliAs(reader, "run", cluster.writeFile("b.flow", text.formatted("second"))),
        1,
        "user carol",
        "max_stored_bytes");
  }

  /** Returns the id of a run whose result has about 80 kB. */
  private static String publishAndEvict(Path user, String name, int offset) {
    String runId = runCliAs(user, "run", writeFlow(name, offset), "--retain=1s").requireOutput();
    await().atMost(Duration.ofMinutes(1)).until(() -> getResultBytes(user) == 0);
    return runId;
  }

  private static Path writeFlow(String name, int offset) {
    return cluster.writeFile(name + ".flow", "flow " + name + "\n" + DAILY.formatted(offset));
  }

  private static Path addUser(String name, long maxByteCount) {
    return ApiCluster.addUser(cluster, name, "analyst", "--max-stored-bytes=" + maxByteCount);
  }

  private static long getResultBytes(Path user) {
    return runCliAs(user, "user", "usage", "--json")
        .requireJson()
        .get(0)
        .get("result_bytes")
        .asLong();
  }
}
