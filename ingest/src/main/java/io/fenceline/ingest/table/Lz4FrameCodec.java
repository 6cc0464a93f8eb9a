package io.fenceline.ingest.table;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.xxhash.XXHashFactory;
import org.apache.arrow.compression.Lz4CompressionCodec;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;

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
    long byteCount = readUncompressedLength(compressed);
    try (ArrowBuf target = allocator.buffer(byteCount)) {
      // Vectors are validated by capacity, and the memory after the content is uninitialized.
      decompressFrame(frame, target.capacity(byteCount));
      if (target.writerIndex() != byteCount) {
        throw new IOException(
            "an LZ4 frame holds %d bytes instead of %d".formatted(target.writerIndex(), byteCount));
      }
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
    int maxBlockByteCount = 256 << (2 * ((frame.get() >>> 4) & 7));
    // Skips the content size and the header's checksum.
    frame.position(frame.position() + 1 + ((flags & CONTENT_SIZE_FLAG) == 0 ? 0 : Long.BYTES));
    // The sign bit of a block's size marks it as uncompressed.
    for (int size = frame.getInt(); size != 0; size = frame.getInt()) {
      byte[] block = new byte[Objects.checkIndex(size & Integer.MAX_VALUE, maxBlockByteCount + 1)];
      frame.get(block);
      if ((flags & BLOCK_CHECKSUM_FLAG) != 0) {
        verifyChecksum(ByteBuffer.wrap(block), frame.getInt());
      }
      if (size < 0) {
        target.writeBytes(block);
      } else {
        decompressBlock(block, maxBlockByteCount, target);
      }
    }
    if ((flags & CONTENT_CHECKSUM_FLAG) != 0) {
      verifyChecksum(target.nioBuffer(), frame.getInt());
    }
  }

  private static void decompressBlock(byte[] block, int maxByteCount, ArrowBuf target) {
    int windowByteCount = (int) Math.min(target.writerIndex(), WINDOW_BYTE_COUNT);
    ByteBuffer window = target.nioBuffer(target.writerIndex() - windowByteCount, windowByteCount);
    ByteBuffer input = prependLiterals(window, ByteBuffer.wrap(block));
    byte[] output =
        new byte[windowByteCount + (int) Math.min(maxByteCount, target.writableBytes())];
    int byteCount =
        LZ4Factory.safeInstance()
            .safeDecompressor()
            .decompress(input.array(), 0, input.position(), output, 0);
    target.writeBytes(output, windowByteCount, byteCount - windowByteCount);
  }

  /**
   * Makes a block independent by adding the bytes that it can refer to, {@code literals}, to its
   * first sequence. Their count is the token's high 4 bits, continued in bytes after a maximum
   * value.
   */
  private static ByteBuffer prependLiterals(ByteBuffer literals, ByteBuffer block) {
    int token = Byte.toUnsignedInt(block.get());
    int count = literals.remaining() + (token >>> 4);
    for (boolean isContinued = token >>> 4 == 0xF; isContinued; ) {
      int addend = Byte.toUnsignedInt(block.get());
      count += addend;
      isContinued = addend == 0xFF;
    }
    ByteBuffer result = ByteBuffer.allocate(2 * (literals.remaining() + block.capacity()));
    result.put((byte) (Math.min(count, 0xF) << 4 | (token & 0xF)));
    for (int remainder = count - 0xF; remainder >= 0; remainder -= 0xFF) {
      result.put((byte) Math.min(remainder, 0xFF));
    }
    return result.put(literals).put(block);
  }

  private static void verifyChecksum(ByteBuffer bytes, int expected) throws IOException {
    if (XXHashFactory.safeInstance().hash32().hash(bytes, 0) != expected) {
      throw new IOException("an LZ4 frame has a wrong checksum");
    }
  }
}
