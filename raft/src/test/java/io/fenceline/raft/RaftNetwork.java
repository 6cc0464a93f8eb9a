package io.fenceline.raft;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.transport.Address;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The clock, the event queue and the links of a simulated group. One seed decides every delay. */
final class RaftNetwork {
  private static final long CALL_TIMEOUT_MILLIS = 5_000;

  private record Event(long millis, long sequence, SimulatedMember process, Runnable action) {}

  private record Link(Address sender, Address receiver) {}

  final SplittableRandom random;
  final List<Address> members;

  /** Each member's running process. */
  final Map<Address, SimulatedMember> processes = new LinkedHashMap<>();

  /** The members that cannot reach the others. */
  final Set<Address> partitionedMembers = new HashSet<>();

  /** The share of messages and disk writes that take up to a second. */
  double slowFraction;

  private final Map<Link, Long> reconnectMillis = new HashMap<>();
  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::millis).thenComparingLong(Event::sequence));
  private final FencelineException callFailure =
      new FencelineException(ErrorCode.UNAVAILABLE, "The call failed");
  private long millis;
  private long eventCount;

  RaftNetwork(SplittableRandom random, int memberCount) {
    this.random = random;
    members =
        IntStream.range(0, memberCount).mapToObj(index -> new Address("node", index)).toList();
  }

  <R> CompletableFuture<R> refuseCall() {
    return CompletableFuture.failedFuture(callFailure);
  }

  long getMillis() {
    return millis;
  }

  long getNanos() {
    return millis * Times.MILLISECOND;
  }

  long getEventCount() {
    return eventCount;
  }

  long drawDelayMillis() {
    return random.nextLong(random.nextDouble() < slowFraction ? 1_000 : 10);
  }

  /** Runs {@code action} unless {@code process} has crashed. A null {@code process} never does. */
  void schedule(SimulatedMember process, long delayMillis, Runnable action) {
    events.add(new Event(millis + delayMillis, eventCount++, process, action));
  }

  void runEvents(long durationMillis) {
    long endMillis = millis + durationMillis;
    while (!events.isEmpty() && events.element().millis() <= endMillis) {
      Event event = events.remove();
      millis = event.millis();
      SimulatedMember process = event.process();
      if (process != null && process.resumeMillis > millis) {
        schedule(process, process.resumeMillis - millis + random.nextLong(20), event.action());
      } else if (process == null || !process.isCrashed) {
        event.action().run();
      }
    }
    millis = endMillis;
  }

  /**
   * Holds messages back as a TCP connection does, so they arrive late and can outlive their sender.
   */
  void cutLink(Address sender, Address receiver, long durationMillis) {
    reconnectMillis.put(new Link(sender, receiver), millis + durationMillis);
  }

  <R> CompletableFuture<R> call(
      SimulatedMember caller,
      Address address,
      Function<SimulatedMember, CompletableFuture<R>> handler) {
    var result = new CompletableFuture<R>();
    schedule(caller, CALL_TIMEOUT_MILLIS, () -> result.completeExceptionally(callFailure));
    BiConsumer<R, Throwable> replier =
        (reply, failure) ->
            schedule(
                caller,
                drawLinkMillis(address, caller.address),
                () -> {
                  if (failure == null) {
                    result.complete(reply);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
    SimulatedMember callee = processes.get(address);
    if (callee == null
        || partitionedMembers.contains(address) != partitionedMembers.contains(caller.address)) {
      replier.accept(null, callFailure);
    } else {
      schedule(
          callee,
          drawLinkMillis(caller.address, address),
          () -> handler.apply(callee).whenComplete(replier));
    }
    return result;
  }

  private long drawLinkMillis(Address sender, Address receiver) {
    return Math.max(0, reconnectMillis.getOrDefault(new Link(sender, receiver), 0L) - millis)
        + drawDelayMillis();
  }
}
