package io.fenceline.benchmarks.store;

import io.fenceline.benchmarks.gate.LeasedStream;
import io.fenceline.cluster.lease.LeaseKeeper;
import io.fenceline.coordinator.gate.WorkProtocol.DispatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.Revocation;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.HdrHistogram.Recorder;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Measures how soon stores reclaim the blobs of killed writers, and how that delays commits.
 *
 * <p>Of 10 writers, 7 commit all the time. In each round the other 3 stage blobs, are killed
 * mid-write, and then lose their leases at the same moment.
 */
@CommandLine.Command(
    name = "GarbageBenchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class GarbageBenchmark implements Runnable {
  private static final int SHARD_COUNT = 2;
  private static final int KILLED_WRITER_COUNT = 3;
  private static final int COMMITTING_WRITER_COUNT = 7;
  private static final int STREAMS_PER_WRITER = 6;
  private static final Duration BASELINE_DURATION = Duration.ofSeconds(15);
  private static final int WARM_UP_WINDOW_COUNT = 500;
  private static final long RECLAIM_TIMEOUT_NANOS = 5 * Times.MINUTE;

  @Option(
      names = "--blobs",
      description = "The number of orphans in all rounds; each has 3 copies.")
  private int blobCount = 1_000_000;

  @Option(names = "--blob-bytes", description = "The size of an orphan.")
  private int blobByteCount = 1_000;

  @Option(names = "--rounds", description = "How often writers are killed.")
  private int roundCount = 3;

  private final Recorder latencies = new Recorder(3);
  private final List<CommittingWriter> writers = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new GarbageBenchmark()).execute(arguments));
  }

  @Override
  public void run() {
    try (TestCluster cluster =
            TestCluster.builder().forBenchmark().gateShards(SHARD_COUNT).workers(0).start();
        var keeper = new LeaseKeeper(cluster.getContext().getGroupClient())) {
      int killedCount = roundCount * KILLED_WRITER_COUNT;
      List<LeasedStream> streams =
          LeasedStream.openStreams(
              cluster.getContext(),
              keeper,
              SHARD_COUNT,
              killedCount + COMMITTING_WRITER_COUNT * STREAMS_PER_WRITER);
      startWriters(cluster, streams.subList(killedCount, streams.size()));
      measureBaseline("warm-up");
      measureBaseline("no garbage");
      var usage = new StoreUsage(cluster);
      long diskBytesPerCommit = usage.measureDiskBytes() * 3 / usage.sumMetric("blob_count");
      for (int index = 0; index < killedCount; index += KILLED_WRITER_COUNT) {
        List<Lease> leases =
            streams.subList(index, index + KILLED_WRITER_COUNT).stream()
                .map(LeasedStream::lease)
                .toList();
        stageOrphans(cluster, leases, Math.ceilDiv(blobCount, killedCount));
        measureReclaim(
            cluster, leases, () -> usage.measureDiskBytes() - countCommits() * diskBytesPerCommit);
      }
      measureBaseline("no garbage");
      writers.parallelStream().forEach(CommittingWriter::stopAndVerify);
      System.out.printf("All %d published windows read back correctly%n", countCommits());
    }
  }

  /** Commits flat out first, so that the JIT compilers have finished before the baseline. */
  private void startWriters(TestCluster cluster, List<LeasedStream> streams) {
    List<StreamWriter> streamWriters =
        streams.stream().map(stream -> new StreamWriter(cluster.getContext(), stream)).toList();
    for (int round = 0; round < WARM_UP_WINDOW_COUNT; round++) {
      StreamWriter.runConcurrently(
          streamWriters, writer -> writer.commitWindow(CommittingWriter.BLOB_BYTE_COUNT));
    }
    streamWriters.forEach(writer -> writers.add(new CommittingWriter(writer, latencies)));
  }

  private void measureBaseline(String phase) {
    Futures.sleep(BASELINE_DURATION);
    printPhase(phase, "");
  }

  private void stageOrphans(TestCluster cluster, List<Lease> leases, int blobsPerWriter) {
    var usage = new StoreUsage(cluster);
    long startNanos = System.nanoTime();
    leases.stream()
        .map(lease ->
            new OrphanWriter.Job(
                cluster.getDirectory().path().toString(), lease, blobsPerWriter, blobByteCount))
        .map(job ->
            CompletableFuture.runAsync(
                () -> OrphanWriter.stageAndKill(job), Thread.ofPlatform()::start))
        .toList()
        .forEach(Futures::await);
    printPhase(
        "staging",
        "%d blobs in %.1f s"
            .formatted(blobsPerWriter * leases.size(), (System.nanoTime() - startNanos) / 1e9));
    long copyCount = usage.sumMetric("blob_count");
    long heapByteCount = usage.measureHeapBytes();
    // The commits that waited for the forced collections must not count toward the next phase.
    writers.forEach(CommittingWriter::awaitBacklog);
    printPhase(
        "forced GC", "%d MB of heap for %d copies".formatted(heapByteCount / 1_000_000, copyCount));
  }

  private void measureReclaim(TestCluster cluster, List<Lease> leases, LongSupplier garbageMeter) {
    long garbageByteCount = garbageMeter.getAsLong();
    long startNanos = System.nanoTime();
    for (Lease lease : leases) {
      var revocation = new Revocation(lease.fenceToken(), "The writer was killed");
      cluster
          .getContext()
          .getGroupClient()
          .call(new DispatchWork(lease.groupId(), List.of(), List.of(revocation)));
    }
    while (garbageMeter.getAsLong() > garbageByteCount / 100) {
      if (System.nanoTime() - startNanos > RECLAIM_TIMEOUT_NANOS) {
        throw new IllegalStateException(
            "%d of %d bytes were not reclaimed"
                .formatted(garbageMeter.getAsLong(), garbageByteCount));
      }
      Futures.sleep(Duration.ofMillis(200));
    }
    printPhase(
        "reclaiming",
        "99%% of %.2f GB on disk in %.1f s"
            .formatted(garbageByteCount / 1e9, (System.nanoTime() - startNanos) / 1e9));
  }

  private long countCommits() {
    return writers.stream().mapToLong(CommittingWriter::getCommitCount).sum();
  }

  private void printPhase(String phase, String detail) {
    System.out.printf(
        "%-10s commit %s  %s%n", phase, LatencyProbe.describeLatencies(latencies), detail);
  }
}
