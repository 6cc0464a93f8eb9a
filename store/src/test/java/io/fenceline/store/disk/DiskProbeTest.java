package io.fenceline.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.core.Times;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.store.ManualTimeSource;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskProbeTest {
  /** Opening a FIFO for writing blocks until it has a reader. */
  @Test
  void blockedProbeMarksTheDiskAsFailedButIsNoStall(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("probe");
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    var nowNanos = new AtomicLong();
    var probe = new DiskProbe(directory, new ManualTimeSource(nowNanos), () -> false);
    Thread thread = Thread.ofPlatform().daemon().start(probe::probeDisk);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          nowNanos.addAndGet(10 * Times.SECOND);
          return NodeStatus.hasFailedDisk(
              Map.of(NodeStatus.DISK_PROBE_METRIC, probe.getPendingMillis()));
        });

    assertThat(probe.getFailureNanos()).isZero();
    try (var _ = Files.newInputStream(file)) {
      thread.join();
    }
    assertThat(probe.getPendingMillis()).isZero();
  }
}
