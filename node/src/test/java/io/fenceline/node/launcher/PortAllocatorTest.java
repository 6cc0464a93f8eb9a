package io.fenceline.node.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.node.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortAllocatorTest {
  @TempDir private Path directory;

  @Test
  void avoidsTheHostsEphemeralRange() throws IOException {
    assertThat(allocatePort("16384\t60999\n")).isBetween(11_000, 16_383);
  }

  @Test
  void usesAnEphemeralPortIfThereIsNoOther() throws IOException {
    assertThat(allocatePort("1024\t65535\n")).isBetween(11_000, 31_999);
  }

  @Test
  void skipsAPortWhoseNodeHasNotStarted() throws IOException {
    assertThat(allocatePort("32768\t60999\n")).isNotEqualTo(allocatePort("32768\t60999\n"));
  }

  @Test
  void beginsBeyondThePortsOfARecentCluster() throws IOException {
    int earlierPort = allocatePort("16384\t60999\n", 300 * Times.SECOND);

    assertThat(allocatePort("16384\t60999\n", 400 * Times.SECOND))
        .isGreaterThan(earlierPort + 1_000);
  }

  private int allocatePort(String ephemeralRange) throws IOException {
    return allocatePort(ephemeralRange, 450 * Times.SECOND);
  }

  private int allocatePort(String ephemeralRange, long wallNanos) throws IOException {
    Path file = Files.writeString(directory.resolve("range"), ephemeralRange);
    return new PortAllocator(LocalCluster.LOOPBACK_HOST, Topology.createEmpty(), file, wallNanos)
        .allocatePort();
  }
}
