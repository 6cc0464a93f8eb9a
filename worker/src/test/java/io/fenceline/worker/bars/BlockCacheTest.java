package io.fenceline.worker.bars;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Times;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.ColumnBuilder;
import io.fenceline.worker.bars.BlockMemory.Entry;
import io.fenceline.worker.bars.BlockMemory.Pins;
import io.fenceline.worker.memory.HostCache;
import io.fenceline.worker.memory.TestHostCaches;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class BlockCacheTest {
  /** What the memory counts for a tiny block. */
  private static final int BLOCK_WEIGHT = 16 << 10;

  @TempDir Path directory;
  private final HostCache noHost = TestHostCaches.openUnavailableCache();
  private final BlockMemory memory =
      new BlockMemory(noHost, 1, 2 * BLOCK_WEIGHT, Duration.ZERO, Runnable::run);
  private final AtomicInteger computationCount = new AtomicInteger();

  @Test
  void keepsCostlyBlockOverNewerCheapOnesUntilItHasAged() {
    addUnpinnedBlock(0, 10 * Times.SECOND);
    for (int value = 1; value <= 5; value++) {
      addUnpinnedBlock(value, Times.SECOND);
    }
    assertThat(isInMemory(0)).isTrue();
    assertThat(isInMemory(4)).isFalse();

    for (int value = 6; value < 40; value++) {
      addUnpinnedBlock(value, Times.SECOND);
    }
    assertThat(isInMemory(0)).isFalse();
  }

  @Test
  void newBlockWaitsWhileManyEvictedOnesAreNotFreed() {
    var releases = new ConcurrentLinkedQueue<Runnable>();
    var slowMemory = new BlockMemory(noHost, 1, BLOCK_WEIGHT, Duration.ofHours(1), releases::add);
    IntConsumer adder =
        value -> {
          try (Pins pins = slowMemory.openPins()) {
            slowMemory.addBlock(
                ContentHash.of("block " + value), createBlock(value).getMemory(), 1, pins);
          }
        };
    adder.accept(0);
    adder.accept(1);
    var third = new FutureTask<>(() -> adder.accept(2), true);
    Thread thread = Thread.ofPlatform().start(third);

    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    assertThat(third).isNotDone();
    releases.remove().run();

    assertThat(third).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void pinnedBlockOutlivesEvictionAndClearButNotItsPins() {
    Pins pins = memory.openPins();
    MemorySegment content = addBlock(0, 1, pins).block().getMemory();
    for (int value = 1; value <= 5; value++) {
      addUnpinnedBlock(value, Times.SECOND);
    }
    memory.clear();
    assertThat(content.mismatch(createBlock(0).getMemory())).isEqualTo(-1);

    pins.close();

    assertThat(content.scope().isAlive()).isFalse();
    assertThat(memory.getPrivateByteCount()).isZero();
  }

  @Test
  void refusesBlockWhenPinnedOnesExceedTheLimitByHalf() {
    Pins pins = memory.openPins();
    for (int value = 0; value < 3; value++) {
      addBlock(value, 1, pins);
    }

    assertThatThrownBy(() -> addBlock(3, 1, pins))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OVERLOADED);
    pins.close();
    assertThat(memory.getPrivateByteCount()).isEqualTo(2 * BLOCK_WEIGHT);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void readsBlockOfAnotherProcessUnlessItIsDamaged() throws IOException {
    readBlockInNewProcess();
    Pins pins = readBlockInNewProcess();
    pins.verifyBlocks();
    assertThat(computationCount).hasValue(1);

    Path file =
        directory
            .resolve("cache")
            .toFile()
            .listFiles((_, name) -> name.startsWith("BLOCK"))[0]
            .toPath();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);

    assertThatThrownBy(pins::verifyBlocks)
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.BLOB_UNAVAILABLE);
    readBlockInNewProcess();
    assertThat(computationCount).hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsANestedLoadOnlyIfAllItsReadersHaveGone(boolean hasSecondReader) {
    var cache = new BlockCache(noHost, 1, 1 << 20, Duration.ZERO);
    var admission = new CompletableFuture<Boolean>();
    BiFunction<BlockJob, Pins, List<Entry>> computer =
        (job, pins) -> {
          admission.join();
          BlockCache.checkNotAbandoned();
          return cache.addComputedBlocks(job, job.computeBlocks(BlockPriority.BATCH), pins);
        };
    BiFunction<BlockJob, Pins, List<Entry>> fetcher =
        (job, pins) ->
            cache
                .getBlocks(job, new BlockCache.Origin(false, BlockPriority.BATCH), pins, computer)
                .stream()
                .map(CompletableFuture::join)
                .toList();
    var origin = new BlockCache.Origin(true, BlockPriority.BATCH);
    CompletableFuture<Entry> entry;
    try (Pins pins = cache.getMemory().openPins()) {
      entry = cache.getBlocks(new CountedJob(), origin, pins, fetcher).getFirst();
    }
    if (hasSecondReader) {
      cache.getBlocks(new CountedJob(), origin, cache.getMemory().openPins(), fetcher);
    }

    admission.complete(true);

    assertThat(entry.handle((_, failure) -> failure == null).join()).isEqualTo(hasSecondReader);
    assertThat(computationCount).hasValue(hasSecondReader ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"BATCH, LONG, true", "MEDIUM, LONG, true", "LONG, BATCH, false"})
  void joinsOnlyALoadThatIsAtLeastAsUrgent(
      BlockPriority first, BlockPriority second, boolean isJoined) {
    var cache = new BlockCache(noHost, 1, 1 << 20);
    var admission = new CompletableFuture<Boolean>();
    BiFunction<BlockJob, Pins, List<Entry>> computer =
        (job, pins) -> {
          admission.join();
          return cache.addComputedBlocks(job, job.computeBlocks(first), pins);
        };
    try (Pins pins = cache.getMemory().openPins()) {
      List<CompletableFuture<Entry>> entries =
          Stream.of(first, second)
              .map(priority -> new BlockCache.Origin(false, priority))
              .map(origin -> cache.getBlocks(new CountedJob(), origin, pins, computer).getFirst())
              .toList();
      admission.complete(true);
      entries.forEach(CompletableFuture::join);

      if (isJoined) {
        assertThat(entries.getLast()).isSameAs(entries.getFirst());
      } else {
        assertThat(entries.getLast()).isNotSameAs(entries.getFirst());
      }
    }
  }

  private Pins readBlockInNewProcess() {
    var cache =
        new BlockCache(TestHostCaches.openCache(directory.resolve("cache"), 1 << 20), 1, 1 << 20);
    Pins pins = cache.getMemory().openPins();
    Entry entry =
        cache
            .getBlocks(
                new CountedJob(),
                new BlockCache.Origin(false, BlockPriority.BATCH),
                pins,
                (job, loadPins) ->
                    cache.addComputedBlocks(job, job.computeBlocks(BlockPriority.BATCH), loadPins))
            .getFirst()
            .join();
    assertThat(entry.block().getMemory().mismatch(createBlock(7).getMemory())).isEqualTo(-1);
    assertThat(cache.getMemory().getPrivateByteCount()).isZero();
    return pins;
  }

  private void addUnpinnedBlock(int value, long costNanos) {
    try (Pins pins = memory.openPins()) {
      addBlock(value, costNanos, pins);
    }
  }

  private Entry addBlock(int value, long costNanos, Pins pins) {
    return memory.addBlock(createId(value), createBlock(value).getMemory(), costNanos, pins);
  }

  private boolean isInMemory(int value) {
    try (Pins pins = memory.openPins()) {
      return pins.pinBlock(createId(value)) != null;
    }
  }

  private static ContentHash createId(int value) {
    return ContentHash.of("block " + value);
  }

  private static BarBlock createBlock(int value) {
    var builder = new ColumnBuilder(new String[] {"A"}, 0, 1, 0, false);
    builder.addRow(new double[] {value});
    return builder.build();
  }

  private final class CountedJob implements BlockJob {
    @Override
    public List<ContentHash> listBlockIds() {
      return List.of(createId(7));
    }

    @Override
    public BlockJob selectBlocks(List<Integer> indexes) {
      return this;
    }

    @Override
    public OptionalLong findPlacementKey() {
      return OptionalLong.empty();
    }

    @Override
    public BlockRecipe getRecipe() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Result computeBlocks(BlockPriority priority) {
      computationCount.incrementAndGet();
      return new Result(List.of(createBlock(7)), Times.SECOND);
    }
  }
}
