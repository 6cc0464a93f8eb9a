package io.fenceline.benchmarks.store;

import static io.fenceline.benchmarks.store.StreamWriter.runConcurrently;
import static java.util.Objects.requireNonNull;

import io.fenceline.benchmarks.gate.LeasedStream;
import io.fenceline.cluster.lease.LeaseKeeper;
import io.fenceline.core.BlobRef;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.testing.faults.agent.NodeConditions;
import io.fenceline.testing.faults.agent.NodeConditions.Disk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.HdrHistogram.Recorder;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures the latency of staging and reading small blobs, open-loop, and the stores' CPU time.
 * Every blob that is read is compared with what was staged.
 */
@Command(name = "StoreBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class StoreBenchmark implements Runnable {
  private static final int SHARD_COUNT = 8;
  private static final int LARGE_BLOB_BYTE_COUNT = 16_000_000;
  private static final int LARGE_BLOB_COUNT = 64;
  private static final Duration FAULT_DURATION = Duration.ofSeconds(5);

  /** Lets the stores finish abandoned writes, and drop the surplus copies of committed blobs. */
  private static final Duration SETTLING_DELAY = Duration.ofSeconds(3);

  private enum Phase {
    /** All streams stage a blob at the same instant, once a second. */
    SIMULTANEOUS,
    QUIET,
    /** Two threads stage and read large blobs flat out. */
    LARGE,
    /** Long and background writers saturate the disks, while short runs stage and one commits. */
    MIXED,
    PAUSE,
    /** A store answers pings, but its syncs block. */
    STALL,
    /** Each sync of each store takes up to 1.5 s longer. */
    SLOW_DISKS,
    KILL,
    /** A store restarts with an empty disk, and receives all committed blobs. */
    REPAIR
  }

  @Option(
      names = "--phases",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES}, in order.")
  private List<Phase> phases = List.of(Phase.values());

  @Option(names = "--stores", description = "The stores, each a failure domain.")
  private int storeCount = 3;

  @Option(names = "--streams", description = "The streams that stage at the same instant.")
  private int streamCount = 1_000;

  @Option(names = "--blob-bytes", description = "The size of a small blob.")
  private int blobByteCount = 5_000;

  @Option(names = "--warm-up", description = "The blobs that each stream commits beforehand.")
  private int warmUpBlobCount = 50;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new StoreBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public void run() {
    try (TestCluster cluster =
            TestCluster.builder()
                .forBenchmark()
                .withFaultAgent(NodeConditions.HEALTHY)
                .stores(storeCount)
                .gateShards(SHARD_COUNT)
                .workers(0)
                .start();
        var keeper = new LeaseKeeper(cluster.getContext().getGroupClient())) {
      List<StreamWriter> writers =
          LeasedStream.openStreams(cluster.getContext(), keeper, SHARD_COUNT, streamCount).stream()
              .map(stream -> new StreamWriter(cluster.getContext(), stream))
              .toList();
      for (int round = 0; round < warmUpBlobCount; round++) {
        runConcurrently(writers, writer -> writer.commitWindow(blobByteCount));
      }
      Futures.sleep(SETTLING_DELAY);
      phases.forEach(phase -> runPhase(phase, cluster, writers));
    }
  }

  private void runPhase(Phase phase, TestCluster cluster, List<StreamWriter> writers) {
    NodeProcess store = cluster.listNodes(NodeRole.STORE).getFirst();
    var usage = new StoreUsage(cluster);
    long startCopyCount = usage.sumMetric("blob_count");
    long startBlobCount = countBlobs(writers);
    var probe = new LatencyProbe(writers.getLast(), blobByteCount);
    String detail =
        switch (phase) {
          case SIMULTANEOUS -> stageSimultaneously(usage, writers);
          case QUIET -> observeFault(() -> {});
          case LARGE -> transferLargeBlobs(usage, writers.subList(0, 2));
          case MIXED -> new MixedLoad(writers).measureLatencies();
          case PAUSE -> observeFault(store::pause);
          case STALL -> degradeDisks(cluster, List.of(store), Disk.STALLED);
          case SLOW_DISKS -> degradeDisks(cluster, cluster.listNodes(NodeRole.STORE), Disk.SLOW);
          case KILL -> observeFault(store::kill);
          case REPAIR -> repairStore(cluster, store, (long) warmUpBlobCount * streamCount);
        };
    System.out.printf("%s: %s%n  %s%n", phase, detail, probe.stopAndDescribe());
    if (phase == Phase.PAUSE) {
      store.resume();
    }
    cluster.startNode(store);
    Futures.sleep(SETTLING_DELAY);
    System.out.printf(
        "  %.3f copies a blob%n",
        (double) (usage.sumMetric("blob_count") - startCopyCount)
            / (countBlobs(writers) - startBlobCount));
  }

  private static long countBlobs(List<StreamWriter> writers) {
    return writers.stream().mapToLong(StreamWriter::getBlobCount).sum();
  }

  private String stageSimultaneously(StoreUsage usage, List<StreamWriter> writers) {
    int roundCount = 10;
    var latencies = new Recorder(3);
    Duration startCpuTime = usage.measureCpuTime();
    long startNanos = System.nanoTime();
    for (int round = 1; round <= roundCount; round++) {
      long dueNanos = startNanos + round * Times.SECOND;
      Futures.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
      runConcurrently(
          writers,
          writer -> {
            writer.stageBlob(blobByteCount);
            latencies.recordValue(System.nanoTime() - dueNanos);
          });
    }
    long cpuNanos = usage.measureCpuTime().minus(startCpuTime).toNanos();
    return "%s; %.0f us of store CPU a copy"
        .formatted(
            LatencyProbe.describeLatencies(latencies),
            cpuNanos / 3e3 / roundCount / writers.size());
  }

  private static String transferLargeBlobs(StoreUsage usage, List<StreamWriter> writers) {
    Map<StreamWriter, List<BlobRef>> blobs = new ConcurrentHashMap<>();
    int blobCount = LARGE_BLOB_COUNT / writers.size();
    String staging =
        measureTransfers(
            usage,
            writers,
            writer ->
                blobs.put(
                    writer,
                    Stream.generate(() -> writer.stageBlob(LARGE_BLOB_BYTE_COUNT).toBlobRef())
                        .limit(blobCount)
                        .toList()));
    String reading =
        measureTransfers(
            usage,
            writers,
            writer -> requireNonNull(blobs.get(writer)).forEach(writer::verifyBlob));
    return "staging 3 copies %s; reading %s".formatted(staging, reading);
  }

  private static String measureTransfers(
      StoreUsage usage, List<StreamWriter> writers, Consumer<StreamWriter> transfer) {
    double megabytes = LARGE_BLOB_COUNT * (LARGE_BLOB_BYTE_COUNT / 1e6);
    Duration startCpuTime = usage.measureCpuTime();
    long startNanos = System.nanoTime();
    runConcurrently(writers, transfer);
    return "%.0f MB/s, %.2f ms of store CPU a MB"
        .formatted(
            megabytes * 1e9 / (System.nanoTime() - startNanos),
            usage.measureCpuTime().minus(startCpuTime).toMillis() / megabytes);
  }

  private static String observeFault(Runnable fault) {
    fault.run();
    Futures.sleep(FAULT_DURATION);
    return FAULT_DURATION.toSeconds() + " s";
  }

  private static String degradeDisks(TestCluster cluster, List<NodeProcess> stores, Disk disk) {
    Consumer<Disk> setter =
        state ->
            stores.forEach(store ->
                cluster
                    .getAgentControl()
                    .setConditions(store.getNodeId(), NodeConditions.ofDisk(state)));
    String detail = observeFault(() -> setter.accept(disk));
    setter.accept(Disk.HEALTHY);
    return detail;
  }

  private static String repairStore(TestCluster cluster, NodeProcess store, long blobCount) {
    cluster.wipeNode(store);
    cluster.startNode(store);
    long startNanos = System.nanoTime();
    var usage = new StoreUsage(cluster);
    while (usage.sumMetric("repaired_blob_count") < blobCount
        || usage.sumMetric("repair_pending_count") > 0) {
      Futures.sleep(Duration.ofMillis(200));
    }
    return "%d blobs in %.1f s".formatted(blobCount, (System.nanoTime() - startNanos) / 1e9);
  }
}
