package io.fenceline.worker.bars;

import io.fenceline.core.Futures;
import io.fenceline.engine.bars.block.KeyBucket;
import io.fenceline.transport.Payload;
import io.fenceline.worker.bars.BlockCache.Origin;
import io.fenceline.worker.bars.BlockMemory.Entry;
import io.fenceline.worker.bars.BlockMemory.Pins;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Gets a block from the cache, from its owners or by computing it, in that order. Thread-safe. */
final class BlockLocator {
  private final BlockCache cache;
  private final BlockOwners owners;
  private final LongAdder fetchedBlockCount;

  BlockLocator(BlockCache cache, BlockOwners owners, LongAdder fetchedBlockCount) {
    this.cache = cache;
    this.owners = owners;
    this.fetchedBlockCount = fetchedBlockCount;
  }

  /**
   * As {@link #getBlocks}, but the bucket of {@code job} is read from the blocks of all keys. Of
   * those that another host owns, this one gets only the bucket's partition.
   */
  List<CompletableFuture<Entry>> getBucketBlocks(BarJob job, BlockPriority priority, Pins pins) {
    BarJob whole = job.withAllKeys();
    OptionalLong placementKey = whole.findPlacementKey();
    return placementKey.isEmpty() || owners.isOwnedOnHost(placementKey.getAsLong())
        ? getBlocks(whole, priority, pins)
        : cache.getBlocks(
            job,
            new Origin(true, priority),
            pins,
            (missing, loadPins) -> fetchPartitions((BarJob) missing, priority, loadPins));
  }

  /** Returns a future for each block of {@code job}. Never blocks. */
  List<CompletableFuture<Entry>> getBlocks(BlockJob job, BlockPriority priority, Pins pins) {
    BlockPriority queuePriority = priority.getQueuePriority();
    // An owner on this host only prevents duplicates, and a short run would wait for its pauses.
    boolean skipsOwners =
        priority == BlockPriority.LOCAL || (job.isHostLocal() && !priority.isLong());
    return skipsOwners || job.findPlacementKey().isEmpty()
        ? getLocalBlocks(job, queuePriority, pins)
        : cache.getBlocks(
            job,
            new Origin(true, queuePriority),
            pins,
            (missing, loadPins) ->
                fetchBlocks(missing, missing, KeyBucket.ALL, queuePriority, loadPins));
  }

  /** As {@link #getBlocks}, but this worker computes the missing ones. */
  List<CompletableFuture<Entry>> getLocalBlocks(BlockJob job, BlockPriority priority, Pins pins) {
    return cache.getBlocks(
        job,
        new Origin(false, priority),
        pins,
        (missing, loadPins) ->
            cache.addComputedBlocks(missing, missing.computeBlocks(priority), loadPins));
  }

  private List<Entry> fetchPartitions(BarJob job, BlockPriority priority, Pins pins) {
    BarJob whole = job.withAllKeys();
    List<Entry> entries = cache.findBlocks(whole.listBlockIds(), pins);
    return entries.isEmpty()
        ? fetchBlocks(whole, job, job.group().extent().bucket(), priority, pins)
        : entries;
  }

  /** Returns the blocks of {@code whole}, or their {@code bucket} as those of {@code part}. */
  private List<Entry> fetchBlocks(
      BlockJob whole, BlockJob part, KeyBucket bucket, BlockPriority priority, Pins pins) {
    return fetchPayloads(whole, bucket, priority)
        .map(payloads ->
            payloads.isEmpty()
                ? cache.findBlocks(whole.listBlockIds(), pins)
                : addPayloads(part, payloads, pins))
        .filter(entries -> !entries.isEmpty())
        .orElseGet(() -> computeBlocks(whole, priority, pins));
  }

  /** Returns empty if this worker should compute the blocks. */
  private Optional<List<Payload>> fetchPayloads(
      BlockJob job, KeyBucket bucket, BlockPriority priority) {
    OptionalLong placementKey = job.findPlacementKey();
    if (placementKey.isEmpty()) {
      return Optional.empty();
    }
    Optional<List<Payload>> payloads =
        owners.fetchBlocks(
            placementKey.getAsLong(),
            job.isHostLocal(),
            job.listBlockIds(),
            bucket,
            new GetBlocks.Definition(job.getRecipe(), priority));
    payloads.ifPresent(_ -> fetchedBlockCount.add(job.listBlockIds().size()));
    return payloads;
  }

  private List<Entry> computeBlocks(BlockJob job, BlockPriority priority, Pins pins) {
    return getLocalBlocks(job, priority, pins).stream().map(Futures::await).toList();
  }

  private List<Entry> addPayloads(BlockJob job, List<Payload> payloads, Pins pins) {
    return cache.addBlocks(
        job,
        payloads.stream().map(payload -> MemorySegment.ofArray(payload.getBytes())).toList(),
        0,
        pins);
  }
}
