package io.fenceline.benchmarks.store;

import io.fenceline.benchmarks.gate.LeasedStream;
import io.fenceline.cluster.lease.LeaseKeeper;
import io.fenceline.core.BlobId;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.Urgency;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.blob.StoreProtocol.ReadBlob;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.transport.Address;
import io.fenceline.transport.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.HdrHistogram.Recorder;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Fills a stopped store's directory with small blobs through the store's own writer, and measures
 * its restart, its reads and its pass of repair checks.
 */
@Command(name = "StoreIndexBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class StoreIndexBenchmark implements Callable<Integer> {
  private static final int BATCH_SIZE = 20_000;
  private static final int READ_COUNT = 5_000;

  @Option(names = "--blobs", description = "Each takes about 200 bytes of disk.")
  private int blobCount = 20_000_000;

  @Option(names = "--restarts", description = "The store is killed before each.")
  private int restartCount = 3;

  @Option(names = "--seconds", description = "How long the last start's checks are observed.")
  private int observedSeconds = 30;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new StoreIndexBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    try (TestCluster cluster =
            TestCluster.builder().forBenchmark().stores(1).gateShards(1).workers(0).start();
        var keeper = new LeaseKeeper(cluster.getContext().getGroupClient())) {
      Lease lease = LeasedStream.openStreams(cluster.getContext(), keeper, 1, 1).getFirst().lease();
      NodeProcess store = cluster.listNodes(NodeRole.STORE).getFirst();
      store.kill();
      writeBlobs(store.getDataDirectory().resolve("blobs"), lease);
      for (int restart = 0; restart < restartCount; restart++) {
        store.kill();
        long startNanos = System.nanoTime();
        cluster.startNode(store);
        readBlobs(cluster, lease, 1);
        System.out.printf(
            "First read %.1f s after the start; then %s%n",
            (System.nanoTime() - startNanos) / 1e9, readBlobs(cluster, lease, READ_COUNT));
      }
      Futures.sleep(Duration.ofSeconds(observedSeconds));
      System.out.println(
          cluster.getContext().getNodeDirectory().reloadNodes(NodeRole.STORE).getFirst().metrics());
    }
    return 0;
  }

  private void writeBlobs(Path directory, Lease lease) throws IOException {
    long startNanos = System.nanoTime();
    try (BlobDisk disk =
        BlobDisk.open(directory, Long.MAX_VALUE, Runnable::run, TimeSource.SYSTEM)) {
      for (long start = 0; start < blobCount; start += BATCH_SIZE) {
        LongStream.range(start, Math.min(blobCount, start + BATCH_SIZE))
            .mapToObj(part ->
                disk.writeBlob(
                    lease.getBlobId(part), Payload.of(createContent(part)), Urgency.SHORT))
            .toList()
            .forEach(Futures::await);
        disk.getSettledPacks().settlePacks(0, _ -> true);
      }
      Futures.sleep(Duration.ofSeconds(3));
      disk.getSettledPacks().settlePacks(0, _ -> true);
      System.out.printf(
          "Wrote %,d blobs in %d s, of which %,d are settled%n",
          disk.getBlobCount(),
          (System.nanoTime() - startNanos) / Times.SECOND,
          disk.getSettledPacks().getBlobCount());
    }
  }

  private String readBlobs(TestCluster cluster, Lease lease, int readCount) {
    Address address =
        cluster
            .getContext()
            .getNodeDirectory()
            .reloadNodes(NodeRole.STORE)
            .getFirst()
            .node()
            .address();
    var latencies = new Recorder(3);
    for (long part : new SplittableRandom().longs(readCount, 0, blobCount).toArray()) {
      BlobId blobId = lease.getBlobId(part);
      long startNanos = System.nanoTime();
      Payload content =
          cluster.getContext().getTransport().call(address, new ReadBlob(blobId, Long.BYTES));
      latencies.recordValue(System.nanoTime() - startNanos);
      if (!Arrays.equals(content.getBytes(), createContent(part))) {
        throw new IllegalStateException("The content differs in " + blobId);
      }
    }
    return LatencyProbe.describeLatencies(latencies);
  }

  private static byte[] createContent(long part) {
    return ByteBuffer.allocate(Long.BYTES).putLong(part).array();
  }
}
