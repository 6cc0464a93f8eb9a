package io.fenceline.benchmarks.store;

import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;

/** Measures the files, heaps and CPU time of a cluster's stores. */
record StoreUsage(TestCluster cluster) {
  /** Asks the file system, not the stores. A file that is deleted meanwhile counts as empty. */
  long measureDiskBytes() {
    return cluster.listNodes(NodeRole.STORE).stream()
        .map(store -> store.getDataDirectory().resolve("blobs").toFile())
        .flatMap(directory -> Arrays.stream(Objects.requireNonNull(directory.listFiles())))
        .mapToLong(File::length)
        .sum();
  }

  /** Returns the sum of the heaps after a full collection. */
  long measureHeapBytes() {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    for (NodeProcess store : cluster.listNodes(NodeRole.STORE)) {
      try {
        new ProcessBuilder(jcmd, Long.toString(store.findProcess().orElseThrow().pid()), "GC.run")
            .start()
            .onExit()
            .join();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return sumMetric("heap_used_bytes");
  }

  Duration measureCpuTime() {
    return cluster.listNodes(NodeRole.STORE).stream()
        .map(store -> store.findProcess().orElseThrow().info().totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }

  long sumMetric(String name) {
    return cluster.listNodes(NodeRole.STORE).stream()
        .mapToLong(store -> cluster.readMetric(store, name))
        .sum();
  }
}
