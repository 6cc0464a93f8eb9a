package io.fenceline.raft;

import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.transport.Address;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A wall clock that a minority of the coordinators cannot move. It is the local clock while that is
 * close to the median of all coordinators' clocks, and otherwise the median. Thread-safe.
 */
final class ClusterClock implements TimeSource {
  private static final long MAX_DEVIATION_NANOS = 250 * Times.MILLISECOND;

  /** The median is the local offset, clamped to this range of the peers' offsets. */
  private record MedianRange(long minOffsetNanos, long maxOffsetNanos) {}

  private final TimeSource localClock;

  /** Each peer's wall clock minus the local monotonic clock; still valid while the peer is down. */
  private final Map<Address, Long> peerOffsets = new HashMap<>();

  private volatile MedianRange medianRange = new MedianRange(Long.MIN_VALUE, Long.MAX_VALUE);

  ClusterClock(TimeSource localClock) {
    this.localClock = localClock;
  }

  synchronized boolean hasSample(Address peer) {
    return peerOffsets.containsKey(peer);
  }

  /** Records a peer's current wall time, and forgets the peers that are not {@code members}. */
  synchronized void recordSample(Address peer, long wallNanos, Collection<Address> members) {
    peerOffsets.put(peer, wallNanos - localClock.getMonotonicNanos());
    peerOffsets.keySet().retainAll(members);
    List<Long> offsets = peerOffsets.values().stream().sorted().toList();
    // Of two middle clocks the earlier is used, because the logged clock can never move back.
    int medianIndex = offsets.size() / 2;
    medianRange =
        new MedianRange(
            medianIndex == 0 ? Long.MIN_VALUE : offsets.get(medianIndex - 1),
            offsets.isEmpty() ? Long.MAX_VALUE : offsets.get(medianIndex));
  }

  @Override
  public long getWallNanos() {
    long monotonicNanos = localClock.getMonotonicNanos();
    long localOffset = localClock.getWallNanos() - monotonicNanos;
    MedianRange range = medianRange;
    long medianOffset = Math.clamp(localOffset, range.minOffsetNanos(), range.maxOffsetNanos());
    return monotonicNanos
        + (Math.abs(localOffset - medianOffset) <= MAX_DEVIATION_NANOS
            ? localOffset
            : medianOffset);
  }

  @Override
  public long getMonotonicNanos() {
    return localClock.getMonotonicNanos();
  }
}
