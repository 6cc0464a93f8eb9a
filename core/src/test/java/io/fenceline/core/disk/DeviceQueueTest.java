package io.fenceline.core.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ProcessTable;
import io.fenceline.core.Times;
import io.fenceline.core.Urgency;
import io.fenceline.core.disk.DeviceQueue.Request;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each queue stands for one process. */
class DeviceQueueTest {
  private static final int PIECE = PacedDisk.PIECE_BYTE_COUNT;

  private final MemorySegment memory = ProcessTable.allocateMemory();
  private long nowNanos = 10 * Times.SECOND;
  private final DeviceQueue first = createQueue(memory);
  private final DeviceQueue second = createQueue(memory);
  private final DeviceQueue third = createQueue(memory);

  @Test
  void limitsBytesInFlightOfAllProcessesExceptForSmallLiveRequests() {
    List<Request> inFlight = fillWindow(first);
    Request waiting = second.addRequest(Urgency.SHORT, PIECE, nowNanos);

    assertThat(second.tryStart(waiting)).isFalse();
    assertThat(third.tryStart(third.addRequest(Urgency.LIVE, 4_096, nowNanos))).isTrue();
    inFlight.getFirst().close();
    assertThat(second.tryStart(waiting)).isTrue();
  }

  @Test
  void startsRequestsByUrgencyAndThenByArrivalOfTheirBlobs() {
    List<Request> inFlight = fillWindow(first);
    Request longRequest = first.addRequest(Urgency.LONG, PIECE, 0);
    Request later = second.addRequest(Urgency.SHORT, PIECE, 2_000);
    Request earlier = third.addRequest(Urgency.SHORT, PIECE, 1_000);
    assertThat(List.of(second.tryStart(later), third.tryStart(earlier))).containsOnly(false);

    inFlight.getFirst().close();
    assertThat(
            List.of(first.tryStart(longRequest), second.tryStart(later), third.tryStart(earlier)))
        .containsExactly(false, false, true);
    earlier.close();
    assertThat(List.of(first.tryStart(longRequest), second.tryStart(later)))
        .containsExactly(false, true);
    later.close();
    assertThat(first.tryStart(longRequest)).isTrue();
  }

  @Test
  void processWithStalledRequestsHoldsNothing() {
    fillWindow(first);
    Request stalledWaiter = first.addRequest(Urgency.SHORT, PIECE, 0);
    nowNanos += DeviceTable.IN_FLIGHT_TIMEOUT_NANOS;

    assertThat(first.tryStart(stalledWaiter)).isFalse();
    assertThat(countStarts(second)).isEqualTo(2);
  }

  @Test
  void waiterOfPausedProcessExpires() {
    List<Request> inFlight = fillWindow(first);
    assertThat(second.tryStart(second.addRequest(Urgency.SHORT, PIECE, 0))).isFalse();
    inFlight.getFirst().close();
    Request waiting = first.addRequest(Urgency.LONG, PIECE, nowNanos);

    assertThat(first.tryStart(waiting)).isFalse();
    nowNanos += DeviceTable.WAITER_TIMEOUT_NANOS;
    assertThat(first.tryStart(waiting)).isTrue();
  }

  @Test
  void timeoutStartsOneRequestOfAnUrgencyAtATime() {
    fillWindow(first);
    Request overdue = first.addRequest(Urgency.BACKGROUND, PIECE, 0);
    Request next = first.addRequest(Urgency.BACKGROUND, PIECE, 1_000);
    long timeoutNanos = DeviceQueue.getTimeoutNanos(Urgency.BACKGROUND);

    nowNanos += timeoutNanos;
    assertThat(List.of(first.tryStart(next), first.tryStart(overdue))).containsExactly(false, true);
    nowNanos += timeoutNanos;
    assertThat(first.tryStart(next)).isFalse();
    overdue.close();
    assertThat(first.tryStart(next)).isFalse();
    nowNanos += timeoutNanos;
    assertThat(first.tryStart(next)).isTrue();
  }

  @Test
  void windowFollowsSpeedOfDevice() {
    assertThat(countStartsAfterTransfers(Times.MILLISECOND / 10)).isEqualTo(6);
    assertThat(countStartsAfterTransfers(3 * Times.MILLISECOND)).isEqualTo(2);
  }

  @Test
  void blockedThreadStartsWhenAnotherProcessFinishes() {
    List<Request> inFlight = fillWindow(first);
    CompletableFuture<Request> blocked =
        CompletableFuture.supplyAsync(() -> second.startRequest(Urgency.SHORT, PIECE, 0));

    assertThat(blocked).isNotDone();
    inFlight.getFirst().close();
    blocked.join().close();
  }

  @Test
  void sharesOnlyFileOfOwnUser(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("table");
    Object userId = Files.getAttribute(directory, "unix:uid");

    fillWindow(createQueue(ProcessTable.mapFile(file, userId)));

    assertThat(countStarts(createQueue(ProcessTable.mapFile(file, userId)))).isZero();
    assertThatThrownBy(() -> ProcessTable.mapFile(file, -2)).hasMessageContaining("another user");
  }

  private long countStartsAfterTransfers(long pieceNanos) {
    DeviceQueue queue = createQueue(ProcessTable.allocateMemory());
    for (int index = 0; index < 50; index++) {
      try (Request request = queue.startRequest(Urgency.SHORT, PIECE, nowNanos)) {
        nowNanos += pieceNanos;
        request.recordTransfer();
      }
    }
    return countStarts(queue);
  }

  /** Starts the two pieces that the least window admits. */
  private List<Request> fillWindow(DeviceQueue queue) {
    List<Request> requests =
        List.of(
            queue.addRequest(Urgency.SHORT, PIECE, nowNanos),
            queue.addRequest(Urgency.SHORT, PIECE, nowNanos));
    requests.forEach(request -> assertThat(queue.tryStart(request)).isTrue());
    return requests;
  }

  private long countStarts(DeviceQueue queue) {
    return Stream.generate(() -> queue.addRequest(Urgency.SHORT, PIECE, nowNanos))
        .takeWhile(queue::tryStart)
        .count();
  }

  private DeviceQueue createQueue(MemorySegment tableMemory) {
    return new DeviceQueue(new DeviceTable(new ProcessTable(tableMemory)), () -> nowNanos);
  }
}
