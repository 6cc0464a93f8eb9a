package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.MappedCopy;
import io.fenceline.engine.bars.block.KeyBucket;
import io.fenceline.transport.Payload;
import io.fenceline.transport.Request;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Polls another worker for the blocks of one job.
 *
 * @param bucket the keys to send of each block
 * @param definition null asks only for cached blocks, because a definition can hold a calendar and
 *     operator jars
 * @param failedOwnerCount the owners that the caller has already given up on, and one more while
 *     its {@link OwnerChangeBudget} is spent
 * @param isFirstContact whether no earlier call from the caller to this owner has ended
 * @param isBackground whether a long run needs the blocks
 * @param sharesCache whether the caller can map the blocks from the owner's host cache
 */
record GetBlocks(
    List<ContentHash> blockIds,
    KeyBucket bucket,
    @Nullable Definition definition,
    int failedOwnerCount,
    boolean isFirstContact,
    boolean isBackground,
    boolean sharesCache)
    implements Request<GetBlocks.Reply> {
  static final Duration POLL_WAIT = Duration.ofSeconds(1);

  /** Covers the TLS handshakes of a new worker with all its peers at once. */
  private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration HOST_SILENCE_TIMEOUT = Duration.ofMillis(200);
  private static final long DOWNLOAD_BYTES_PER_MILLI = 80_000;
  private static final long MAX_DOWNLOAD_MILLIS = 3_000;

  /**
   * The blocks, or if their computation is unfinished, a count that grows while the owner works.
   *
   * @param isShared whether the blocks are ready in the caller's host cache, and so are not sent
   */
  record Reply(List<Payload> blocks, List<Long> checksums, long progressCount, boolean isShared) {
    static final Reply SHARED = new Reply(List.of(), List.of(), 0, true);

    Reply(List<Payload> blocks, long progressCount) {
      this(blocks, computeChecksums(blocks), progressCount, false);
    }

    List<Payload> getVerifiedBlocks() {
      if (!computeChecksums(blocks).equals(checksums)) {
        throw new FencelineException(ErrorCode.CORRUPT_DATA, "A block differs from its checksum");
      }
      return blocks;
    }

    private static List<Long> computeChecksums(List<Payload> blocks) {
      return blocks.stream()
          .map(block -> MappedCopy.computeChecksum(MemorySegment.ofArray(block.getBytes())))
          .toList();
    }
  }

  /** What the owner should compute. */
  record Definition(BlockRecipe recipe, BlockPriority priority) {
    boolean isBackground() {
      return priority == BlockPriority.LONG || priority == BlockPriority.MEDIUM;
    }

    /** Returns the time that another worker would need to download the segments. */
    Duration estimateDownloadTime() {
      if (!(recipe instanceof BlockRecipe.Bars bars)) {
        return Duration.ZERO;
      }
      long byteCount =
          bars.extent().segments().values().stream()
              .flatMap(List::stream)
              .mapToLong(segment -> segment.blob().byteCount())
              .sum();
      return Duration.ofMillis(Math.min(MAX_DOWNLOAD_MILLIS, byteCount / DOWNLOAD_BYTES_PER_MILLI));
    }
  }

  /**
   * An owner that has accepted a scan is costly to replace, and its downloads delay its pings.
   * Several silent owners indicate overload rather than a fault. A long run outwaits an owner's
   * garbage collection, because computing its blocks twice costs more. An owner on the caller's
   * host is cheap to replace, because its segments are in the host cache.
   */
  @Override
  public Duration getSilenceTimeout() {
    int factor = failedOwnerCount == 0 && !isBackground ? 1 : 4;
    if (sharesCache) {
      return HOST_SILENCE_TIMEOUT.multipliedBy(isFirstContact ? 4 : factor);
    }
    boolean isScan = definition != null && definition.recipe() instanceof BlockRecipe.Bars;
    return Duration.ofMillis(isScan ? 800 : 250)
        .multipliedBy(factor)
        .plus(isFirstContact ? FIRST_CONTACT_TIMEOUT : Duration.ZERO)
        .plus(definition == null ? Duration.ZERO : definition.estimateDownloadTime());
  }

  /** Another owner would fetch the same inputs, which adds to the load that delays this one. */
  @Override
  public boolean toleratesRecentDelays() {
    return true;
  }

  @Override
  public Duration getTimeout() {
    return Request.super.getTimeout().multipliedBy(isBackground ? 3 : 1);
  }

  @Override
  public boolean isBulk() {
    return true;
  }
}
