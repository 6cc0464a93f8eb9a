package io.fenceline.ingest.table;

import it.unimi.dsi.fastutil.io.FastByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.apache.arrow.compression.Lz4CompressionCodec;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.commons.codec.digest.XXHash32;
import org.apache.commons.compress.compressors.lz4.BlockLZ4CompressorInputStream;

/**
 * Decompresses an Arrow buffer's LZ4 frame straight into native memory, which the allocator bounds.
 *
 * <p>It reads the frame's structure itself, because the blocks of a Feather file refer to their
 * predecessors. lz4-java refuses such frames, and Commons Compress reads them at 3 MB/s.
 */
final class Lz4FrameCodec extends Lz4CompressionCodec {
  private static final int MAGIC = 0x184D2204;
  private static final int CONTENT_CHECKSUM_FLAG = 1 << 2;
  private static final int CONTENT_SIZE_FLAG = 1 << 3;
  private static final int BLOCK_CHECKSUM_FLAG = 1 << 4;
  private static final int WINDOW_BYTE_COUNT = 1 << 16;

  @Override
  protected ArrowBuf doDecompress(BufferAllocator allocator, ArrowBuf compressed) {
    ByteBuffer frame =
        compressed
            .nioBuffer(Long.BYTES, Math.toIntExact(compressed.writerIndex() - Long.BYTES))
            .order(ByteOrder.LITTLE_ENDIAN);
    try (ArrowBuf target = allocator.buffer(readUncompressedLength(compressed))) {
      decompressFrame(frame, target);
      target.getReferenceManager().retain();
      return target;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void decompressFrame(ByteBuffer frame, ArrowBuf target) throws IOException {
    if (frame.getInt() != MAGIC) {
      throw new IOException("a compressed buffer is not an LZ4 frame");
    }
    int flags = frame.get();
    // Skips the maximum block size, the content size and the header's checksum.
    frame.position(frame.position() + 2 + ((flags & CONTENT_SIZE_FLAG) == 0 ? 0 : Long.BYTES));
    // The sign bit of a block's size marks it as uncompressed.
    for (int size = frame.getInt(); size != 0; size = frame.getInt()) {
      byte[] block = new byte[Objects.checkIndex(size & Integer.MAX_VALUE, frame.remaining())];
      frame.get(block);
      if ((flags & BLOCK_CHECKSUM_FLAG) != 0) {
        verifyChecksum(ByteBuffer.wrap(block), frame.getInt());
      }
      if (size < 0) {
        target.writeBytes(block);
      } else {
        decompressBlock(block, target);
      }
    }
    if ((flags & CONTENT_CHECKSUM_FLAG) != 0) {
      verifyChecksum(target.nioBuffer(), frame.getInt());
    }
  }

  private static void decompressBlock(byte[] block, ArrowBuf target) throws IOException {
    byte[] window = new byte[(int) Math.min(target.writerIndex(), WINDOW_BYTE_COUNT)];
    target.getBytes(target.writerIndex() - window.length, window);
    try (var input = new BlockLZ4CompressorInputStream(new FastByteArrayInputStream(block))) {
      input.prefill(window);
      byte[] bytes = new byte[WINDOW_BYTE_COUNT];
      for (int length; (length = input.readNBytes(bytes, 0, bytes.length)) > 0; ) {
        target.writeBytes(bytes, 0, length);
      }
    }
  }

  private static void verifyChecksum(ByteBuffer bytes, int expected) throws IOException {
    var checksum = new XXHash32();
    checksum.update(bytes);
    if ((int) checksum.getValue() != expected) {
      throw new IOException("an LZ4 frame has a wrong checksum");
    }
  }
}
