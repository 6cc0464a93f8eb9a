package io.fenceline.worker.live;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.live.KeyTails;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.worker.input.InputServices;
import io.fenceline.worker.input.ManifestRanges;
import io.fenceline.worker.live.PartitionProtocol.GetKeyTails;
import io.fenceline.worker.live.PartitionProtocol.PartitionId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The manifests and {@link KeyTails} of live datasets. Bringing them up to date reads only what is
 * new, so it costs the same at any time of day. Thread-safe.
 */
final class RecordingCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordingCache.class);
  private static final int MAX_DATASET_COUNT = 64;
  private static final Duration MAX_FRONTIER_AGE = Duration.ofSeconds(10);

  /** If its tails lack more segments, a worker asks the others for theirs. */
  private static final int MAX_MISSING_SEGMENT_COUNT = 32;

  private static final int MAX_PEER_COUNT = 6;

  /** A lookback of up to this many segments is searched until the tails are complete. */
  private static final int MAX_SEARCHED_LOOKBACK_SEGMENT_COUNT = 256;

  private static final long COMPLETION_DELAY_NANOS = 15 * Times.SECOND;

  private static final class Dataset {

    final Lock tailLock = new ReentrantLock();

    volatile KeyTails tails = KeyTails.NONE;

    /** Until then, the first tails are not completed, because streams wait for their lookbacks. */
    volatile long completionNanos = System.nanoTime();
  }

  private final InputServices inputs;
  private final Peers peers;
  private final ManifestRanges manifests;
  private final Cache<ContentHash, Dataset> datasets =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_DATASET_COUNT)
          .expireAfterAccess(Duration.ofDays(4))
          .build();

  RecordingCache(InputServices inputs, Peers peers) {
    this.inputs = inputs;
    this.peers = peers;
    manifests = new ManifestRanges(request -> inputs.catalog().call(request));
  }

  /**
   * Returns the segments after an event time, from a read that began at most {@code maxAge} ago.
   */
  ManifestRanges.Range getManifest(ContentHash datasetId, long afterTime, Duration maxAge) {
    long minLoadNanos = System.nanoTime() - maxAge.toNanos();
    return manifests.getOpenRange(
        datasetId,
        afterTime,
        getFrontierBound(datasetId),
        range -> range.loadNanos() - minLoadNanos >= 0);
  }

  /** Returns a recent frontier, which no manifest that is read later precedes. */
  long getFrontierBound(ContentHash datasetId) {
    long minLoadNanos = System.nanoTime() - MAX_FRONTIER_AGE.toNanos();
    return manifests
        .getDataset(datasetId, range -> range.loadNanos() - minLoadNanos >= 0)
        .frontier();
  }

  /** Marks a manifest as stale, since it may name retired segments. */
  void invalidateManifest(ContentHash datasetId) {
    manifests.invalidateRanges(datasetId);
  }

  KeyTails getTails(ContentHash datasetId) {
    return getDataset(datasetId).tails;
  }

  /**
   * Makes the dataset's tails stand for all but a few of {@code segments}.
   *
   * @param cachedAfterTime older segments bypass the cache, because nothing else will read them
   * @param mayWait true for a load, which gets only the tails that it needs at once. Otherwise it
   *     does nothing while another thread updates them
   */
  void updateTails(
      PartitionId partition,
      ContentHash datasetId,
      List<SegmentRef> segments,
      long cachedAfterTime,
      boolean mayWait) {
    Dataset dataset = getDataset(datasetId);
    List<SegmentRef> required =
        mayWait ? listRequiredSegments(segments, cachedAfterTime) : segments;
    if (hasEnoughTails(dataset.tails, required)
        || (!mayWait && System.nanoTime() - dataset.completionNanos < 0)) {
      return;
    }
    if (mayWait) {
      dataset.tailLock.lock();
    } else if (!dataset.tailLock.tryLock()) {
      return;
    }
    try {
      if (dataset.tails.countMissingSegments(required) > MAX_MISSING_SEGMENT_COUNT) {
        dataset.tails = copyTails(partition, datasetId, segments, dataset.tails);
      }
      if (hasEnoughTails(dataset.tails, required)) {
        return;
      }
      SegmentLoader loader = createTailLoader(cachedAfterTime);
      if (dataset.tails.snapshots().isEmpty() && required.size() < segments.size()) {
        long startNanos = System.nanoTime();
        dataset.tails = KeyTails.computeLastTails(required, loader);
        LOGGER.info(
            "Built the key tails of {} segments in {} ms",
            required.size(),
            (System.nanoTime() - startNanos) / Times.MILLISECOND);
        dataset.completionNanos = System.nanoTime() + COMPLETION_DELAY_NANOS;
      } else {
        dataset.tails = dataset.tails.addSegments(segments, loader);
      }
    } finally {
      dataset.tailLock.unlock();
    }
  }

  /**
   * A load needs tails only for the segments before a short lookback, which it downloads anyway.
   */
  private static List<SegmentRef> listRequiredSegments(
      List<SegmentRef> segments, long lookbackStart) {
    List<SegmentRef> older =
        segments.stream()
            .filter(each -> each.statistics().maxEventTime() <= lookbackStart)
            .toList();
    return segments.size() - older.size() <= MAX_SEARCHED_LOOKBACK_SEGMENT_COUNT ? older : segments;
  }

  /** An update encodes every key's rows again, which costs more than searching a few segments. */
  private static boolean hasEnoughTails(KeyTails tails, List<SegmentRef> segments) {
    return tails.countMissingSegments(segments) <= KeyTails.MAX_SEARCHED_SEGMENT_COUNT;
  }

  private SegmentLoader createTailLoader(long cachedAfterTime) {
    return inputs
        .segments()
        .withLoad(segment ->
            segment.statistics().maxEventTime() > cachedAfterTime
                ? inputs.segments().load(segment)
                : Segment.open(inputs.blobs().read(segment.blob()), segment.statistics()));
  }

  /** Returns the tails of a worker that has hosted the partition, if they are more complete. */
  private KeyTails copyTails(
      PartitionId partition, ContentHash datasetId, List<SegmentRef> segments, KeyTails ownTails) {
    KeyTails best = ownTails;
    for (NodeInfo peer : peers.rankWorkers(partition).stream().limit(MAX_PEER_COUNT).toList()) {
      try {
        KeyTails tails =
            peer.nodeId().equals(peers.local().nodeId())
                    || peers.transport().isSuspected(peer.address())
                ? ownTails
                : peers.transport().call(peer.address(), new GetKeyTails(datasetId));
        if (tails.countMissingSegments(segments) < best.countMissingSegments(segments)) {
          best = tails;
        }
      } catch (FencelineException e) {
        LOGGER.info("Cannot copy key tails from {}: {}", peer.nodeId(), e.getMessage());
      }
      if (best.countMissingSegments(segments) <= MAX_MISSING_SEGMENT_COUNT) {
        break;
      }
    }
    return best;
  }

  private Dataset getDataset(ContentHash datasetId) {
    return datasets.get(datasetId, _ -> new Dataset());
  }
}
