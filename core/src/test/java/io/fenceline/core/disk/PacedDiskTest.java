package io.fenceline.core.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Urgency;
import io.fenceline.core.disk.PacedDisk.Caching;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PacedDiskTest {
  @ParameterizedTest
  @EnumSource
  void copiesUnalignedRangesUpToTheEndOfTheFile(Caching caching, @TempDir Path directory)
      throws IOException {
    byte[] content = new byte[2 * PacedDisk.PIECE_BYTE_COUNT + 5_001];
    new SplittableRandom(1).nextBytes(content);
    var disk = new PacedDisk(directory);
    Path path = directory.resolve("file");
    try (PacedFile file = disk.createFile(path, Caching.PAGE_CACHE, Urgency.LONG)) {
      file.appendBytes(MemorySegment.ofArray(content));
      file.syncContent();
    }
    assertThat(Files.readAllBytes(path)).isEqualTo(content);

    for (int[] range : new int[][] {{0, 1}, {4_095, 2}, {77, 1_500_000}, {1_000_001, 3_000_000}}) {
      var output = new ByteArrayOutputStream();
      disk.copyRange(path, range[0], range[1], caching, output);
      assertThat(output.toByteArray())
          .isEqualTo(
              Arrays.copyOfRange(content, range[0], Math.min(content.length, range[0] + range[1])));
    }
  }

  @Test
  void startsUrgentRequestsAtAQueueLengthThatDelaysOthers() throws IOException {
    var readCount = new AtomicInteger();
    var queue =
        new DeviceQueue(() -> {
          readCount.incrementAndGet();
          return 3;
        });

    queue.startRequest(Urgency.LIVE).close();
    assertThat(readCount).hasValue(0);
    queue.startRequest(Urgency.SHORT).close();
    assertThat(readCount.get()).isLessThanOrEqualTo(1);

    // The queue never shortens, so only the timeout starts this one.
    long startNanos = System.nanoTime();
    queue.startRequest(Urgency.BACKGROUND).close();
    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(40_000_000);
  }

  @Test
  void startsAShortRequestAtOnceHoweverManyOthersAreInFlight() throws IOException {
    var readCount = new AtomicInteger();
    var queue = new DeviceQueue(() -> 100 + readCount.incrementAndGet());

    try (var _ = queue.startRequest(Urgency.LONG);
        var _ = queue.startRequest(Urgency.LIVE)) {
      readCount.set(0);
      queue.startRequest(Urgency.SHORT).close();
      assertThat(readCount).hasValue(0);
    }
  }

  @Test
  void holdsLongRequestsBackDuringShortOnesUpToALimit() throws IOException {
    var queue = new DeviceQueue(() -> 0);
    long startNanos = System.nanoTime();

    try (var _ = queue.startRequest(Urgency.SHORT)) {
      queue.startRequest(Urgency.LONG).close();
    }

    assertThat(System.nanoTime() - startNanos).isGreaterThan(DeviceQueue.MAX_PREEMPTION_NANOS);
  }

  @Test
  void boundsTheRequestsThatTimeoutsStartOnABusyDevice() throws Exception {
    var queue = new DeviceQueue(() -> 100);
    Closeable first = queue.startRequest(Urgency.SHORT);
    var next = CompletableFuture.supplyAsync(() -> queue.startRequest(Urgency.SHORT));

    // A less urgent request does not starve, and its timeout outlasts that of the waiting one.
    queue.startRequest(Urgency.BACKGROUND).close();
    assertThat(next).isNotDone();
    first.close();
    next.get().close();
  }
}
