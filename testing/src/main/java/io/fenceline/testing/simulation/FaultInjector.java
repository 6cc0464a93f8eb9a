package io.fenceline.testing.simulation;

import io.fenceline.core.Times;
import java.util.List;
import java.util.function.LongConsumer;

/** Injects faults while the cluster is under load. Each seed draws its own fault rates. */
final class FaultInjector {
  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final int maxIntervalMillis;
  private long lastFaultEndNanos;
  private int faultCount;

  FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    loop = cluster.loop;
    maxIntervalMillis = loop.drawElement(List.of(3_000, 8_000, 20_000));
    cluster.network.setFaultProbability(loop.drawElement(List.of(0.0, 0.01, 0.03, 0.1)));
    loop.schedule(SimulatedCluster.LOAD_NANOS, () -> cluster.network.setFaultProbability(0));
    loop.schedule(Times.SECOND, this::injectFault);
  }

  long getLastFaultEndNanos() {
    return lastFaultEndNanos;
  }

  int getFaultCount() {
    return faultCount;
  }

  private void injectFault() {
    if (!cluster.isUnderLoad()) {
      return;
    }
    // A few faults outlast the recovery deadline.
    long durationNanos =
        loop.drawBoolean(0.02) ? 75 * Times.SECOND : loop.drawDuration(200, 20_000);
    lastFaultEndNanos = Math.max(lastFaultEndNanos, loop.getNowNanos() + durationNanos);
    faultCount++;
    switch (loop.drawInt(0, 9)) {
      case 0 -> loop.drawElement(cluster.listGroups()).deposeLeader();
      case 1 ->
          loop.drawElement(cluster.coordinatorProcesses)
              .setWallOffset(loop.drawInt(-5_000, 5_000) * Times.MILLISECOND);
      case 2 -> cluster.stores.wipeStore(durationNanos);
      case 3 -> interruptProcess(loop.drawElement(cluster.stores.stores).process, durationNanos);
      case 4 -> interruptProcess(loop.drawElement(cluster.gatewayProcesses), durationNanos);
      case 5, 6 -> interruptProcess(loop.drawElement(cluster.coordinatorProcesses), durationNanos);
      default -> interruptProcess(loop.drawElement(cluster.workerProcesses), durationNanos);
    }
    loop.schedule(loop.drawDuration(300, maxIntervalMillis), this::injectFault);
  }

  private void interruptProcess(SimulatedProcess process, long durationNanos) {
    List<LongConsumer> interruptions =
        List.of(process::crashFor, process::pauseFor, process::isolateFor);
    loop.drawElement(interruptions).accept(durationNanos);
  }
}
