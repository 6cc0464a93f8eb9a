package io.fenceline.worker.bars;

import io.fenceline.core.Futures;
import io.fenceline.engine.bars.block.BucketSlicer;
import io.fenceline.engine.bars.block.KeyBucket;
import io.fenceline.transport.Payload;
import io.fenceline.worker.bars.BlockCache.Origin;
import io.fenceline.worker.bars.BlockMemory.Entry;
import io.fenceline.worker.bars.BlockMemory.Pins;
import io.fenceline.worker.task.CorePool;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/** Gets a block from the cache, from its owners or by computing it, in that order. Thread-safe. */
final class BlockLocator {
  private final BlockCache cache;
  private final BlockOwners owners;
  private final CorePool cores;
  private final LongAdder fetchedBlockCount;

  /** Slicing is limited by the memory's bandwidth, which all other work needs too. */
  private final Semaphore slicePermits;

  BlockLocator(
      BlockCache cache,
      BlockOwners owners,
      CorePool cores,
      int slotCount,
      LongAdder fetchedBlockCount) {
    this.cache = cache;
    this.owners = owners;
    this.cores = cores;
    this.fetchedBlockCount = fetchedBlockCount;
    slicePermits = new Semaphore(Math.ceilDiv(slotCount, 2), true);
  }

  /** As {@link #getBlocks}, but it cuts the bucket of {@code job} from the blocks of all keys. */
  List<CompletableFuture<Entry>> getSlicedBlocks(BarJob job, BlockPriority priority, Pins pins) {
    return cache.getBlocks(
        job,
        new Origin(true, priority),
        pins,
        (missing, loadPins) -> sliceWholeBlocks((BarJob) missing, priority, loadPins));
  }

  /** Returns a future for each block of {@code job}. Never blocks. */
  List<CompletableFuture<Entry>> getBlocks(BlockJob job, BlockPriority priority, Pins pins) {
    BlockPriority queuePriority = priority.getQueuePriority();
    return priority == BlockPriority.LOCAL
            || job.findPlacementKey(owners.countKnownWorkers()).isEmpty()
        ? getLocalBlocks(job, queuePriority, pins)
        : cache.getBlocks(
            job,
            new Origin(true, queuePriority),
            pins,
            (missing, loadPins) -> fetchOrComputeBlocks(missing, queuePriority, loadPins));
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

  private List<Entry> fetchOrComputeBlocks(BlockJob job, BlockPriority priority, Pins pins) {
    return fetchPayloads(job, KeyBucket.ALL, priority)
        .map(payloads ->
            payloads.isEmpty()
                ? cache.findBlocks(job.listBlockIds(), pins)
                : addPayloads(job, payloads, pins))
        .filter(entries -> !entries.isEmpty())
        .orElseGet(() -> computeBlocks(job, priority, pins));
  }

  /** The owner of the whole blocks sends only the bucket's keys, and keeps no copy of them. */
  private List<Entry> sliceWholeBlocks(BarJob job, BlockPriority priority, Pins pins) {
    var whole = new BarJob(job.flow(), job.group().withAllKeys(), job.scanPools());
    KeyBucket bucket = job.group().extent().bucket();
    try (Pins wholePins = cache.getMemory().openPins()) {
      List<Entry> entries = cache.findBlocks(whole.listBlockIds(), wholePins);
      if (entries.isEmpty()) {
        Optional<List<Payload>> slices = fetchPayloads(whole, bucket, priority);
        if (slices.isPresent() && !slices.get().isEmpty()) {
          return addPayloads(job, slices.get(), pins);
        }
        entries = computeBlocks(whole, priority, wholePins);
      }
      List<Payload> slices = sliceBlocks(entries, bucket);
      wholePins.verifyBlocks();
      return addPayloads(job, slices, pins);
    }
  }

  /** Returns empty if this worker should compute the blocks. */
  private Optional<List<Payload>> fetchPayloads(
      BlockJob job, KeyBucket bucket, BlockPriority priority) {
    OptionalLong placementKey = job.findPlacementKey(owners.countKnownWorkers());
    if (placementKey.isEmpty()) {
      return Optional.empty();
    }
    Optional<List<Payload>> payloads =
        owners.fetchBlocks(
            placementKey.getAsLong(),
            job.listBlockIds(),
            bucket,
            new GetBlocks.Definition(job.getRecipe(), priority));
    payloads.ifPresent(_ -> fetchedBlockCount.add(job.listBlockIds().size()));
    return payloads;
  }

  private List<Entry> computeBlocks(BlockJob job, BlockPriority priority, Pins pins) {
    return getLocalBlocks(job, priority, pins).stream().map(Futures::await).toList();
  }

  List<Payload> sliceBlocks(List<Entry> entries, KeyBucket bucket) {
    slicePermits.acquireUninterruptibly();
    try (CorePool.Permit permit = cores.openPermit(() -> CorePool.Use.SHORT, Futures::await)) {
      permit.acquireCore();
      return BucketSlicer.sliceBlocks(entries.stream().map(Entry::block).toList(), bucket)
          .stream()
          .map(slice -> Payload.of((byte[]) slice.getMemory().heapBase().orElseThrow()))
          .toList();
    } finally {
      slicePermits.release();
    }
  }

  private List<Entry> addPayloads(BlockJob job, List<Payload> payloads, Pins pins) {
    return cache.addBlocks(
        job,
        payloads.stream().map(payload -> MemorySegment.ofArray(payload.getBytes())).toList(),
        0,
        pins);
  }
}
