package io.fenceline.benchmarks.desk.cluster;

import io.fenceline.client.FencelineClient;
import io.fenceline.core.Futures;
import io.fenceline.node.config.Topology;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.commons.io.file.PathUtils;

/**
 * Injects each {@link HostFault} that selects this host. Every host selects the same ones. Linux
 * only.
 */
record HostFaultInjector(
    LocalCluster cluster, FencelineClient client, TrialSchedule schedule, TrialClock clock) {
  private static final double CUT_OFF_NODE_FRACTION = 0.02;
  private static final int CUT_OFF_SECONDS = 30;
  private static final int SLOW_SECONDS = 60;
  private static final double SLOW_PERIOD_SECONDS = 0.1;
  private static final int SLOWDOWN = 10;

  List<CompletableFuture<Void>> scheduleFaults() {
    return schedule.getHostFaults().stream().map(this::scheduleFault).toList();
  }

  private CompletableFuture<Void> scheduleFault(HostFault fault) {
    double second = fault.position * schedule.getDurationSeconds();
    // Hosts select the leader early, so that none sees its successor.
    return clock.scheduleTask(
        second - 3,
        () -> {
          if (!isSelected(fault)) {
            return;
          }
          clock.waitUntil(second);
          System.out.printf("%s of %s at %.1f s%n", fault, getHost(), clock.getSecond());
          try {
            switch (fault) {
              case CUT_OFF -> cutOffHost();
              case SLOW -> slowDownHost();
              case DESTROY -> destroyHost();
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private boolean isSelected(HostFault fault) {
    Topology topology = cluster.getDirectory().readTopology();
    List<String> hosts = topology.listHosts();
    int index = hosts.indexOf(getHost());
    return switch (fault) {
      case CUT_OFF ->
          topology.nodes().stream()
                  .filter(node -> hosts.indexOf(node.address().host()) > index)
                  .count()
              < CUT_OFF_NODE_FRACTION * topology.nodes().size();
      case SLOW -> index == hosts.size() / 2;
      case DESTROY -> FaultInjector.findGateLeader(cluster, client).isPresent();
    };
  }

  private void cutOffHost() throws IOException {
    List<String> addresses = new ArrayList<>();
    for (String host : cluster.getDirectory().readTopology().listHosts()) {
      if (!host.equals(getHost())) {
        addresses.add(InetAddress.getByName(host).getHostAddress());
      }
    }
    try {
      changeRoutes("add", addresses);
      clock.waitUntil(clock.getSecond() + CUT_OFF_SECONDS);
    } finally {
      changeRoutes("del", addresses);
    }
  }

  private static void changeRoutes(String action, List<String> addresses) throws IOException {
    Process process = startProcess("ip", "-force", "-batch", "-");
    try (Writer input = process.outputWriter()) {
      for (String address : addresses) {
        input.write("route %s blackhole %s/32\n".formatted(action, address));
      }
    }
    if (Futures.await(process.onExit()).exitValue() != 0) {
      throw new IOException("'ip route %s blackhole' failed for %s".formatted(action, addresses));
    }
  }

  /** One shell sends all signals, because starting a process for each would take too long. */
  private void slowDownHost() throws IOException {
    String pids =
        cluster.listNodes().stream()
            .flatMap(node -> node.findProcess().stream())
            .map(process -> Long.toString(process.pid()))
            .collect(Collectors.joining(" "));
    double endSecond = clock.getSecond() + SLOW_SECONDS;
    try (Writer shell = startProcess("sh").outputWriter()) {
      for (double second = clock.getSecond(); second < endSecond; second += SLOW_PERIOD_SECONDS) {
        clock.waitUntil(second);
        shell.append("kill -STOP %s 2>/dev/null\n".formatted(pids)).flush();
        clock.waitUntil(second + SLOW_PERIOD_SECONDS - SLOW_PERIOD_SECONDS / SLOWDOWN);
        shell.append("kill -CONT %s 2>/dev/null\n".formatted(pids)).flush();
      }
    }
  }

  /** Its workers' own faults must not restart them, so the run directory is deleted too. */
  private void destroyHost() throws IOException {
    cluster.kill();
    PathUtils.deleteDirectory(cluster.getDirectory().getRunDirectory());
    for (NodeProcess node : cluster.listNodes()) {
      PathUtils.cleanDirectory(node.getDataDirectory().toRealPath());
    }
  }

  private String getHost() {
    return cluster.listNodes().getFirst().getSpec().address().host();
  }

  private static Process startProcess(String... command) throws IOException {
    return new ProcessBuilder(command)
        .redirectOutput(Redirect.INHERIT)
        .redirectError(Redirect.INHERIT)
        .start();
  }
}
