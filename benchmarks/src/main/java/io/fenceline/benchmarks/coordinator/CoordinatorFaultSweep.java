package io.fenceline.benchmarks.coordinator;

import io.fenceline.cluster.GroupClient;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntry;
import io.fenceline.protocol.catalog.CatalogQuery.GetEntry;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Kills, pauses and wipes coordinators while clients advance counters by compare-and-set, which
 * fails if an acknowledged write is lost or applied twice. Arguments: [FAULT_COUNT [COORDINATORS
 * [SEED]]].
 */
public final class CoordinatorFaultSweep {
  private static final int CLIENT_COUNT = 16;
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

  private final TestCluster cluster;
  private final SplittableRandom random;
  private volatile boolean isFinished;

  private CoordinatorFaultSweep(TestCluster cluster, long seed) {
    this.cluster = cluster;
    random = new SplittableRandom(seed);
  }

  public static void main(String[] arguments) {
    int faultCount = arguments.length > 0 ? Integer.parseInt(arguments[0]) : 50;
    int coordinatorCount = arguments.length > 1 ? Integer.parseInt(arguments[1]) : 3;
    long seed = arguments.length > 2 ? Long.parseLong(arguments[2]) : 1;
    var frequentSnapshots =
        new LocalCluster.ExtraOptions(List.of(), List.of("--snapshot-entries=2000"));
    try (TestCluster cluster =
        TestCluster.builder()
            .coordinators(coordinatorCount)
            .stores(1)
            .workers(0)
            .extraOptions(_ -> frequentSnapshots)
            .start()) {
      long writeCount = new CoordinatorFaultSweep(cluster, seed).runSweep(faultCount);
      System.out.printf(
          "seed %d: %d faults, %d writes and reads, no violation%n", seed, faultCount, writeCount);
    }
  }

  private long runSweep(int faultCount) {
    List<CompletableFuture<Long>> clients =
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(index ->
                CompletableFuture.supplyAsync(
                    () -> advanceCounter("key-" + index), Thread::startVirtualThread))
            .toList();
    for (int index = 0; index < faultCount && clients.stream().noneMatch(Future::isDone); index++) {
      List<NodeProcess> coordinators = cluster.listNodes(NodeRole.COORDINATOR);
      NodeProcess node =
          random.nextBoolean()
              ? cluster.awaitLeader(GroupId.CATALOG)
              : coordinators.get(random.nextInt(coordinators.size()));
      Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
      long startNanos = System.nanoTime();
      injectFault(fault, node, coordinators);
      cluster.startAllNodes();
      System.out.printf(
          "%s %s: ready after %d ms%n",
          fault, node, (System.nanoTime() - startNanos) / Times.MILLISECOND);
      Futures.sleep(Duration.ofMillis(random.nextInt(1_000)));
    }
    isFinished = true;
    return clients.stream().mapToLong(CompletableFuture::join).sum();
  }

  private void injectFault(Fault fault, NodeProcess node, List<NodeProcess> coordinators) {
    if (!coordinators.stream().allMatch(NodeProcess::isRunning)) {
      throw new IllegalStateException("A coordinator exited without a fault");
    }
    switch (fault) {
      case KILL -> node.kill();
      case WIPE -> cluster.wipeNode(node);
      case KILL_ALL_AND_WIPE -> {
        coordinators.forEach(NodeProcess::kill);
        cluster.wipeNode(node);
      }
      case PAUSE -> {
        node.pause();
        Futures.sleep(Duration.ofMillis(random.nextInt(3_000)));
        node.resume();
      }
    }
  }

  private long advanceCounter(String key) {
    GroupClient groups = cluster.getContext().getGroupClient();
    long version = RegistryEntry.ABSENT;
    while (!isFinished) {
      groups.call(new PutEntry("sweep", key, new byte[100], version, version), RETRY_TIMEOUT);
      version++;
      long actualVersion = groups.call(new GetEntry("sweep", key), RETRY_TIMEOUT).version();
      if (actualVersion != version) {
        throw new IllegalStateException(
            "%s has version %d; expected %d".formatted(key, actualVersion, version));
      }
    }
    return version;
  }

  private enum Fault {
    KILL,
    WIPE,
    KILL_ALL_AND_WIPE,
    PAUSE
  }
}
