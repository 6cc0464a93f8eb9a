package io.fenceline.benchmarks.desk.cluster;

import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Measures the CPU time and memory of this host's nodes, by role, from its creation. Linux only.
 */
public final class ProcessMeter {
  private static final String LOAD_GENERATOR = "benchmark";

  private final List<NodeProcess> nodes;
  private final Map<Long, Duration> cpuTimesByPid = new HashMap<>();
  private final Map<String, Double> cpuSecondsByRole = new TreeMap<>();
  private final Map<String, Long> peakKibibytesByRole = new TreeMap<>();

  public ProcessMeter(LocalCluster cluster) {
    nodes = cluster.listNodes();
    takeSample();
    cpuSecondsByRole.clear();
  }

  /** A killed node's CPU time counts up to its last sample. */
  public void takeSample() {
    Map<String, Long> kibibytesByRole = new HashMap<>();
    for (NodeProcess node : nodes) {
      String role = node.getSpec().role().toString();
      node.findProcess().ifPresent(process -> sampleProcess(role, process, kibibytesByRole));
    }
    sampleProcess(LOAD_GENERATOR, ProcessHandle.current(), kibibytesByRole);
    kibibytesByRole.forEach((role, size) -> peakKibibytesByRole.merge(role, size, Math::max));
  }

  /** Returns the CPU time of all nodes until the last sample. */
  public double getNodeCpuSeconds() {
    return cpuSecondsByRole.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(LOAD_GENERATOR))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  /** Describes each role by its mean busy cores and its greatest anonymous memory. */
  public String formatUsage(double seconds) {
    return cpuSecondsByRole.entrySet().stream()
        .map(entry ->
            "%s %.1f cores %.1f GB"
                .formatted(
                    entry.getKey(),
                    entry.getValue() / seconds,
                    peakKibibytesByRole.getOrDefault(entry.getKey(), 0L) * 1024 / 1e9))
        .collect(Collectors.joining(", "));
  }

  private void sampleProcess(
      String role, ProcessHandle process, Map<String, Long> kibibytesByRole) {
    process
        .info()
        .totalCpuDuration()
        .ifPresent(time -> {
          Duration increase = time.minus(cpuTimesByPid.getOrDefault(process.pid(), Duration.ZERO));
          cpuTimesByPid.put(process.pid(), time);
          cpuSecondsByRole.merge(role, increase.toNanos() / 1e9, Double::sum);
        });
    kibibytesByRole.merge(role, readAnonymousKibibytes(process), Long::sum);
  }

  /** Returns 0 for a process that has exited. */
  public static long readAnonymousKibibytes(ProcessHandle process) {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid(), "status")).stream()
          .filter(line -> line.startsWith("RssAnon:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException e) {
      return 0;
    }
  }
}
