package io.fenceline.coordinator.scheduler;

import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.FlowDescriptor;
import java.util.HashMap;
import java.util.Map;

/** The CPU time and the inputs of one worker's streams and standbys. */
final class StreamLoad {
  /** The window time of streams that counts as a fully loaded worker. */
  static final double FULL_STREAM_NANOS = 100e6;

  /** The least cost of a stream's window, which covers its staging and commit. */
  private static final long MIN_STREAM_NANOS = Times.MILLISECOND;

  /**
   * The cluster's CPU time for the messages and syncs with which one worker publishes the windows
   * of one shard, however many they are: journal/stream-batches.md.
   */
  private static final long SHARD_NANOS = 8 * Times.MILLISECOND;

  private final Map<GroupId, Integer> leaseCountByShard = new HashMap<>();
  private final Map<ContentHash, Integer> streamCountByInput = new HashMap<>();
  private long windowNanos;

  /** {@code count} is 1 to add a stream of {@code flow}, and -1 to remove it. */
  void addStream(FlowDescriptor flow, int count) {
    windowNanos += count * Math.max(MIN_STREAM_NANOS, flow.cost().windowNanos());
    streamCountByInput.merge(flow.inputKey(), count, Integer::sum);
    streamCountByInput.remove(flow.inputKey(), 0);
  }

  /** Counts a stream that publishes, unlike a standby. */
  void addLease(GroupId groupId, int count) {
    leaseCountByShard.merge(groupId, count, Integer::sum);
    leaseCountByShard.remove(groupId, 0);
  }

  /** Returns the CPU time of publishing a step, with a further stream of {@code groupId}. */
  long estimatePublishingNanos(GroupId groupId) {
    return SHARD_NANOS
        * (leaseCountByShard.size() + (leaseCountByShard.containsKey(groupId) ? 0 : 1));
  }

  /** Returns the estimated CPU time of one window of every stream. */
  long getWindowNanos() {
    return windowNanos;
  }

  boolean hasStreamOn(ContentHash inputKey) {
    return streamCountByInput.containsKey(inputKey);
  }
}
