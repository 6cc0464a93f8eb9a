package io.fenceline.worker.live;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.engine.bars.live.KeyTails;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.worker.input.InputServices;
import io.fenceline.worker.live.PartitionProtocol.GetKeyTails;
import io.fenceline.worker.live.PartitionProtocol.PartitionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The manifests and {@link KeyTails} of live datasets. Bringing them up to date reads only what is
 * new, so it costs the same at any time of day. Thread-safe.
 */
final class RecordingCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordingCache.class);
  private static final int MAX_DATASET_COUNT = 64;

  /** A shorter manifest is always read whole. */
  private static final int MAX_WHOLE_SEGMENT_COUNT = 1024;

  /** In a dataset with that many segments, compaction has finished with those of this age. */
  private static final long SETTLED_AGE = 5 * Times.MINUTE;

  /** If its tails lack more segments, a worker asks the others for theirs. */
  private static final int MAX_MISSING_SEGMENT_COUNT = 32;

  private static final int MAX_PEER_COUNT = 6;

  private static final class Dataset {
    final Lock manifestLock = new ReentrantLock();
    final Lock tailLock = new ReentrantLock();
    volatile @Nullable Manifest manifest;
    volatile KeyTails tails = KeyTails.NONE;
    long loadNanos;
  }

  private final InputServices inputs;
  private final Peers peers;
  private final Cache<ContentHash, Dataset> datasets =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_DATASET_COUNT)
          .expireAfterAccess(Duration.ofDays(4))
          .build();

  RecordingCache(InputServices inputs, Peers peers) {
    this.inputs = inputs;
    this.peers = peers;
  }

  /** Returns a manifest with all segments, from a read that began at most {@code maxAge} ago. */
  Manifest getManifest(ContentHash datasetId, Duration maxAge) {
    long minLoadNanos = System.nanoTime() - maxAge.toNanos();
    Dataset dataset = getDataset(datasetId);
    dataset.manifestLock.lock();
    try {
      Manifest manifest = dataset.manifest;
      if (manifest == null || dataset.loadNanos - minLoadNanos < 0) {
        long loadNanos = System.nanoTime();
        manifest = reloadManifest(datasetId, manifest);
        dataset.manifest = manifest;
        dataset.loadNanos = loadNanos;
      }
      return manifest;
    } finally {
      dataset.manifestLock.unlock();
    }
  }

  /** Forgets a manifest, which may name segments that are retired. */
  void invalidateManifest(ContentHash datasetId) {
    getDataset(datasetId).manifest = null;
  }

  KeyTails getTails(ContentHash datasetId) {
    return getDataset(datasetId).tails;
  }

  /**
   * Makes the dataset's tails stand for all but a few of {@code segments}.
   *
   * @param cachedAfterTime older segments bypass the cache, because nothing else will read them
   * @param mayWait otherwise it does nothing while another thread updates them
   */
  void updateTails(
      PartitionId partition,
      ContentHash datasetId,
      List<SegmentRef> segments,
      long cachedAfterTime,
      boolean mayWait) {
    Dataset dataset = getDataset(datasetId);
    // An update encodes every key's rows again, which costs more than searching a few segments.
    if (dataset.tails.countMissingSegments(segments) <= KeyTails.MAX_SEARCHED_SEGMENT_COUNT) {
      return;
    }
    if (mayWait) {
      dataset.tailLock.lock();
    } else if (!dataset.tailLock.tryLock()) {
      return;
    }
    try {
      if (dataset.tails.countMissingSegments(segments) > MAX_MISSING_SEGMENT_COUNT) {
        dataset.tails = copyTails(partition, datasetId, segments, dataset.tails);
      }
      dataset.tails =
          dataset.tails.addSegments(
              segments,
              inputs
                  .segments()
                  .withLoad(segment ->
                      segment.statistics().maxEventTime() > cachedAfterTime
                          ? inputs.segments().load(segment)
                          : Segment.open(
                              inputs.blobs().read(segment.blob()), segment.statistics())));
    } finally {
      dataset.tailLock.unlock();
    }
  }

  /** Returns the tails of a worker that has hosted the partition, if they are more complete. */
  private KeyTails copyTails(
      PartitionId partition, ContentHash datasetId, List<SegmentRef> segments, KeyTails ownTails) {
    KeyTails best = ownTails;
    for (NodeInfo peer : peers.rankWorkers(partition).stream().limit(MAX_PEER_COUNT).toList()) {
      try {
        KeyTails tails =
            peer.nodeId().equals(peers.local().nodeId())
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

  private Manifest reloadManifest(ContentHash datasetId, @Nullable Manifest old) {
    List<SegmentRef> segments = new ArrayList<>(old == null ? List.of() : listSettledPrefix(old));
    long fromOrdinal = segments.isEmpty() ? 0 : segments.getLast().statistics().maxOrdinal() + 1;
    Manifest tail =
        inputs
            .catalog()
            .tailManifest(datasetId, fromOrdinal, DatasetInfo.NO_FRONTIER, false, Duration.ZERO);
    segments.addAll(tail.segments());
    return new Manifest(tail.dataset(), tail.compactionCount(), segments, tail.silentProducerIds());
  }

  /** Returns old segments that hold exactly the versions up to some ordinal. */
  static List<SegmentRef> listSettledPrefix(Manifest manifest) {
    List<SegmentRef> segments = manifest.segments();
    long settledTime = Schedule.subtractSaturating(manifest.dataset().frontier(), SETTLED_AGE);
    long minLaterOrdinal = Long.MAX_VALUE;
    int count = segments.size() > MAX_WHOLE_SEGMENT_COUNT ? segments.size() : 0;
    for (; count > 0; count--) {
      SegmentStatistics last = segments.get(count - 1).statistics();
      if (last.maxOrdinal() < minLaterOrdinal && last.maxKnownTime() <= settledTime) {
        break;
      }
      minLaterOrdinal = Math.min(minLaterOrdinal, last.minOrdinal());
    }
    return segments.subList(0, count);
  }

  private Dataset getDataset(ContentHash datasetId) {
    return datasets.get(datasetId, _ -> new Dataset());
  }
}
