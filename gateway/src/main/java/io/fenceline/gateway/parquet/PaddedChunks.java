package io.fenceline.gateway.parquet;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.parquet.format.Encoding;

/**
 * Encodes float64 chunks whose size depends only on their row count, so that a file's footer can be
 * written without reading its values.
 *
 * <p>Parquet stores no bytes for a null, and forbids padding in a page. So the page is Zstandard
 * data (RFC 8878): a frame of uncompressed blocks, and a skippable frame that fills the chunk.
 */
@SuppressWarnings("ByteBufferBackingArray") // Pages allocates every buffer.
public final class PaddedChunks {
  private static final int FRAME_MAGIC = 0xFD2FB528;
  private static final int SKIPPABLE_MAGIC = 0x184D2A50;

  /** The frame has a content size of 4 bytes, and a window of one block. */
  private static final byte[] FRAME_DESCRIPTORS = {(byte) 0x80, 0x38};

  private static final int BLOCK_BYTE_COUNT = 128 << 10;
  private static final int BLOCK_HEADER_BYTE_COUNT = 3;
  private static final int FRAME_HEADERS_BYTE_COUNT = 10 + 8;

  /**
   * A page header is shorter than this. A varint's length changes only at its multiples, so in a
   * chunk that ends just below one, the header's length does not depend on the header's length.
   */
  private static final int MAX_PAGE_HEADER_BYTE_COUNT = 64;

  private PaddedChunks() {}

  public static ColumnChunk.Description describeChunk(int rowCount) {
    int contentByteCount = countMaxContentBytes(rowCount);
    int byteCount =
        MAX_PAGE_HEADER_BYTE_COUNT
            + FRAME_HEADERS_BYTE_COUNT
            + BLOCK_HEADER_BYTE_COUNT * Math.ceilDiv(contentByteCount, BLOCK_BYTE_COUNT)
            + contentByteCount;
    return new ColumnChunk.Description(byteCount | (MAX_PAGE_HEADER_BYTE_COUNT - 1), 0, true, null);
  }

  /** Encodes the concatenation of {@code parts}, in which NaN stands for null. */
  public static byte[] encodeChunk(List<double[]> parts) {
    int rowCount = parts.stream().mapToInt(part -> part.length).sum();
    ByteBuffer content = encodeContent(parts, rowCount);
    int byteCount = describeChunk(rowCount).byteCount();
    int headerByteCount =
        Pages.encodeDataHeader(rowCount, Encoding.PLAIN, content.limit(), byteCount).length;
    ByteBuffer chunk =
        Pages.allocateBuffer(byteCount)
            .put(
                Pages.encodeDataHeader(
                    rowCount, Encoding.PLAIN, content.limit(), byteCount - headerByteCount))
            .putInt(FRAME_MAGIC)
            .put(FRAME_DESCRIPTORS)
            .putInt(content.limit());
    for (int offset = 0; offset < content.limit(); offset += BLOCK_BYTE_COUNT) {
      int length = Math.min(BLOCK_BYTE_COUNT, content.limit() - offset);
      int blockHeader = length << 3 | (offset + length == content.limit() ? 1 : 0);
      chunk.putShort((short) blockHeader).put((byte) (blockHeader >>> Short.SIZE));
      chunk.put(content.array(), offset, length);
    }
    chunk.putInt(SKIPPABLE_MAGIC);
    return chunk.putInt(chunk.remaining() - Integer.BYTES).array();
  }

  private static int countMaxContentBytes(int rowCount) {
    return Math.toIntExact(Pages.countMaxLevelBytes(rowCount) + (long) Double.BYTES * rowCount);
  }

  private static ByteBuffer encodeContent(List<double[]> parts, int rowCount) {
    byte[] validity = new byte[Math.ceilDiv(rowCount, Byte.SIZE)];
    double[] values = new double[rowCount];
    int valueCount = 0;
    int row = 0;
    for (double[] part : parts) {
      for (double value : part) {
        int bit = Double.isNaN(value) ? 0 : 1;
        validity[row / Byte.SIZE] |= (byte) (bit << (row % Byte.SIZE));
        values[valueCount] = value;
        valueCount += bit;
        row++;
      }
    }
    ByteBuffer content = Pages.allocateBuffer(countMaxContentBytes(rowCount));
    Pages.putDefinitionLevels(content, rowCount, rowCount - valueCount, validity);
    content.asDoubleBuffer().put(values, 0, valueCount);
    return content.limit(content.position() + Double.BYTES * valueCount);
  }
}
