package io.fenceline.worker.bars;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.ContentHash;
import io.fenceline.engine.bars.block.BarBlock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A bounded cache of blocks, in which concurrent misses share their work. Thread-safe. */
final class BlockCache {
  /**
   * How a missing block is obtained. A computation never joins a fetch, because two workers that
   * each take the other for a block's owner would then wait for each other. An urgent load never
   * joins one that is queued.
   */
  enum Origin {
    COMPUTATION,
    URGENT_COMPUTATION,
    FETCH,
    URGENT_FETCH
  }

  private record LoadKey(ContentHash blockId, Origin origin) {}

  private record Claim(int index, LoadKey key, CompletableFuture<BarBlock> block) {}

  private final Cache<ContentHash, BarBlock> blocks;
  private final Map<LoadKey, CompletableFuture<BarBlock>> pendingBlocks = new HashMap<>();

  BlockCache(long maxByteCount) {
    blocks =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxByteCount)
            .weigher((ContentHash _, BarBlock block) -> block.getByteCount() + 512)
            .build();
  }

  /**
   * Returns a future for each block of {@code job}. {@code loader} runs on a virtual thread, for
   * the blocks that are neither cached nor pending.
   */
  List<CompletableFuture<BarBlock>> getBlocks(
      BlockJob job, Origin origin, Function<BlockJob, List<BarBlock>> loader) {
    List<CompletableFuture<BarBlock>> results = new ArrayList<>();
    List<Claim> claims = new ArrayList<>();
    for (ContentHash blockId : job.listBlockIds()) {
      results.add(findOrClaimBlock(results.size(), new LoadKey(blockId, origin), claims));
    }
    if (!claims.isEmpty()) {
      BlockJob missing = job.selectBlocks(claims.stream().map(Claim::index).toList());
      CompletableFuture<List<BarBlock>> load =
          CompletableFuture.supplyAsync(() -> loader.apply(missing), Thread::startVirtualThread);
      load.whenComplete((_, _) -> settleClaims(claims, load));
    }
    return results;
  }

  /** Returns the blocks if all of them are cached. */
  Optional<List<BarBlock>> findBlocks(List<ContentHash> blockIds) {
    List<BarBlock> found =
        blockIds.stream().map(blocks::getIfPresent).filter(Objects::nonNull).toList();
    return found.size() == blockIds.size() ? Optional.of(found) : Optional.empty();
  }

  long getByteCount() {
    return blocks.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  void clear() {
    blocks.invalidateAll();
  }

  private synchronized CompletableFuture<BarBlock> findOrClaimBlock(
      int index, LoadKey key, List<Claim> claims) {
    BarBlock cached = blocks.getIfPresent(key.blockId());
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    return pendingBlocks.computeIfAbsent(
        key,
        _ -> {
          claims.add(new Claim(index, key, new CompletableFuture<>()));
          return claims.getLast().block();
        });
  }

  private synchronized void settleClaims(
      List<Claim> claims, CompletableFuture<List<BarBlock>> load) {
    for (int index = 0; index < claims.size(); index++) {
      Claim claim = claims.get(index);
      pendingBlocks.remove(claim.key());
      if (load.isCompletedExceptionally()) {
        claim.block().completeExceptionally(load.exceptionNow());
      } else {
        BarBlock block = load.resultNow().get(index);
        blocks.put(claim.key().blockId(), block);
        claim.block().complete(block);
      }
    }
  }
}
