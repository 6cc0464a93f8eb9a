package io.fenceline.gateway.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.client.users.Quota;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.RetryAfterException;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.access.StorageUsage;
import io.fenceline.gateway.flows.FlowRegistry;
import io.fenceline.gateway.flows.StoredFlows;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.GateQuery.OwnerRun;
import io.fenceline.protocol.gate.GateQuery.RunningRun;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Without a worker, no run finishes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AdmissionIT {
  private static final AtomicInteger UPSTREAM_COUNT = new AtomicInteger();

  @AutoClose private static TestCluster cluster;
  private static ClusterClients clients;
  private final AtomicInteger flowCount = new AtomicInteger();

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).stores(1).workers(1).gateways(1).start();
    clients = ClusterClients.create(cluster.getContext());
    String rows =
        IntStream.range(0, 2_000)
            .mapToObj(key -> "K%d,2024-01-0%dT00:00Z,1\n".formatted(key, 1 + key % 8))
            .collect(Collectors.joining());
    Path file = cluster.writeFile("prices.csv", "symbol,event_time,price\n" + rows);
    cluster.runCli("import", "prices", file, "--known-delay", "0s").requireOutput();
    cluster.runCli("snapshot", "seal", "prices").requireOutput();
    cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::kill);
  }

  @Test
  void submissionWaitsWhileItsOwnersQueueIsFull() {
    ClientConfig config = addUser("alice", "--max-queue-seconds=1");
    var client = new FencelineClient(config);
    var nonRetryingClient = new FencelineClient(config, Duration.ZERO);
    await()
        .pollInterval(Duration.ofMillis(600))
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            assertThatThrownBy(() -> submitRun(nonRetryingClient))
                .isInstanceOf(RetryAfterException.class)
                .hasMessageContaining("max_queue_seconds=1"));
    submitRun(new FencelineClient(addUser("bob", "--max-queue-seconds=1"), Duration.ZERO));

    var delayCount = new AtomicInteger();
    client
        .getConnection()
        .setDelayListener(_ -> {
          delayCount.incrementAndGet();
          listRunIds("alice").forEach(clients.gate()::cancelRun);
        });
    RunId runId = submitRun(client);

    assertThat(delayCount).hasValue(1);
    assertThat(listRunIds("alice")).containsExactly(runId);
  }

  @Test
  void sweepWhoseRunsDifferInSizeAddsNoQueueTime() {
    var client = new FencelineClient(addUser("frank", "--max-queue-seconds=1"), Duration.ZERO);
    String flow =
        "input prices\nbar 1s\nparam n = 3\nparam k = 1\n"
            + "output x = cs_sum(ts_median(last(prices.price) + k, n))";
    List<Run> runs =
        client.submitSweep(
            RunRequest.builder(flow).build(),
            Map.of("n", List.of(3.0, 250.0), "k", List.of(1.0, 2.0, 3.0)));
    assertThat(estimateWorkNanos(runs.getLast()))
        .isGreaterThan(4 * estimateWorkNanos(runs.getFirst()));
    // The scheduler's forecast that has a later run also has the whole sweep.
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() ->
            clients.gate().getClusterLoad().activeRunCountByOwner().getOrDefault("frank", 0)
                == runs.size());
    var otherClient = new FencelineClient(addUser("grace", "--max-queue-seconds=1000000000"));
    await()
        .pollInterval(Duration.ofMillis(600))
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          submitRun(otherClient);
          return clients.gate().getClusterLoad().queueSecondsByOwner().containsKey("grace");
        });

    assertThat(submitRun(client)).isIn(listRunIds("frank"));
  }

  /** The first sweep's runs share a column, and the second's are evaluated jointly. */
  @ParameterizedTest
  @ValueSource(strings = {"(%s) * k", "cs_sum(%s + 1) * k"})
  void estimatedWorkOfASweepIncludesWhatItsRunsShare(String output) {
    String signal =
        IntStream.range(0, 16)
            .mapToObj(index -> "ts_median(p + %d, %d)".formatted(index, 50 + output.length()))
            .collect(Collectors.joining(" + "));
    String flow =
        "input prices\nbar 1m\nparam k = 1\nlet p = last(prices.price)\noutput x = "
            + output.formatted(signal);
    FencelineClient client = cluster.getClient();
    Run isolated = client.submitRun(RunRequest.builder(flow).setRecompute(true).build());

    List<Run> runs =
        client.submitSweep(RunRequest.builder(flow).build(), Map.of("k", List.of(2.0, 3.0, 4.0)));

    assertThat(runs).allSatisfy(run -> assertThat(run.sharedColumns()).isNotEmpty());
    assertThat(runs.stream().mapToDouble(AdmissionIT::estimateWorkNanos).sum())
        .isBetween(0.7 * estimateWorkNanos(isolated), 2 * estimateWorkNanos(isolated));
  }

  private static double estimateWorkNanos(Run run) {
    return clients.gate().getRunSpec(RunId.parse(run.runId())).estimateWorkNanos();
  }

  @Test
  void runIsCancelledIfItsQuotaWasTakenWhileTheCatalogChangedItsLeader() {
    var client = new FencelineClient(addUser("carol", "--max-active-runs=1"));
    RunId runId = submitRun(client);
    clients.gate().cancelRun(runId);
    var quotas = new RunQuotas(clients, null);

    assertThatThrownBy(() ->
            quotas.submitWithinQuota(
                "carol",
                Quota.UNSET.withMaxActiveRuns(1),
                List.of(clients.gate().getRunSpec(runId)),
                () -> quotas.readUsage("carol"),
                () -> {
                  cluster.listNodes(NodeRole.COORDINATOR).forEach(cluster::restartNode);
                  submitRun(client);
                  return clients.gate().retryRun(runId);
                }))
        .hasMessageContaining("max_active_runs=1");

    assertThat(listRunIds("carol")).hasSize(1).doesNotContain(runId);
  }

  @Test
  void quotaFetchesTheMetadataOfEachRunOnceInBoundedReplies() {
    var client = new FencelineClient(addUser("oscar", "--max-active-runs=100"));
    String outputs =
        IntStream.range(0, 500)
            .mapToObj(
                index -> "output %s%d = k * last(prices.price)\n".formatted("x".repeat(56), index))
            .collect(Collectors.joining());
    for (int index = 0; index < 50; index++) {
      client.submitRun(RunRequest.builder("input prices\nbar 1d\nparam k = 1\n" + outputs).build());
    }
    List<Long> statusCounts = new ArrayList<>();
    var reader =
        new ActiveRunReader(knownRunIds -> {
          List<OwnerRun> runs = clients.gate().listOwnerRuns("oscar", knownRunIds);
          statusCounts.add(runs.stream().filter(run -> run.status() != null).count());
          return runs;
        });

    assertThat(reader.readRuns()).hasSize(50);
    assertThat(statusCounts).hasSizeGreaterThan(1);
    clients.gate().cancelRun(listRunIds("oscar").getFirst());
    submitRun(client);

    assertThat(reader.readRuns())
        .extracting(ActiveRunReader.ActiveRun::runId)
        .containsExactlyInAnyOrderElementsOf(listRunIds("oscar"));
    assertThat(statusCounts.stream().mapToLong(Long::longValue).sum()).isEqualTo(51);
    listRunIds("oscar").forEach(clients.gate()::cancelRun);
  }

  @Test
  void upstreamRunOfAnEndedReaderTakesNoQuota() {
    var client = new FencelineClient(addUser("dave", "--max-active-runs=1"), Duration.ZERO);
    List<RunRequest> readers = Stream.generate(this::createReader).limit(3).toList();

    // The supervisor can cancel one upstream run before the next submission, but hardly each.
    for (RunRequest reader : readers) {
      String runId = client.submitRun(reader).runId();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> listRunIds("dave").indexOf(RunId.parse(runId)) > 0);
      client.cancelRun(runId);
    }

    assertThat(submitRun(client)).isIn(listRunIds("dave"));
  }

  /** Every gateway supervises a reader, and one can still do so after another has failed it. */
  @Test
  void lateSupervisorStartsNoUpstreamRunForAFailedReader() {
    var client = new FencelineClient(addUser("erin", "--max-stored-bytes=10kB"));
    String runId = client.submitRun(createReader()).runId();
    assertThatThrownBy(() -> client.awaitRun(runId, _ -> {}).checkNotFailed())
        .hasMessageContaining("Cannot publish");
    RunStatus reader = clients.gate().getRun(RunId.parse(runId));
    var usage = new StorageUsage(clients, _ -> Quota.UNSET.withMaxStoredBytes(1L << 30));
    var upstreams =
        new UpstreamRuns(
            clients,
            new FlowClient(clients.node()),
            new StoredFlows(clients, new FlowRegistry(clients)),
            new OutputAdmission(clients, usage),
            _ -> {});

    assertThatThrownBy(() ->
            upstreams.publishWindows(
                new RunningRun(reader, /* isBlocked= */ true, /* retryCount= */ 0),
                RunLinks.of(reader).upstreams().getFirst(),
                reader.snapshotId()))
        .hasMessageContaining("has ended");

    assertThat(clients.gate().streamRuns("erin", null)).hasSize(1);
  }

  /** Returns a run with one row a window, whose input flow has about 128 kB to publish. */
  private RunRequest createReader() {
    int index = UPSTREAM_COUNT.incrementAndGet();
    String upstream =
        "flow up%d\ninput prices\nbar 1d\noutput x = %1$d * last(prices.price)".formatted(index);
    FencelineClient admin = cluster.getClient();
    admin.cancelRun(admin.submitRun(RunRequest.builder(upstream).build()).runId());
    return RunRequest.builder(
            "input \"admin:up%d@1\" as up\nbar 1d\noutput x = cs_sum(last(up.x))".formatted(index))
        .build();
  }

  private RunId submitRun(FencelineClient client) {
    String flow =
        "input prices\nbar 1s\noutput x = cs_sum(ts_std(%d * last(prices.price), 10))"
            .formatted(flowCount.incrementAndGet());
    Run run = client.submitRun(RunRequest.builder(flow).build());
    return RunId.parse(run.runId());
  }

  private static List<RunId> listRunIds(String owner) {
    return clients.gate().listRunningRuns(owner).stream().map(RunStatus::runId).toList();
  }

  private static ClientConfig addUser(String name, String quotaOption) {
    Path file = cluster.writeFile(name + ".json", "");
    cluster
        .runCli("user", "add", name, "--role=analyst", quotaOption, "--output", file)
        .requireOutput();
    return ClientConfig.read(file);
  }
}
