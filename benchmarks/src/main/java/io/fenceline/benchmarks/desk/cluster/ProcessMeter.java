package io.fenceline.benchmarks.desk.cluster;

import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Measures the CPU time and memory of this host's nodes, by role, from its creation. Linux only.
 */
public final class ProcessMeter {
  private static final String LOAD_GENERATOR = "benchmark";

  private final List<NodeProcess> nodes;
  private final Path hostCacheDirectory;
  private final HostCounters startCounters = HostCounters.readCounters();
  private HostCounters lastCounters = startCounters;
  private final Map<Long, Duration> cpuTimesByPid = new HashMap<>();
  private final Map<String, Double> cpuSecondsByRole = new TreeMap<>();
  private final Map<String, Long> peakKibibytesByRole = new TreeMap<>();

  public ProcessMeter(LocalCluster cluster) {
    nodes = cluster.listNodes();
    hostCacheDirectory = cluster.resolveHostCacheDirectory();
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
    lastCounters = HostCounters.readCounters();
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

  /**
   * Describes the host's load, and the workers' greatest anonymous memory plus their present share
   * of mapped files and their host cache. Reading that share walks their page tables, so call it
   * afterwards.
   */
  public String formatHostUsage(double seconds) {
    long mappedKibibytes =
        nodes.stream()
            .filter(node -> node.getSpec().role() == NodeRole.WORKER)
            .flatMap(node -> node.findProcess().stream())
            .mapToLong(process -> readKibibytes(process, "smaps_rollup", "Pss_File:.*"))
            .sum();
    long anonymousKibibytes = peakKibibytesByRole.getOrDefault(NodeRole.WORKER.toString(), 0L);
    return "workers with mappings %.1f GB; %s"
        .formatted(
            ((anonymousKibibytes + mappedKibibytes) * 1024 + measureHostCache()) / 1e9,
            lastCounters.formatIncrease(startCounters, seconds));
  }

  /** Counts also the files that no worker maps. */
  private long measureHostCache() {
    File[] files = hostCacheDirectory.toFile().listFiles();
    return files == null ? 0 : Stream.of(files).mapToLong(File::length).sum();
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
    return readKibibytes(process, "status", "RssAnon:.*");
  }

  private static long readKibibytes(ProcessHandle process, String fileName, String linePattern) {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid(), fileName)).stream()
          .filter(line -> line.matches(linePattern))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException e) {
      return 0;
    }
  }
}
