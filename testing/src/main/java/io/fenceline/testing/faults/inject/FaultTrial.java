package io.fenceline.testing.faults.inject;

import io.fenceline.client.ClientConfig;
import io.fenceline.cluster.NodeContext;
import io.fenceline.core.GroupId;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.GateQuery.GetGateStatistics;
import io.fenceline.testing.bucket.TestBucket;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.testing.faults.agent.Step;
import io.fenceline.testing.faults.check.Report;
import io.fenceline.testing.faults.history.History;
import io.fenceline.testing.faults.load.LoadRecorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Loads a new local cluster while several roles have faults at once, and checks the history.
 * Halfway, it kills all nodes together. The seed fixes each role's faults, but not their timing.
 */
public final class FaultTrial {

  private static final Duration QUORUM_TIMEOUT = Duration.ofMinutes(5);

  private final FaultCluster cluster;
  private final Path faultLogFile;
  private final Semaphore faultPermits;
  private final @Nullable BucketFaults bucketFaults;
  private final Map<NodeRole, RoleFaults> faultsByRole = new EnumMap<>(NodeRole.class);
  private final Map<String, Long> counts = new ConcurrentHashMap<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();

  private FaultTrial(
      FaultCluster cluster,
      @Nullable TestBucket bucket,
      Path faultLogFile,
      long seed,
      int concurrentFaultCount) {
    faultPermits = new Semaphore(concurrentFaultCount, true);
    this.cluster = cluster;
    this.faultLogFile = faultLogFile;
    var random = new SplittableRandom(seed);
    for (NodeRole role : NodeRole.values()) {
      faultsByRole.put(role, new RoleFaults(cluster, role, bucket != null, random.split()));
    }
    bucketFaults = bucket == null ? null : new BucketFaults(bucket, random.split());
    // The report shows a fault that never occurred as 0.
    for (FaultKind kind : FaultKind.values()) {
      counts.put("faults by kind: " + kind, 0L);
    }
    for (Step step : EnumSet.complementOf(EnumSet.of(Step.RUN_ADMISSION))) {
      counts.put("faults by step: " + step.formatName(false), 0L);
      counts.put("faults by step: " + step.formatName(true), 0L);
    }
  }

  /**
   * Leaves the history, the list of faults and the nodes' logs in {@code outputDirectory}.
   *
   * @param bucket if not null, blobs move there within seconds, and it has faults too
   */
  public static Report runTrial(
      TestCluster.Builder builder,
      @Nullable TestBucket bucket,
      long seed,
      boolean evictsResults,
      int concurrentFaultCount,
      Duration duration,
      Path outputDirectory)
      throws IOException {
    Path historyFile = Files.createDirectories(outputDirectory).resolve("history.jsonl");
    FaultTrial trial;
    try (var cluster = new FaultCluster(builder, outputDirectory)) {
      if (bucket != null) {
        cluster
            .getCluster()
            .getDirectory()
            .writeTierSettings(bucket.createSettings(BucketFaults.PREFIX, BucketFaults.MOVE_AFTER));
      }
      cluster.startNodes();
      trial =
          new FaultTrial(
              cluster,
              bucket,
              Files.writeString(outputDirectory.resolve("faults.txt"), ""),
              seed,
              concurrentFaultCount);
      ClientConfig config =
          ClientConfig.read(cluster.getCluster().getDirectory().getClientConfigFile());
      LoadRecorder.recordHistory(
          config,
          historyFile,
          seed,
          evictsResults,
          trial::awaitGateQuorums,
          () -> {
            trial.injectFaults(duration.dividedBy(2));
            trial.restartAllNodes();
            trial.injectFaults(duration.dividedBy(2));
          });
      trial.checkBucket();
    }
    return Report.checkHistory(History.read(historyFile))
        .merge(Report.ofCounts(trial.counts, trial.violations));
  }

  /** Waits only after a majority was down: nothing else excuses a late recovery. */
  private void awaitGateQuorums() {
    if (cluster.getCluster().hasCoordinatorMajority()) {
      return;
    }
    NodeContext context = cluster.getCluster().getContext();
    for (int index = 0; index < context.getConfig().gateShardCount(); index++) {
      context
          .getGroupClient()
          .call(new GetGateStatistics(GroupId.ofGateShard(index)), QUORUM_TIMEOUT);
    }
  }

  private void injectFaults(Duration duration) {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      if (bucketFaults != null) {
        executor.execute(() -> injectBucketFaults(bucketFaults, deadlineNanos));
      }
      faultsByRole.forEach((role, faults) ->
          executor.execute(() -> {
            while (System.nanoTime() - deadlineNanos < 0) {
              faultPermits.acquireUninterruptibly();
              try {
                injectFault(role, faults);
              } finally {
                faultPermits.release();
              }
            }
          }));
    }
  }

  private void injectBucketFaults(BucketFaults faults, long deadlineNanos) {
    while (System.nanoTime() - deadlineNanos < 0) {
      Instant startTime = Instant.now();
      faults.injectNextFault().ifPresent(fault -> recordFault(startTime, "BUCKET_" + fault, ""));
    }
  }

  private void checkBucket() {
    if (bucketFaults != null) {
      if (!bucketFaults.awaitCollection(cluster.getCluster().getContext())) {
        violations.add(
            "OBJECTS_MATCH_COMMITS: the bucket's bytes differ from those of the committed objects");
      }
      counts.put("objects in buckets", (long) bucketFaults.countObjects());
    }
  }

  private void injectFault(NodeRole role, RoleFaults faults) {
    Instant startTime = Instant.now();
    List<NodeProcess> nodes = cluster.getCluster().listNodes(role);
    try {
      faults
          .injectNextFault()
          .ifPresent(fault -> {
            recordFault(startTime, fault.kind().name(), fault.node() + " " + fault.step());
            counts.merge("faults by role: " + role, 1L, Long::sum);
            if (!fault.step().isEmpty()) {
              counts.merge("faults by step: " + fault.step(), 1L, Long::sum);
            }
          });
      nodes.forEach(RoleFaults::requireRunning);
    } catch (IOException | RuntimeException | AssertionError e) {
      recordFailure(startTime, nodes, e);
    }
  }

  private void restartAllNodes() {
    Instant startTime = Instant.now();
    List<NodeProcess> nodes = cluster.getCluster().listNodes();
    try {
      cluster.getCluster().killAllNodes();
      cluster.getCluster().startAllNodes();
      nodes.forEach(cluster::recoverNode);
      recordFault(startTime, "KILL_ALL", "");
    } catch (RuntimeException e) {
      recordFailure(startTime, nodes, e);
    }
  }

  private void recordFailure(Instant startTime, List<NodeProcess> nodes, Throwable failure) {
    violations.add("NODES_RECOVER: after the fault at %s: %s".formatted(startTime, failure));
    cluster.getCluster().getLauncher().startNodes(nodes);
  }

  private synchronized void recordFault(Instant startTime, String kind, String target) {
    counts.merge("faults", 1L, Long::sum);
    counts.merge("faults by kind: " + kind, 1L, Long::sum);
    try {
      Files.writeString(
          faultLogFile,
          "%s %s %s %s\n".formatted(startTime, Instant.now(), kind, target),
          StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
