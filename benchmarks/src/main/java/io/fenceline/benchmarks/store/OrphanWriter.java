package io.fenceline.benchmarks.store;

import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.core.Codec;
import io.fenceline.node.command.OperatorContext;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.protocol.lease.Lease;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A process that stages blobs under a lease and commits none. It writes a byte to stdout once it
 * has staged the requested number, and keeps staging until it is killed.
 */
final class OrphanWriter {
  private static final int IN_FLIGHT_BYTE_COUNT = 16 << 20;
  private static final int MAX_IN_FLIGHT_BLOB_COUNT = 128;

  /** What one process stages. */
  record Job(String clusterDirectory, Lease lease, int blobCount, int blobByteCount) {}

  private OrphanWriter() {}

  public static void main(String[] arguments) throws IOException {
    Job job = Codec.decode(Base64.getDecoder().decode(arguments[0]), Job.class);
    var blobClient =
        new BlobClient(OperatorContext.open(new ClusterDirectory(Path.of(job.clusterDirectory()))));
    byte[] content = new byte[job.blobByteCount()];
    new SplittableRandom().nextBytes(content);
    var nextPart = new AtomicLong();
    var stagedCount = new AtomicLong();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
      System.err.println(failure);
      Runtime.getRuntime().halt(1);
    });
    int threadCount =
        Math.clamp(IN_FLIGHT_BYTE_COUNT / content.length, 1, MAX_IN_FLIGHT_BLOB_COUNT);
    for (int index = 0; index < threadCount; index++) {
      Thread.startVirtualThread(() -> {
        while (true) {
          blobClient.stage(job.lease().getBlobId(nextPart.getAndIncrement()), content);
          if (stagedCount.incrementAndGet() == job.blobCount()) {
            System.out.println();
          }
        }
      });
    }
    // Standard input closes if the benchmark dies.
    System.in.transferTo(OutputStream.nullOutputStream());
    Runtime.getRuntime().halt(1);
  }

  /** Runs {@code job} in a new process, and sends it SIGKILL in the middle of further writes. */
  static void stageAndKill(Job job) {
    try {
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx512m",
                  "-XX:+UseSerialGC",
                  "-XX:ActiveProcessorCount=2",
                  "-cp",
                  System.getProperty("java.class.path"),
                  OrphanWriter.class.getName(),
                  Base64.getEncoder().encodeToString(Codec.encode(job)))
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      boolean hasStagedBlobs = process.getInputStream().read() == '\n';
      process.destroyForcibly().onExit().join();
      if (!hasStagedBlobs) {
        throw new IllegalStateException("The writer exited before it finished " + job);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
