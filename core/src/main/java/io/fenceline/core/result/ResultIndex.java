package io.fenceline.core.result;

import io.fenceline.core.ByteRange;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The start of a result blob: its keys, each window's entry, and each chunk's range and checksum.
 * With it a reader can fetch and verify any chunk alone. Thread-safe.
 */
public final class ResultIndex {
  /** "FLRS" in little-endian order. */
  static final int MAGIC = 0x53524c46;

  static final int FORMAT_VERSION = 3;
  static final int HEADER_BYTE_COUNT = 32;
  static final int BYTE_COUNT_OFFSET = 28;

  /** A smaller blob is read whole, which saves a round trip. */
  private static final int MIN_REFERENCED_BYTE_COUNT = 256 << 10;

  /**
   * What a publication records about the index of its blob.
   *
   * @param windowCount the windows in the blob
   */
  public record Reference(int byteCount, ContentHash contentHash, int windowCount) {}

  /** Reads parts of one blob. */
  public interface RangeReader {
    /**
     * Returns the concatenated {@code ranges} of a copy for which {@code verifier} accepts them.
     */
    byte[] readRanges(List<ByteRange> ranges, Predicate<byte[]> verifier);
  }

  record Window(ResultBlob.Entry entry, KeyRuns keys, int firstChunk) {}

  final long firstWindow;
  final List<String> columnNames;
  final KeyTable keyTable;
  final List<Window> windows = new ArrayList<>();

  private final IntArrayList chunkOffsets = new IntArrayList();
  private final IntArrayList chunkChecksums = new IntArrayList();

  /** {@code bytes} start with the index. */
  ResultIndex(byte[] bytes) {
    ByteBuffer buffer = wrapBytes(bytes).position(2 * Integer.BYTES);
    firstWindow = buffer.getLong();
    int windowCount = buffer.getInt();
    int columnCount = buffer.getInt();
    int keyCount = buffer.getInt();
    chunkOffsets.add(buffer.getInt());
    columnNames = List.copyOf(ResultKeys.of(KeyTable.readFrom(buffer, columnCount)).toList());
    keyTable = KeyTable.readFrom(buffer, keyCount);
    KeyRuns keys = KeyRuns.NONE;
    for (int index = 0; index < windowCount; index++) {
      ResultBlob.Entry entry = readEntry(buffer);
      keys = keys.readNext(buffer);
      windows.add(new Window(entry, keys, chunkChecksums.size()));
      for (int row = 0; row < entry.rowCount(); row += ValueCodec.CHUNK_ROW_COUNT) {
        chunkOffsets.add(chunkOffsets.topInt() + buffer.getInt());
        chunkChecksums.add(buffer.getInt());
      }
    }
  }

  /** Returns the reference to the index of a new {@code blob}, or null if it is small. */
  public static @Nullable Reference createReference(byte[] blob) {
    if (blob.length < MIN_REFERENCED_BYTE_COUNT) {
      return null;
    }
    ByteBuffer header = wrapBytes(blob);
    int byteCount = header.getInt(BYTE_COUNT_OFFSET);
    int windowCount = header.getInt(2 * Integer.BYTES + Long.BYTES);
    return new Reference(byteCount, ContentHash.of(blob, 0, byteCount), windowCount);
  }

  /**
   * Fetches a blob's index, and the chunks that hold {@code keys} in the windows from {@code
   * startWindow} until {@code endWindow}. The result has every window's entry, but only those rows.
   *
   * @param keys ascending, or empty for all keys
   */
  public static ResultBlob fetchRows(
      Reference reference,
      RangeReader reader,
      long startWindow,
      long endWindow,
      List<String> keys) {
    byte[] bytes =
        reader.readRanges(
            List.of(new ByteRange(0, reference.byteCount())),
            copy -> ContentHash.of(copy).equals(reference.contentHash()));
    readVersion(bytes);
    return new ChunkedResultBlob(new ResultIndex(bytes), reader, startWindow, endWindow, keys);
  }

  /** Returns the format version of a blob, and refuses one that this release cannot read. */
  static int readVersion(byte[] bytes) {
    ByteBuffer header = wrapBytes(bytes);
    if (bytes.length < HEADER_BYTE_COUNT || header.getInt() != MAGIC) {
      throw new FencelineException(ErrorCode.CORRUPT_DATA, "The blob is not a result blob");
    }
    int version = header.getInt();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "Result blob has format version %s; this release reads 1 to %s"
              .formatted(version, FORMAT_VERSION));
    }
    return version;
  }

  static ResultBlob.Entry readEntry(ByteBuffer buffer) {
    byte[] hash = new byte[ContentHash.BYTE_COUNT];
    buffer.get(hash);
    return new ResultBlob.Entry(
        ContentHash.fromBytes(hash), buffer.getLong(), buffer.getLong(), buffer.getInt());
  }

  static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  static int computeChecksum(byte[] bytes, int offset, int byteCount) {
    var checksum = new CRC32C();
    checksum.update(bytes, offset, byteCount);
    return (int) checksum.getValue();
  }

  Window getWindow(long window) {
    return windows.get((int) Objects.checkIndex(window - firstWindow, windows.size()));
  }

  int getChunkCount() {
    return chunkChecksums.size();
  }

  ByteRange getChunkRange(int chunk) {
    int offset = chunkOffsets.getInt(chunk);
    return new ByteRange(offset, chunkOffsets.getInt(chunk + 1) - offset);
  }

  int getChunkChecksum(int chunk) {
    return chunkChecksums.getInt(chunk);
  }
}
