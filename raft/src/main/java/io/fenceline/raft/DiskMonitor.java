package io.fenceline.raft;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.raft.storage.WriteProgress;
import io.fenceline.transport.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link DiskWatchdog} of a {@link RaftHost}. Thread-safe. */
final class DiskMonitor implements DiskWatchdog.Host, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);
  private static final long TIMEOUT_SECONDS = 2;

  private final NodeContext context;
  private final RaftHost host;
  private final ExecutorService probeExecutor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("disk-probe").factory());
  private final PeriodicTask rounds;
  private volatile List<Address> voters = List.of();

  DiskMonitor(NodeContext context, RaftHost host, WriteProgress writes) {
    this.context = context;
    this.host = host;
    var watchdog = new DiskWatchdog(writes, this, this::submitProbe);
    context.getMetrics().registerGauge(NodeStatus.DISK_STALL_METRIC, watchdog::getStallMillis);
    rounds =
        PeriodicTask.startOnPlatformThread(
            "disk-watchdog", DiskWatchdog.INTERVAL, watchdog::runRound);
  }

  /** Another thread reads the voters, because a stalled write can hold JRaft's lock. */
  void setVoters(List<Address> newVoters) {
    voters = newVoters;
  }

  /** A failed write of the log ends the process, so a failure here needs no action. */
  @Override
  public void probeDisk() {
    Path file = context.getDataDirectory().resolve("probe");
    try (var channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(1), 0);
      channel.force(false);
    } catch (IOException e) {
      LOGGER.debug("Cannot write {}: {}", file, e.toString());
    }
  }

  @Override
  public boolean isLeader() {
    return !host.listLedGroupIds().isEmpty();
  }

  @Override
  public List<Map<String, Long>> fetchPeerMetrics() {
    return voters.stream()
        .filter(voter -> !voter.equals(context.getNodeInfo().address()))
        .map(voter ->
            context
                .getTransport()
                .send(voter, new GetMetrics())
                .exceptionally(_ -> Map.of())
                .completeOnTimeout(Map.of(), TIMEOUT_SECONDS, TimeUnit.SECONDS))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  /** The log file can be on the stalled disk, so the exit waits only briefly for its message. */
  @Override
  public void haltProcess(long stallMillis) {
    var cause =
        new FencelineException(
            ErrorCode.UNAVAILABLE,
            "The disk has completed no write for %d ms, so the other coordinators take over"
                .formatted(stallMillis));
    CompletableFuture.runAsync(
            () -> LogApplier.haltProcess(cause), task -> Thread.ofPlatform().daemon().start(task))
        .completeOnTimeout(null, TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
    Runtime.getRuntime().halt(LogApplier.HALT_EXIT_CODE);
  }

  /** Waits for a running probe, so that nothing is written afterwards. */
  @Override
  public synchronized void close() {
    rounds.close();
    probeExecutor.close();
  }

  private synchronized void submitProbe(Runnable probe) {
    if (!probeExecutor.isShutdown()) {
      probeExecutor.execute(probe);
    }
  }
}
