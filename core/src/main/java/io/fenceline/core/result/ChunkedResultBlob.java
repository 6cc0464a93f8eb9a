package io.fenceline.core.result;

import io.fenceline.core.ByteRange;
import io.fenceline.core.record.KeyOrder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A blob of the current format, or some of its chunks. Thread-safe. */
final class ChunkedResultBlob implements ResultBlob {
  private static final int CHUNK_ROW_COUNT = ValueCodec.CHUNK_ROW_COUNT;

  /** The target of a column that is not selected. Every chunk has at least one row. */
  private static final double[] SKIPPED = {};

  private record CachedKeys(KeyRuns runs, ResultKeys keys) {}

  private final ResultIndex index;
  private final byte[] bytes;

  /** The offset in {@code bytes} of each chunk, or -1 if it was not fetched. */
  private final int[] chunkOffsets;

  /** The codes of the selected keys, or null for all keys. */
  private final int @Nullable [] selectedCodes;

  private volatile @Nullable CachedKeys lastKeys;

  /** Opens a whole blob. */
  ChunkedResultBlob(byte[] bytes) {
    this.bytes = bytes;
    index = new ResultIndex(bytes);
    chunkOffsets = new int[index.getChunkCount()];
    Arrays.setAll(chunkOffsets, chunk -> index.getChunkRange(chunk).offset());
    selectedCodes = null;
  }

  /** See {@link ResultIndex#fetchRows}. */
  ChunkedResultBlob(
      ResultIndex index,
      ResultIndex.RangeReader reader,
      long startWindow,
      long endWindow,
      List<String> keys) {
    this.index = index;
    selectedCodes = keys.isEmpty() ? null : findCodes(index.keyTable, keys);
    var chunks = new BitSet();
    for (long window = startWindow; window < endWindow; window++) {
      markChunks(index.getWindow(window), selectedCodes, chunks);
    }
    chunkOffsets = new int[index.getChunkCount()];
    Arrays.fill(chunkOffsets, -1);
    List<ByteRange> ranges = new ArrayList<>();
    int byteCount = 0;
    for (int chunk : chunks.stream().toArray()) {
      ByteRange range = index.getChunkRange(chunk);
      chunkOffsets[chunk] = byteCount;
      byteCount += range.byteCount();
      boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().getEnd() == range.offset();
      int offset = isAdjacent ? ranges.removeLast().offset() : range.offset();
      ranges.add(new ByteRange(offset, range.getEnd() - offset));
    }
    bytes =
        ranges.isEmpty()
            ? new byte[0]
            : reader.readRanges(
                ranges, copy -> chunks.stream().allMatch(chunk -> isIntact(copy, chunk)));
  }

  @Override
  public long getFirstWindow() {
    return index.firstWindow;
  }

  @Override
  public int getWindowCount() {
    return index.windows.size();
  }

  @Override
  public Entry getEntry(long window) {
    return index.getWindow(window).entry();
  }

  @Override
  public int getDecodedRowCount(long window) {
    int rowCount = getEntry(window).rowCount();
    return selectedCodes == null ? rowCount : Math.min(rowCount, selectedCodes.length);
  }

  @Override
  public int estimateKeyByteCount(long window) {
    return index.keyTable.getMeanTextByteCount();
  }

  @Override
  public ResultKeys readKeys(long window) {
    ResultIndex.Window indexed = index.getWindow(window);
    CachedKeys cached = lastKeys;
    if (cached == null || !cached.runs().equals(indexed.keys())) {
      int[] codes = indexed.keys().listCodes(indexed.entry().rowCount());
      cached = new CachedKeys(indexed.keys(), new ResultKeys(index.keyTable, codes));
      lastKeys = cached;
    }
    return cached.keys();
  }

  @Override
  public WindowResult readWindow(long window, List<String> columnNames) {
    List<String> names = columnNames.isEmpty() ? index.columnNames : columnNames;
    ResultIndex.Window indexed = index.getWindow(window);
    if (selectedCodes != null) {
      return readSelectedRows(window, indexed, selectedCodes, names);
    }
    double[][] columns = new double[names.size()][indexed.entry().rowCount()];
    decodeValues(window, names, columns);
    return createResult(window, names, readKeys(window), columns);
  }

  @Override
  public void decodeValues(long window, List<String> columnNames, double[][] columns) {
    ResultIndex.Window indexed = index.getWindow(window);
    int rowCount = indexed.entry().rowCount();
    var codec = new ValueCodec(rowCount);
    double[][] targets = orderAsStored(columnNames, columns);
    for (int row = 0; row < rowCount; row += CHUNK_ROW_COUNT) {
      decodeChunk(codec, indexed, row, targets, row);
    }
  }

  private WindowResult readSelectedRows(
      long window, ResultIndex.Window indexed, int[] codes, List<String> names) {
    int[] rows = indexed.keys().findRows(codes);
    int[] positions =
        IntStream.range(0, rows.length).filter(position -> rows[position] >= 0).toArray();
    int[] presentCodes = new int[positions.length];
    var codec = new ValueCodec(indexed.entry().rowCount());
    double[][] chunk = new double[names.size()][CHUNK_ROW_COUNT];
    double[][] targets = orderAsStored(names, chunk);
    double[][] columns = new double[chunk.length][positions.length];
    int chunkRow = -CHUNK_ROW_COUNT;
    for (int target = 0; target < positions.length; target++) {
      int row = rows[positions[target]];
      if (row >= chunkRow + CHUNK_ROW_COUNT) {
        chunkRow = row - row % CHUNK_ROW_COUNT;
        decodeChunk(codec, indexed, chunkRow, targets, 0);
      }
      presentCodes[target] = codes[positions[target]];
      for (int column = 0; column < columns.length; column++) {
        columns[column][target] = chunk[column][row - chunkRow];
      }
    }
    return createResult(window, names, new ResultKeys(index.keyTable, presentCodes), columns);
  }

  /** Returns the target of each stored column up to the last of {@code names}. */
  private double[][] orderAsStored(List<String> names, double[][] columns) {
    if (names.equals(index.columnNames)) {
      return columns;
    }
    int[] storedIndexes = names.stream().mapToInt(index.columnNames::indexOf).toArray();
    double[][] targets = new double[Arrays.stream(storedIndexes).max().orElseThrow() + 1][];
    Arrays.fill(targets, SKIPPED);
    for (int column = 0; column < columns.length; column++) {
      targets[storedIndexes[column]] = columns[column];
    }
    return targets;
  }

  /** Decodes the chunk that starts at {@code firstRow} of a window. */
  private void decodeChunk(
      ValueCodec codec,
      ResultIndex.Window window,
      int firstRow,
      double[][] columns,
      int targetRow) {
    int offset = chunkOffsets[window.firstChunk() + firstRow / CHUNK_ROW_COUNT];
    ByteBuffer buffer = ResultIndex.wrapBytes(bytes).position(offset);
    int rowCount = Math.min(CHUNK_ROW_COUNT, window.entry().rowCount() - firstRow);
    for (double[] column : columns) {
      if (column.length == 0) {
        codec.skipColumn(buffer, rowCount);
      } else {
        codec.decodeColumn(buffer, column, targetRow, rowCount);
      }
    }
  }

  private WindowResult createResult(
      long window, List<String> names, ResultKeys keys, double[][] columns) {
    Entry entry = getEntry(window);
    return new WindowResult(window, entry.windowEnd(), entry.asOfTime(), names, keys, columns);
  }

  private boolean isIntact(byte[] copy, int chunk) {
    return ResultIndex.computeChecksum(
            copy, chunkOffsets[chunk], index.getChunkRange(chunk).byteCount())
        == index.getChunkChecksum(chunk);
  }

  private static int[] findCodes(KeyTable table, List<String> keys) {
    List<String> sortedKeys = ResultKeys.of(table).toList();
    return keys.stream()
        .mapToInt(key -> Collections.binarySearch(sortedKeys, key, KeyOrder::compare))
        .filter(code -> code >= 0)
        .toArray();
  }

  private static void markChunks(ResultIndex.Window window, int @Nullable [] codes, BitSet chunks) {
    int firstChunk = window.firstChunk();
    if (codes == null) {
      chunks.set(firstChunk, firstChunk + Math.ceilDiv(window.entry().rowCount(), CHUNK_ROW_COUNT));
      return;
    }
    for (int row : window.keys().findRows(codes)) {
      if (row >= 0) {
        chunks.set(firstChunk + row / CHUNK_ROW_COUNT);
      }
    }
  }
}
