package io.fenceline.worker.bars;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.fenceline.engine.bars.block.KeyBucket;
import io.fenceline.transport.Payload;
import io.fenceline.worker.bars.BlockMemory.Entry;
import io.fenceline.worker.bars.BlockMemory.Pins;
import io.fenceline.worker.memory.HostFile;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Sends blocks from native memory, so that queued replies take no heap. */
final class BlockReplies {
  private static final int CHUNK_BYTE_COUNT = 128 << 10;

  /** A connection that closes never asks for its queued payloads. */
  private static final long MAX_PIN_SECONDS = 30;

  private BlockReplies() {}

  /**
   * Returns a reply with {@code bucket} of the pinned blocks, and keeps each in memory until it has
   * been sent.
   */
  static GetBlocks.Reply createReply(List<Entry> entries, KeyBucket bucket, BlockMemory memory) {
    return new GetBlocks.Reply(
        entries.stream()
            .map(entry -> createPayload(entry, entry.block().getBucketMemory(bucket), memory))
            .toList(),
        entries.stream().map(entry -> computeChecksum(entry, bucket)).toList(),
        0,
        false);
  }

  private static long computeChecksum(Entry entry, KeyBucket bucket) {
    return bucket.count() == 1
        ? entry.checksum()
        : HostFile.computeChecksum(entry.block().getBucketMemory(bucket));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Closing pins cannot fail.
  private static Payload createPayload(Entry entry, MemorySegment content, BlockMemory memory) {
    Pins pins = memory.openPins();
    pins.pinEntry(entry);
    var isSent = new CompletableFuture<Boolean>();
    isSent.completeOnTimeout(false, MAX_PIN_SECONDS, TimeUnit.SECONDS).thenRun(pins::close);
    return Payload.ofSource(
        (int) content.byteSize(),
        output -> {
          try {
            writeMemory(content, output);
          } catch (IllegalStateException | InternalError e) {
            throw new IOException("A block was evicted or truncated while its reply waited", e);
          } finally {
            isSent.complete(true);
          }
        });
  }

  private static void writeMemory(MemorySegment memory, OutputStream output) throws IOException {
    byte[] chunk = new byte[(int) Math.min(CHUNK_BYTE_COUNT, memory.byteSize())];
    for (long offset = 0; offset < memory.byteSize(); offset += chunk.length) {
      int length = (int) Math.min(chunk.length, memory.byteSize() - offset);
      MemorySegment.copy(memory, JAVA_BYTE, offset, chunk, 0, length);
      output.write(chunk, 0, length);
    }
  }
}
