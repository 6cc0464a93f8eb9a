package io.fenceline.worker.bars;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.worker.bars.BlockMemory.Entry;
import io.fenceline.worker.bars.BlockMemory.Pins;
import io.fenceline.worker.memory.HostCache;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cache of blocks, in which concurrent misses share their work. Thread-safe. */
final class BlockCache {
  private static final Duration MAX_MEMORY_WAIT = Duration.ofSeconds(4);

  /** Covers the time between two polls of another worker, and until a task's retry asks again. */
  private static final Duration ABANDONMENT_DELAY = Duration.ofSeconds(3);

  private static final ScopedValue<BooleanSupplier> ABANDONMENT = ScopedValue.newInstance();

  /**
   * How a missing block is obtained. A computation never joins a fetch, because two workers that
   * each take the other for a block's owner would then wait for each other. A load joins one of
   * another priority only if that is more urgent.
   */
  record Origin(boolean isFetch, BlockPriority priority) {}

  private record LoadKey(ContentHash blockId, Origin origin) {}

  private record Load(int index, LoadKey key, List<Pins> readers, CompletableFuture<Entry> entry) {}

  private final ExecutorService releaser =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("block-releaser").factory());
  private final BlockMemory memory;
  private final Map<LoadKey, Load> pendingLoads = new HashMap<>();

  /** The loads in progress, by the pins with which their loader reads other blocks. */
  private final Map<Pins, List<Load>> loadsByPins = new ConcurrentHashMap<>();

  private final Duration abandonmentDelay;

  BlockCache(HostCache host, int hostWorkerCount, long shareByteCount) {
    this(host, hostWorkerCount, shareByteCount, ABANDONMENT_DELAY);
  }

  BlockCache(HostCache host, int hostWorkerCount, long shareByteCount, Duration abandonmentDelay) {
    this.abandonmentDelay = abandonmentDelay;
    memory = new BlockMemory(host, hostWorkerCount, shareByteCount, MAX_MEMORY_WAIT, releaser);
  }

  /**
   * Throws {@link CancellationException} on the thread of a loader whose readers have all gone. A
   * loader calls it after each wait, before it starts costly work.
   */
  static void checkNotAbandoned() {
    if (ABANDONMENT.isBound() && ABANDONMENT.get().getAsBoolean()) {
      throw new CancellationException("No reader waits for the blocks");
    }
  }

  BlockMemory getMemory() {
    return memory;
  }

  /**
   * Returns a future for each block of {@code job}, which is valid until {@code pins} is closed.
   * {@code loader} runs on a virtual thread, for the blocks that are neither cached nor pending,
   * and pins its results in its own argument.
   */
  List<CompletableFuture<Entry>> getBlocks(
      BlockJob job, Origin origin, Pins pins, BiFunction<BlockJob, Pins, List<Entry>> loader) {
    List<CompletableFuture<Entry>> results = new ArrayList<>();
    List<Load> loads = new ArrayList<>();
    for (ContentHash blockId : job.listBlockIds()) {
      Entry cached = pins.pinBlock(blockId);
      results.add(
          cached == null
              ? joinLoad(results.size(), new LoadKey(blockId, origin), pins, loads)
              : CompletableFuture.completedFuture(cached));
    }
    if (!loads.isEmpty()) {
      Thread.startVirtualThread(() -> runLoads(job, loads, loader));
    }
    return results;
  }

  /** Returns the blocks if all of them are cached on this host, and otherwise none. */
  List<Entry> findBlocks(List<ContentHash> blockIds, Pins pins) {
    List<Entry> entries = new ArrayList<>();
    for (ContentHash blockId : blockIds) {
      Entry entry = pins.loadBlock(blockId);
      if (entry == null) {
        return List.of();
      }
      entries.add(entry);
    }
    return entries;
  }

  /** Copies in the blocks of {@code job} that this worker computed. */
  List<Entry> addComputedBlocks(BlockJob job, BlockJob.Result result, Pins pins) {
    long costNanos = result.cpuNanos() / result.blocks().size();
    return addBlocks(
        job, result.blocks().stream().map(BarBlock::getMemory).toList(), costNanos, pins);
  }

  /** Copies in the blocks of {@code job}. Each costs {@code costNanos}, or its transfer. */
  List<Entry> addBlocks(BlockJob job, List<MemorySegment> contents, long costNanos, Pins pins) {
    List<ContentHash> blockIds = job.listBlockIds();
    return IntStream.range(0, blockIds.size())
        .mapToObj(
            index -> memory.addBlock(blockIds.get(index), contents.get(index), costNanos, pins))
        .toList();
  }

  /** Returns once the memory of the unpinned blocks is free. */
  void clear() {
    memory.clear();
    Futures.await(releaser.submit(() -> {}));
  }

  private synchronized CompletableFuture<Entry> joinLoad(
      int index, LoadKey ownKey, Pins pins, List<Load> newLoads) {
    LoadKey key = findPendingKey(ownKey).orElse(ownKey);
    Load load =
        pendingLoads.computeIfAbsent(
            key,
            _ -> {
              newLoads.add(new Load(index, key, new ArrayList<>(), new CompletableFuture<>()));
              return newLoads.getLast();
            });
    load.readers().add(pins);
    return load.entry();
  }

  /** The runs of a sweep change their class as they arrive, and need the same blocks. */
  private Optional<LoadKey> findPendingKey(LoadKey key) {
    return Stream.of(BlockPriority.values())
        .filter(priority -> priority.compareTo(key.origin.priority) >= 0)
        .map(priority -> new LoadKey(key.blockId, new Origin(key.origin.isFetch, priority)))
        .filter(pendingLoads::containsKey)
        .findFirst();
  }

  private void runLoads(
      BlockJob job, List<Load> loads, BiFunction<BlockJob, Pins, List<Entry>> loader) {
    Pins pins = memory.openPins();
    loadsByPins.put(pins, loads);
    try (pins) {
      List<Load> missing = new ArrayList<>();
      for (Load load : loads) {
        Entry entry = pins.loadBlock(load.key().blockId());
        if (entry == null) {
          missing.add(load);
        } else {
          completeLoad(load, entry);
        }
      }
      if (!missing.isEmpty()) {
        BlockJob missingJob = job.selectBlocks(missing.stream().map(Load::index).toList());
        List<Entry> entries =
            ScopedValue.where(ABANDONMENT, () -> tryAbandonLoads(loads))
                .call(() -> loader.apply(missingJob, pins));
        for (int index = 0; index < missing.size(); index++) {
          completeLoad(missing.get(index), requireNonNull(entries.get(index)));
        }
      }
    } catch (RuntimeException | Error e) {
      loads.forEach(load -> failLoad(load, e));
    } finally {
      loadsByPins.remove(pins);
    }
  }

  /** No reader can join an abandoned load, so its failure reaches nobody who waits. */
  private synchronized boolean tryAbandonLoads(List<Load> loads) {
    boolean isAbandoned =
        loads.stream()
            .filter(load -> !load.entry().isDone())
            .flatMap(load -> load.readers().stream())
            .allMatch(this::hasReaderGone);
    if (isAbandoned) {
      loads.forEach(load -> pendingLoads.remove(load.key(), load));
    }
    return isAbandoned;
  }

  private boolean hasReaderGone(Pins reader) {
    List<Load> outerLoads = loadsByPins.get(reader);
    return outerLoads == null ? reader.isClosedFor(abandonmentDelay) : tryAbandonLoads(outerLoads);
  }

  private synchronized void completeLoad(Load load, Entry entry) {
    pendingLoads.remove(load.key(), load);
    load.readers().forEach(reader -> reader.pinEntry(entry));
    load.entry().complete(entry);
  }

  private synchronized void failLoad(Load load, Throwable cause) {
    pendingLoads.remove(load.key(), load);
    load.entry().completeExceptionally(cause);
  }
}
