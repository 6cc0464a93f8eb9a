package io.fenceline.ingest.table;

import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.schema.ColumnSchema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.brotli.dec.BrotliInputStream;
import org.jspecify.annotations.Nullable;

/** A page of a flat column, which is read when its values are needed. Thread-safe. */
final class ParquetPage {
  /** Bounds what a corrupt header can allocate. */
  private static final int MAX_BYTE_COUNT = 512 << 20;

  /** A page of up to this size is read even if its writer misstated the size of the column. */
  private static final int TRUSTED_BYTE_COUNT = 16 << 20;

  private static final long ARRAY_OVERHEAD_BYTE_COUNT = 24;

  /**
   * What the pages of one column in one row group share. {@code byteCount} is their uncompressed
   * size.
   */
  record Source(
      SourceFile file,
      ColumnSchema column,
      CompressionCodec codec,
      long byteCount,
      long maxRetainedByteCount) {}

  private final Source source;
  private final ParquetPageHeader header;
  private final long bodyOffset;
  private final @Nullable ParquetPage dictionary;
  private final int rowCount;
  private @Nullable ParquetValues values;

  ParquetPage(
      Source source, ParquetPageHeader header, long bodyOffset, @Nullable ParquetPage dictionary)
      throws IOException {
    this.source = source;
    this.header = header;
    this.bodyOffset = bodyOffset;
    this.dictionary = dictionary;
    rowCount = header.layout().valueCount();
    checkByteCount(header.storedByteCount());
    checkByteCount(header.uncompressedByteCount());
    checkByteCount((long) Long.BYTES * rowCount);
    boolean isDictionary = header.layout() instanceof ParquetPageHeader.Dictionary;
    if (header.uncompressedByteCount() > Math.max(source.byteCount(), TRUSTED_BYTE_COUNT)
        || (isDictionary && rowCount > (long) Byte.SIZE * header.uncompressedByteCount())) {
      throw new IOException("a page is larger than its column or its bytes allow");
    }
  }

  int getRowCount() {
    return rowCount;
  }

  /** Estimates the heap that the decoded page needs, with the binaries of its dictionary. */
  long estimateByteCount() {
    long byteCount = (Long.BYTES + 1L) * rowCount;
    return switch (source.column().type()) {
      case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
          byteCount
              + ARRAY_OVERHEAD_BYTE_COUNT * rowCount
              + header.uncompressedByteCount()
              + (dictionary == null ? 0 : dictionary.estimateByteCount());
      default -> byteCount;
    };
  }

  /**
   * Decodes a dictionary page, and keeps its values if they fit in {@code maxRetainedByteCount}.
   */
  private synchronized ParquetValues getValues() throws IOException {
    ParquetValues decoded = values == null ? readValues(new long[rowCount]) : values;
    values = estimateByteCount() <= source.maxRetainedByteCount() ? decoded : null;
    return decoded;
  }

  /** Decodes the page into {@code words}, which has an element for each row. */
  ParquetValues readValues(long[] words) throws IOException {
    // Decoding it later would overwrite this page's decompressed bytes.
    ParquetValues entries = dictionary == null ? null : dictionary.getValues();
    // The native decompressors read only from native memory.
    try (Arena arena = Arena.ofConfined()) {
      return decodeBody(entries, readBody(arena), words);
    }
  }

  static void checkByteCount(long byteCount) throws IOException {
    if (byteCount < 0 || byteCount > MAX_BYTE_COUNT) {
      throw new IOException(
          "a page needs %d bytes; the limit is %d".formatted(byteCount, MAX_BYTE_COUNT));
    }
  }

  private ByteBuffer readBody(Arena arena) throws IOException {
    ByteBuffer body = arena.allocate(header.storedByteCount()).asByteBuffer();
    source.file().readFully(bodyOffset, body);
    if (header.checksum() != null) {
      var checksum = new CRC32();
      checksum.update(body.duplicate());
      if ((int) checksum.getValue() != header.checksum()) {
        throw new IOException("the page at offset %d has a wrong checksum".formatted(bodyOffset));
      }
    }
    return body;
  }

  private ParquetValues decodeBody(@Nullable ParquetValues entries, ByteBuffer body, long[] words)
      throws IOException {
    return switch (header.layout()) {
      case ParquetPageHeader.Dictionary _ ->
          ParquetValues.decode(
              source.column(),
              Encoding.PLAIN,
              decompressBytes(body, header.uncompressedByteCount()),
              words,
              rowCount);
      case ParquetPageHeader.Version1 layout -> decodeVersion1(entries, body, layout, words);
      case ParquetPageHeader.Version2 layout -> decodeVersion2(entries, body, layout, words);
    };
  }

  private ParquetValues decodeVersion1(
      @Nullable ParquetValues entries,
      ByteBuffer body,
      ParquetPageHeader.Version1 layout,
      long[] words)
      throws IOException {
    ByteBuffer input = decompressBytes(body, header.uncompressedByteCount());
    if (isNullable() && layout.levelEncoding() != Encoding.RLE) {
      throw new IOException("definition levels must have the encoding RLE");
    }
    int levelByteCount = isNullable() ? input.getInt() : 0;
    ByteBuffer levels = input.slice(input.position(), levelByteCount);
    input.position(input.position() + levelByteCount);
    return decodeRows(entries, levels, layout.valueEncoding(), input, words);
  }

  private ParquetValues decodeVersion2(
      @Nullable ParquetValues entries,
      ByteBuffer body,
      ParquetPageHeader.Version2 layout,
      long[] words)
      throws IOException {
    ByteBuffer levels = body.slice(layout.levelOffset(), layout.levelByteCount());
    int valuesOffset = layout.levelOffset() + layout.levelByteCount();
    ByteBuffer input = body.position(valuesOffset).slice().order(ByteOrder.LITTLE_ENDIAN);
    if (layout.isCompressed() && input.hasRemaining()) {
      input = decompressBytes(input, header.uncompressedByteCount() - valuesOffset);
    }
    return decodeRows(entries, levels, layout.valueEncoding(), input, words);
  }

  /** The result is valid until this thread decompresses again. */
  private ByteBuffer decompressBytes(ByteBuffer input, int byteCount) throws IOException {
    ByteBuffer output =
        source.codec() == CompressionCodec.BROTLI
            ? decompressBrotli(input, byteCount)
            : HardwoodInternals.decompressBytes(source.codec(), input, byteCount);
    return output.order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Hardwood's own Brotli support needs a native library for each platform. */
  private static ByteBuffer decompressBrotli(ByteBuffer input, int byteCount) throws IOException {
    byte[] compressed = new byte[input.remaining()];
    input.get(compressed);
    try (var stream = new BrotliInputStream(new ByteArrayInputStream(compressed))) {
      byte[] bytes = stream.readNBytes(byteCount);
      if (bytes.length < byteCount || stream.read() >= 0) {
        throw new IOException("a page does not hold its declared %d bytes".formatted(byteCount));
      }
      return ByteBuffer.wrap(bytes);
    }
  }

  private ParquetValues decodeRows(
      @Nullable ParquetValues entries,
      ByteBuffer levelRuns,
      Encoding encoding,
      ByteBuffer input,
      long[] words)
      throws IOException {
    if (!isNullable() || ParquetRuns.startsWithOnes(levelRuns, rowCount)) {
      return decodeValues(entries, encoding, input, words, rowCount);
    }
    long[] levels = new long[rowCount];
    ParquetRuns.decodeRuns(levelRuns, 1, levels, rowCount);
    int valueCount = (int) Arrays.stream(levels).sum();
    ParquetValues present = decodeValues(entries, encoding, input, words, valueCount);
    return valueCount == rowCount ? present : present.insertNulls(levels, valueCount);
  }

  private ParquetValues decodeValues(
      @Nullable ParquetValues entries, Encoding encoding, ByteBuffer input, long[] words, int count)
      throws IOException {
    if (count == 0) {
      return ParquetValues.ofWords(words);
    }
    if (encoding != Encoding.RLE_DICTIONARY && encoding != Encoding.PLAIN_DICTIONARY) {
      return ParquetValues.decode(source.column(), encoding, input, words, count);
    }
    if (entries == null) {
      throw new IOException("the dictionary page is missing");
    }
    return entries.decodeIndexes(input, words, count);
  }

  private boolean isNullable() {
    return source.column().maxDefinitionLevel() > 0;
  }
}
