package io.fenceline.testing.publication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.cluster.ClusterStatus;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.flow.plan.Plan;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.protocol.gate.OutputPart;
import io.fenceline.protocol.gate.WorkerCapacity;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.worker.session.TaskAttempt;
import io.fenceline.worker.session.WorkerSession;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The main job's publication rules, on real processes. Each test runs a flow of its own. */
class PublicationIT {
  private static final Instant END = Instant.parse("2024-01-05T00:00:00Z");

  private static TestCluster cluster;
  private static FencelineClient client;
  private static Path tradesFile;
  private static Map<Instant, ContentHash> expectedHashes;

  @BeforeAll
  static void publishWithoutFaults(@TempDir Path directory) {
    cluster = TestCluster.builder().gateShards(1).start();
    client = cluster.getClient();
    cluster.runCli("generate", directory, "--rows", 40_000, "--days", 5).requireOutput();
    tradesFile = directory.resolve("trades.csv");
    expectedHashes = client.readHashes(client.runFlow(prepareRun("fault_free")).runId());
    assertThat(expectedHashes).hasSize(96);
  }

  @AfterEach
  void restoreIdleCluster() {
    cluster.listNodes(NodeRole.STORE).forEach(NodeProcess::resume);
    cluster.startAllNodes();
    var query = RunApi.ListRunsRequest.ALL.withState(Run.State.RUNNING);
    client
        .getConnection()
        .call(RunApi.LIST_RUNS, query)
        .runs()
        .forEach(run -> client.awaitRun(run.runId()));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void losesNothingWhenAllNodesAreKilledAfterAnAcknowledgement() {
    RunRequest request = prepareRun("killed");
    cluster.killAllNodes();
    cluster.startAllNodes();

    Run run = client.runFlow(request);
    cluster.killAllNodes();
    cluster.startAllNodes();

    assertThat(client.getRun(run.runId())).isEqualTo(run);
    assertThat(client.readHashes(run.runId())).isEqualTo(expectedHashes);
  }

  @Test
  void changesNoHashWhenTheGateLeaderIsKilledMidRun() {
    RunRequest request = prepareRun("leader_killed");
    List<NodeProcess> stores = cluster.listNodes(NodeRole.STORE);
    stores.forEach(NodeProcess::pause);
    String runId = submitAndAwaitLease(request);

    cluster.awaitLeader(GroupId.ofGateShard(0)).kill();
    stores.forEach(NodeProcess::resume);

    assertPublishesExpectedHashes(runId);
  }

  @Test
  void publishesTwentySimultaneousSubmissionsOnce() {
    RunRequest request = prepareRun("simultaneous");
    long initialWindowCount = client.getClusterStatus().publishedWindowCount();

    List<Run> runs =
        IntStream.range(0, 20)
            .mapToObj(_ ->
                CompletableFuture.supplyAsync(
                    () -> client.runFlow(request), Thread::startVirtualThread))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .toList();

    assertThat(runs).extracting(Run::runId).doesNotHaveDuplicates();
    runs.forEach(run -> assertPublishesExpectedHashes(run.runId()));
    assertThat(client.getClusterStatus().publishedWindowCount() - initialWindowCount)
        .isEqualTo(expectedHashes.size());
  }

  @Test
  void refusesPublicationWithoutAQuorum() {
    RunRequest request = prepareRun("no_quorum");
    assertThat(client.getClusterStatus().nodes()).isNotEmpty();
    cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::kill);
    var assignedAttempt = new CompletableFuture<TaskAttempt>();
    try (var _ = startScriptedWorker(assignedAttempt)) {
      client.submitRun(request);
      Assignment assignment = assignedAttempt.join().getAssignment();
      StagedBlob blob = stageOutput(assignment);
      NodeProcess leader = cluster.awaitLeader(GroupId.ofGateShard(0));
      cluster.listNodes(NodeRole.COORDINATOR).stream()
          .filter(node -> !node.getNodeId().equals(leader.getNodeId()))
          .forEach(NodeProcess::kill);
      var part =
          new OutputPart(assignment.windows(), blob, new InputState(ContentHash.ZERO, List.of()));
      var commit = new GateCommand.CommitOutput(assignment.lease(), List.of(part));

      assertThatThrownBy(() -> cluster.getContext().getGroupClient().call(commit))
          .hasMessageContaining("quorum");
      assertThat(client.getClusterStatus().nodes())
          .filteredOn(node ->
              node.role() == ClusterStatus.Role.COORDINATOR
                  && node.state() == ClusterStatus.State.UP)
          .extracting(ClusterStatus.Node::id)
          .containsExactly(leader.getNodeId().name());
    }
  }

  @Test
  void hidesStagedOutput() {
    RunRequest request = prepareRun("staged");
    cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::kill);
    var assignedAttempt = new CompletableFuture<TaskAttempt>();
    String runId;
    try (var _ = startScriptedWorker(assignedAttempt)) {
      runId = client.submitRun(request).runId();
      StagedBlob blob = stageOutput(assignedAttempt.join().getAssignment());

      assertThat(client.readHashes(runId)).isEmpty();
      assertThat(cluster.runCli("results", "get", runId).requireOutput())
          .isEqualTo("window_end,as_of,key,volume");
      for (Object name : List.of(blob.contentHash(), blob.blobId())) {
        CliResult result = cluster.runCli("results", "get", name);
        assertThat(result.exitCode()).isNotZero();
        assertThat(result.stdout()).isEmpty();
      }
    }

    cluster.startAllNodes();
    assertPublishesExpectedHashes(runId);
    waitUntil(() -> client.getClusterStatus().stagedBytes() == 0);
  }

  /** A new dataset gives a new flow id, but the same content hashes. */
  private static RunRequest prepareRun(String dataset) {
    cluster.runCli("import", dataset, tradesFile).requireOutput();
    client.sealSnapshot(List.of(dataset), null);
    String flow =
        "flow volume\ninput %s as trades\nbar 1h\noutput volume = ts_sum(sum(trades.size), 5, min_count = 1)"
            .formatted(dataset);
    return RunRequest.builder(flow).setTo(END).build();
  }

  private static String submitAndAwaitLease(RunRequest request) {
    String runId = client.submitRun(request).runId();
    waitUntil(() -> !client.listAttempts(runId).isEmpty());
    return runId;
  }

  private static WorkerSession startScriptedWorker(CompletableFuture<TaskAttempt> assignedAttempt) {
    var capacity = new WorkerCapacity(1, 1L << 30, Set.of(Plan.KERNEL_VERSION));
    return WorkerSession.start(
        cluster.getContext(),
        () -> capacity,
        _ -> null,
        attempt -> {
          if (attempt.getAssignment().lease().fenceToken() == Lease.NO_TOKEN) {
            // The lease then starts another attempt.
            attempt.reportFailure(new IllegalStateException("The script needs a lease"));
          } else {
            assignedAttempt.complete(attempt);
          }
        });
  }

  private static StagedBlob stageOutput(Assignment assignment) {
    return new BlobClient(cluster.getContext())
        .stage(assignment.lease().getBlobId(0), new byte[1_000]);
  }

  private static void assertPublishesExpectedHashes(String runId) {
    client.awaitRun(runId).checkNotFailed();
    assertThat(client.readHashes(runId)).isEqualTo(expectedHashes);
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(2)).until(condition);
  }
}
