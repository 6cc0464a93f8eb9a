package io.fenceline.raft;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.transport.Address;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A wall clock that follows the median of the coordinators' clocks, except through a large forward
 * step, which would close windows early and for good. An offset is a wall time minus the local
 * monotonic time. Thread-safe.
 */
final class ClusterClock implements TimeSource {
  private static final long MAX_STEP_NANOS = 10 * Times.SECOND;
  private static final long MAX_SAMPLE_AGE_NANOS = 5 * Times.SECOND;

  /** The offsets of a peer's own clock and of its cluster clock, if that is established. */
  private record Sample(long wallOffset, @Nullable Long clusterOffset, long monotonicNanos) {}

  private final TimeSource localClock;
  private final LongSupplier suspendedNanos;
  private final Map<Address, Sample> samples = new HashMap<>();
  private List<Address> peers = List.of();

  /** Whether a majority has agreed on a time since the start. Until then, any step is followed. */
  private boolean isEstablished;

  /** The greatest offset since then, less the time that the host had been suspended. */
  private long maxAwakeOffset;

  private volatile long offset;
  private volatile long refusedStepNanos;

  /**
   * @param suspendedNanos the time that the monotonic clock has not counted, from any origin
   */
  ClusterClock(TimeSource localClock, LongSupplier suspendedNanos) {
    this.localClock = localClock;
    this.suspendedNanos = suspendedNanos;
    offset = getLocalOffset();
  }

  synchronized boolean hasSample(Address peer) {
    return samples.containsKey(peer);
  }

  /** Records the current times of a peer's own clock and of its cluster clock. */
  synchronized void recordSample(Address peer, long wallNanos, @Nullable Long clusterNanos) {
    long now = localClock.getMonotonicNanos();
    samples.put(
        peer, new Sample(wallNanos - now, clusterNanos == null ? null : clusterNanos - now, now));
    if (!peers.isEmpty()) {
      updateOffset(peers);
    }
  }

  /** Follows the clocks of this coordinator and of {@code otherMembers}. */
  synchronized void updateOffset(Collection<Address> otherMembers) {
    peers = List.copyOf(otherMembers);
    long now = localClock.getMonotonicNanos();
    List<Long> wallOffsets = new ArrayList<>(List.of(getLocalOffset()));
    long maxPeerOffset = Long.MIN_VALUE;
    for (Address peer : peers) {
      Sample sample = samples.get(peer);
      if (sample != null && now - sample.monotonicNanos() <= MAX_SAMPLE_AGE_NANOS) {
        wallOffsets.add(sample.wallOffset());
        maxPeerOffset =
            Math.max(maxPeerOffset, requireNonNullElse(sample.clusterOffset(), Long.MIN_VALUE));
      } else if (isEstablished) {
        // A silent peer votes for no change.
        wallOffsets.add(offset);
      }
    }
    long medianOffset = findMedian(wallOffsets);
    long suspension = suspendedNanos.getAsLong();
    if (!isEstablished) {
      // A restart must not end the peers' refusal of a step, so their time goes first.
      boolean hasPeerTime = maxPeerOffset != Long.MIN_VALUE;
      long agreeingCount =
          wallOffsets.stream()
              .filter(each -> Math.abs(each - medianOffset) <= MAX_STEP_NANOS)
              .count();
      offset = hasPeerTime ? maxPeerOffset : medianOffset;
      maxAwakeOffset = offset - suspension;
      isEstablished = hasPeerTime || agreeingCount > (peers.size() + 1) / 2;
      if (hasPeerTime) {
        updateOffset(peers);
      }
      return;
    }
    // A peer's cluster clock is ahead if this host was paused.
    long trustedOffset = Math.max(maxAwakeOffset + suspension, maxPeerOffset);
    if (medianOffset - trustedOffset <= MAX_STEP_NANOS) {
      offset = medianOffset;
      maxAwakeOffset = Math.max(maxAwakeOffset, medianOffset - suspension);
    }
    refusedStepNanos = medianOffset - offset;
  }

  /** Returns the time to which a starting peer should keep, if a majority has agreed on one. */
  synchronized @Nullable Long findEstablishedNanos() {
    return isEstablished ? getWallNanos() : null;
  }

  /** Returns how far a step that is not followed has put the median ahead, or 0. */
  long getRefusedStepNanos() {
    return refusedStepNanos;
  }

  @Override
  public long getWallNanos() {
    return localClock.getWallNanosNear(offset);
  }

  @Override
  public long getMonotonicNanos() {
    return localClock.getMonotonicNanos();
  }

  private long getLocalOffset() {
    return localClock.getWallNanos() - localClock.getMonotonicNanos();
  }

  /** Of two middle clocks the earlier is used, because the logged clock can never move back. */
  private static long findMedian(List<Long> offsets) {
    return offsets.stream().sorted().toList().get((offsets.size() - 1) / 2);
  }
}
