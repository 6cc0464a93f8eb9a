package io.fenceline.benchmarks.results;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.cluster.ClusterStatus;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/** Measures the CPU time of each role of a cluster on this machine. */
final class RoleCpuTimes {
  private final List<ClusterStatus.Node> nodes;
  private final Map<String, Long> startNanos;

  /** Starts measuring. */
  RoleCpuTimes(FencelineClient client) {
    nodes = client.getClusterStatus().nodes();
    startNanos = readCpuNanos();
  }

  /** Describes the milliseconds of each role since the start, divided by {@code unitCount}. */
  String formatMillis(double unitCount) {
    var text = new StringJoiner(", ");
    readCpuNanos()
        .forEach((role, nanos) ->
            text.add(
                "%s %.1f"
                    .formatted(
                        role, (nanos - startNanos.getOrDefault(role, 0L)) / 1e6 / unitCount)));
    return text.toString();
  }

  private Map<String, Long> readCpuNanos() {
    Map<String, Long> nanosByRole = new TreeMap<>();
    for (ClusterStatus.Node node : nodes) {
      long nanos = readCpuNanos(ProcessHandle.of(node.pid()).orElseThrow());
      nanosByRole.merge(node.role().name().toLowerCase(Locale.ROOT), nanos, Long::sum);
      nanosByRole.merge("all nodes", nanos, Long::sum);
    }
    nanosByRole.put("client", readCpuNanos(ProcessHandle.current()));
    return nanosByRole;
  }

  private static long readCpuNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toNanos();
  }
}
