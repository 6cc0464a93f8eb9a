package io.fenceline.ingest.table;

import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.encoding.ByteStreamSplitDecoder;
import dev.hardwood.internal.encoding.DeltaBinaryPackedDecoder;
import dev.hardwood.internal.encoding.DeltaByteArrayDecoder;
import dev.hardwood.internal.encoding.DeltaLengthByteArrayDecoder;
import dev.hardwood.internal.encoding.PlainDecoder;
import dev.hardwood.internal.encoding.ValueDecoder;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.FileMetaDataReader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * The only class that uses {@code dev.hardwood.internal}, which any release of the library may
 * change. Thread-safe.
 *
 * <p>The public API gives no access to pages. Its column reader expands dictionaries, which adds 10
 * CPU seconds to an import of 100 million rows (journal/import-speed.md).
 */
final class HardwoodInternals {
  private static final DecompressorFactory DECOMPRESSORS = new DecompressorFactory(null);
  private static final int MAX_DELTA_BLOCK_SIZE = 1 << 20;
  private static final byte THRIFT_MAP_TYPE = 11;

  private HardwoodInternals() {}

  static FileMetaData readFooter(ByteBuffer bytes) throws IOException {
    return FileMetaDataReader.read(new BoundedThriftReader(bytes));
  }

  /** Throws {@link java.io.EOFException} if {@code bytes} end within the header. */
  static ParquetPageHeader readPageHeader(ByteBuffer bytes) throws IOException {
    var input = new BoundedThriftReader(bytes);
    PageHeader header = PageHeaderReader.read(input);
    return new ParquetPageHeader(
        input.getBytesRead(),
        header.compressedPageSize(),
        header.uncompressedPageSize(),
        header.crc(),
        getLayout(header));
  }

  /** The result is valid until this thread decompresses again. */
  static ByteBuffer decompressBytes(CompressionCodec codec, ByteBuffer input, int byteCount)
      throws IOException {
    // The library checks the size for the other codecs. Its array holds an earlier page's bytes.
    if (codec == CompressionCodec.UNCOMPRESSED && input.remaining() < byteCount) {
      throw new IOException(
          "a page holds %d bytes instead of %d".formatted(input.remaining(), byteCount));
    }
    return ByteBuffer.wrap(
        DECOMPRESSORS.getDecompressor(codec).decompress(input, byteCount), 0, byteCount);
  }

  static int[] decodeInts(ColumnSchema column, Encoding encoding, ByteBuffer input, int count)
      throws IOException {
    int[] values = new int[count];
    openDecoder(column, encoding, input, count).readInts(values, null, 0);
    return values;
  }

  static long[] decodeLongs(ColumnSchema column, Encoding encoding, ByteBuffer input, int count)
      throws IOException {
    long[] values = new long[count];
    openDecoder(column, encoding, input, count).readLongs(values, null, 0);
    return values;
  }

  static byte[][] decodeBinaries(
      ColumnSchema column, Encoding encoding, ByteBuffer input, int count) throws IOException {
    if (encoding == Encoding.PLAIN || encoding == Encoding.BYTE_STREAM_SPLIT) {
      checkBinaryLengths(column, input.slice().order(ByteOrder.LITTLE_ENDIAN), count);
    }
    byte[][] values = new byte[count][];
    openDecoder(column, encoding, input, count).readByteArrays(values, null, 0);
    return values;
  }

  private static ParquetPageHeader.Layout getLayout(PageHeader header) throws IOException {
    return switch (header.type()) {
      case DICTIONARY_PAGE ->
          new ParquetPageHeader.Dictionary(header.dictionaryPageHeader().numValues());
      case DATA_PAGE -> {
        DataPageHeader page = header.dataPageHeader();
        yield new ParquetPageHeader.Version1(
            page.numValues(), page.definitionLevelEncoding(), page.encoding());
      }
      case DATA_PAGE_V2 -> {
        DataPageHeaderV2 page = header.dataPageHeaderV2();
        yield new ParquetPageHeader.Version2(
            page.numValues(),
            page.repetitionLevelsByteLength(),
            page.definitionLevelsByteLength(),
            page.encoding(),
            page.isCompressed());
      }
      case INDEX_PAGE -> throw new IOException("index pages are not supported");
    };
  }

  /** The library's decoders know no limit but their array's end, so each gets a copy. */
  private static ValueDecoder openDecoder(
      ColumnSchema column, Encoding encoding, ByteBuffer input, int count) throws IOException {
    byte[] bytes = new byte[input.remaining()];
    input.get(bytes);
    checkDeltaSizes(encoding, bytes, count);
    ValueDecoder decoder =
        switch (encoding) {
          case PLAIN -> new PlainDecoder(bytes, 0, column.type(), column.typeLength());
          case BYTE_STREAM_SPLIT ->
              new ByteStreamSplitDecoder(bytes, 0, count, column.type(), column.typeLength());
          case DELTA_BINARY_PACKED -> new DeltaBinaryPackedDecoder(bytes, 0);
          case DELTA_LENGTH_BYTE_ARRAY -> new DeltaLengthByteArrayDecoder(bytes, 0);
          case DELTA_BYTE_ARRAY -> new DeltaByteArrayDecoder(bytes, 0);
          default ->
              throw new IOException(
                  "the encoding %s is not supported for %s".formatted(encoding, column.type()));
        };
    decoder.initialize(count);
    return decoder;
  }

  /** The library's own check overflows for a length near 2^31, which it then allocates. */
  private static void checkBinaryLengths(ColumnSchema column, ByteBuffer input, int count)
      throws EOFException {
    if (column.type() == PhysicalType.INT96) {
      return;
    }
    for (int index = 0; index < count; index++) {
      int length = column.type() == PhysicalType.BYTE_ARRAY ? input.getInt() : column.typeLength();
      if (length < 0 || length > input.remaining()) {
        throw new EOFException("a value of %d bytes exceeds its page".formatted(length));
      }
      input.position(input.position() + length);
    }
  }

  /** The library's delta decoders allocate the sizes that a page states. */
  private static void checkDeltaSizes(Encoding encoding, byte[] bytes, int count)
      throws IOException {
    if (encoding == Encoding.PLAIN || encoding == Encoding.BYTE_STREAM_SPLIT) {
      return;
    }
    checkDeltaHeader(bytes, 0);
    if (encoding == Encoding.DELTA_BYTE_ARRAY) {
      var prefixLengths = new DeltaBinaryPackedDecoder(bytes, 0);
      long byteCount = 0;
      for (int index = 0; index < count; index++) {
        byteCount += Objects.checkIndex(prefixLengths.readInt(), bytes.length);
      }
      ParquetPage.checkByteCount(byteCount);
      checkDeltaHeader(bytes, prefixLengths.getPos());
    }
  }

  private static void checkDeltaHeader(byte[] bytes, int offset) throws IOException {
    var header = new ThriftCompactReader(ByteBuffer.wrap(bytes), offset);
    long blockSize = header.readVarint();
    long miniblockCount = header.readVarint();
    if (miniblockCount < 1 || miniblockCount > blockSize || blockSize > MAX_DELTA_BLOCK_SIZE) {
      throw new IOException(
          "a delta block has %d values in %d miniblocks".formatted(blockSize, miniblockCount));
    }
  }

  /**
   * Checks the lengths that the library would allocate, and the depth to which it would recurse.
   */
  private static final class BoundedThriftReader extends ThriftCompactReader {
    private static final int MAX_DEPTH = 64;

    private final int byteCount;
    private int depth;

    BoundedThriftReader(ByteBuffer bytes) {
      super(bytes);
      byteCount = bytes.remaining();
    }

    @Override
    public byte[] readBinary() throws IOException {
      byte[] value = new byte[checkLength(readVarint())];
      readBytes(value);
      return value;
    }

    @Override
    public CollectionHeader readListHeader() throws IOException {
      CollectionHeader header = super.readListHeader();
      checkLength(header.size());
      return header;
    }

    @Override
    public void skipField(byte type) throws IOException {
      if (++depth > MAX_DEPTH) {
        throw new IOException("the metadata is more than %d levels deep".formatted(MAX_DEPTH));
      }
      // A map of booleans is skipped without reading, however many entries it declares.
      if (type == THRIFT_MAP_TYPE) {
        throw new IOException("the metadata has a map, which the format does not use");
      }
      super.skipField(type);
      depth--;
    }

    private int checkLength(long length) throws EOFException {
      if (length < 0 || length > byteCount - getBytesRead()) {
        throw new EOFException("a length of %d exceeds the remaining bytes".formatted(length));
      }
      return (int) length;
    }
  }
}
