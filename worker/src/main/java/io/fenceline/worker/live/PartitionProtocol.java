package io.fenceline.worker.live;

import io.fenceline.cluster.Rendezvous;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.engine.bars.live.KeyPartition;
import io.fenceline.engine.bars.live.KeyTails;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.transport.Payload;
import io.fenceline.transport.Request;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The requests with which a worker reads the steps of a partition from the workers that host it.
 */
final class PartitionProtocol {
  private PartitionProtocol() {}

  /** The keys in {@code keys} of the series that {@link FeedIds} groups under {@code feedId}. */
  record PartitionId(ContentHash feedId, KeyPartition keys) {
    /**
     * Returns {@code workers} in the order in which they host it. Two partitions take one ranking
     * from opposite ends, so that they share no host among four or more workers.
     */
    List<NodeInfo> rankHosts(Collection<NodeInfo> workers) {
      List<NodeInfo> ranked = Rendezvous.rankNodes(feedId.toLong() + keys.index() / 2, workers);
      return keys.index() % 2 == 0 ? ranked : new ArrayList<>(ranked.reversed());
    }
  }

  /**
   * A series, named by one flow that reads it, for that flow's keys or for all.
   *
   * @param definitionHash names the flow, because plans with one flow id can have different checks
   * @param aggregateId the series' content id
   * @param retainedStepCount the past steps to keep for streams that start
   */
  record SeriesRequest(
      ContentHash definitionHash,
      ContentHash aggregateId,
      boolean isShared,
      boolean isAllKeys,
      int horizon,
      int retainedStepCount) {}

  /**
   * What the caller reads. A host computes it from then on, until nobody has asked for a while.
   *
   * @param unreadSteps for each series, the oldest step that one of its streams has yet to read
   * @param flows those that an earlier reply has listed as missing
   * @param keyCount the keys that the caller has of the host {@code hostId}
   */
  record Interest(
      PartitionId partition,
      List<SeriesRequest> series,
      List<Long> unreadSteps,
      List<FlowDescriptor> flows,
      long hostId,
      int keyCount) {}

  /** Waits briefly for the steps with an as-of time after {@code afterTime}. */
  record PollSteps(Interest interest, long afterTime) implements Request<Reply> {
    @Override
    public boolean isLive() {
      return true;
    }
  }

  /**
   * The steps [firstStep, lastStep], as a stream reads them for the window that ends with {@code
   * windowBar} and later ones.
   */
  record StepRange(long firstStep, long lastStep, long windowBar, int lookback) {
    /** Returns the oldest bar whose revisions at {@code step} are read. */
    long getMinBar(long step) {
      return Math.max(step, windowBar) - lookback;
    }
  }

  enum FetchMode {
    /** Returns what the host has or is about to have. */
    RETAINED,
    /** Waits briefly until the host computes the series, and returns no steps. */
    PROBE,
    /** Waits briefly, and computes missing steps from the recording. */
    COMPUTE
  }

  /** Asks for a prefix of a range of the interest's only series. */
  record FetchSteps(Interest interest, StepRange range, FetchMode mode) implements Request<Reply> {
    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /**
   * @param isAllKeys otherwise it has the keys of the series' flow
   * @param update a {@link io.fenceline.engine.bars.live.BarUpdate} in the host's slots
   */
  record Step(int seriesIndex, boolean isAllKeys, InputState inputs, Payload update) {}

  record Failure(int seriesIndex, ErrorCode errorCode, String message) {}

  /**
   * @param newKeys the keys of the slots from {@code firstNewSlot} on
   * @param time for a poll, the host's time. For a fetch, the time after which the host computes
   *     every step of the series. The minimum if there is none yet
   * @param isFolding whether the host is folding past steps of one of the series
   */
  record Reply(
      long hostId,
      int firstNewSlot,
      List<String> newKeys,
      List<ContentHash> missingDefinitionHashes,
      long time,
      List<Step> steps,
      List<Failure> failures,
      boolean isFolding) {}

  record GetKeyTails(ContentHash datasetId) implements Request<KeyTails> {
    @Override
    public boolean isBulk() {
      return true;
    }
  }
}
