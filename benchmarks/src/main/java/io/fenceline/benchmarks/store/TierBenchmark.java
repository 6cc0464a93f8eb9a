package io.fenceline.benchmarks.store;

import io.fenceline.benchmarks.gate.LeasedStream;
import io.fenceline.cluster.lease.LeaseKeeper;
import io.fenceline.core.Futures;
import io.fenceline.testing.bucket.TestBucket;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Commits windows flat out while they move to a local MinIO, and measures what stays on the stores.
 */
@CommandLine.Command(
    name = "TierBenchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class TierBenchmark implements Callable<Integer> {
  private static final int SHARD_COUNT = 2;
  private static final int STREAM_COUNT = 50;

  /** Each read of a moved window is a request to the bucket. */
  private static final int VERIFIED_STREAM_COUNT = 2;

  @Option(names = "--blobs", description = "The windows of a round.")
  private int blobCount = 50_000;

  @Option(names = "--blob-bytes", description = "The size of a window.")
  private int blobByteCount = 1_000;

  @Option(names = "--rounds", description = "How often the stores are filled and emptied.")
  private int roundCount = 4;

  @Option(names = "--move-after", description = "Seconds.")
  private int moveAfterSeconds = 5;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new TierBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    try (TestBucket bucket = TestBucket.start();
        TestCluster cluster =
            TestCluster.builder().forBenchmark().gateShards(SHARD_COUNT).workers(0).create();
        var keeper = new LeaseKeeper(cluster.getContext().getGroupClient())) {
      cluster
          .getDirectory()
          .writeTierSettings(bucket.createSettings("tier", Duration.ofSeconds(moveAfterSeconds)));
      cluster.startAllNodes();
      List<StreamWriter> writers =
          LeasedStream.openStreams(cluster.getContext(), keeper, SHARD_COUNT, STREAM_COUNT).stream()
              .map(stream -> new StreamWriter(cluster.getContext(), stream))
              .toList();
      for (int round = 1; round <= roundCount; round++) {
        runRound(writers, new StoreUsage(cluster), bucket);
      }
      StreamWriter.runConcurrently(
          writers.subList(0, VERIFIED_STREAM_COUNT), StreamWriter::verifyPublications);
      System.out.printf("The windows of %d streams read back correctly%n", VERIFIED_STREAM_COUNT);
    }
    return 0;
  }

  private void runRound(List<StreamWriter> writers, StoreUsage usage, TestBucket bucket) {
    long startNanos = System.nanoTime();
    StreamWriter.runConcurrently(
        writers,
        writer -> {
          for (int count = 0; count < blobCount / STREAM_COUNT; count++) {
            writer.commitWindow(blobByteCount);
          }
        });
    double commitSeconds = (System.nanoTime() - startNanos) / 1e9;
    while (usage.sumMetric("stored_bytes") > 0) {
      Futures.sleep(Duration.ofMillis(200));
    }
    System.out.printf(
        "%d windows in %d objects; committed in %.1f s, off the disks after %.1f s; the stores' heaps hold %d MB%n",
        writers.stream().mapToLong(StreamWriter::getCommitCount).sum(),
        bucket.listObjects("tier/").size(),
        commitSeconds,
        (System.nanoTime() - startNanos) / 1e9,
        usage.measureHeapBytes() / 1_000_000);
  }
}
