package io.fenceline.gateway.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.ValueColumn;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * Encodes uncompressed column chunks of one data page each.
 *
 * <p>Invariant: a chunk's bytes depend only on its cells. parquet-java's writer does not promise
 * that, and a reader may fetch the ranges of one file from several gateways.
 */
@SuppressWarnings("ByteBufferBackingArray") // Pages allocates every buffer.
public final class ChunkEncoder {
  /** Numbers get a dictionary if each distinct one has so many rows on average. */
  private static final int MIN_ROWS_PER_ENTRY = 4;

  /** Codes are stored as runs if those are so long on average. */
  private static final int MIN_RUN_LENGTH = 16;

  private static final int MAX_STATISTIC_BYTE_COUNT = 256;

  /** The distinct values of a chunk, in plain encoding. */
  private record Dictionary(int entryCount, ByteBuffer content, Statistics statistics) {
    int getBitWidth() {
      return Math.max(1, Integer.SIZE - Integer.numberOfLeadingZeros(entryCount - 1));
    }
  }

  private ChunkEncoder() {}

  /** Encodes {@code rows} of {@code column}, whose dictionary must have no repeated entry. */
  public static ColumnChunk encodeRows(ValueColumn column, int[] rows) {
    byte[] validity = new byte[Math.ceilDiv(rows.length, Byte.SIZE)];
    long[] values = new long[rows.length];
    int count = 0;
    for (int index = 0; index < rows.length; index++) {
      if (!column.isNull(rows[index])) {
        validity[index / Byte.SIZE] |= (byte) (1 << (index % Byte.SIZE));
        values[count++] = column.values()[rows[index]];
      }
    }
    ByteBuffer page = startPage(rows.length, (long) Long.BYTES * count);
    Pages.putDefinitionLevels(page, rows.length, rows.length - count, validity);
    Dictionary dictionary = count == 0 ? null : putCodes(page, column, values, count);
    Statistics statistics = dictionary == null ? new Statistics() : dictionary.statistics();
    if (dictionary == null && column.type() == ColumnType.BOOLEAN) {
      putBooleans(page, values, count);
    } else if (dictionary == null && count > 0) {
      page.asLongBuffer().put(values, 0, count);
      page.position(page.position() + Long.BYTES * count);
      statistics = summarizeNumbers(column.type(), values, count);
    }
    return finishChunk(
        dictionary, page, rows.length, statistics.setNull_count(rows.length - count));
  }

  /** Encodes {@code lengths[i]} rows, at least one, with the number {@code values[i]}. */
  public static ColumnChunk encodeRuns(ColumnType type, long[] values, int[] lengths) {
    Dictionary dictionary = createDictionary(type, values, values.length);
    int rowCount = IntStream.of(lengths).sum();
    ByteBuffer page = startPage(0, (long) Pages.MAX_RUN_BYTE_COUNT * values.length);
    Pages.putDefinitionLevels(page, rowCount, 0, new byte[0]);
    page.put((byte) dictionary.getBitWidth());
    for (int code = 0; code < values.length; code++) {
      Pages.putRun(page, code, lengths[code], dictionary.getBitWidth());
    }
    return finishChunk(dictionary, page, rowCount, dictionary.statistics().setNull_count(0));
  }

  /** Encodes a row for each of {@code codes}, which index {@code strings} and use all of them. */
  public static ColumnChunk encodeStrings(List<String> strings, int[] codes) {
    Dictionary dictionary = createDictionary(strings);
    ByteBuffer page = startPage(0, (long) Integer.BYTES * (codes.length + Byte.SIZE));
    Pages.putDefinitionLevels(page, codes.length, 0, new byte[0]);
    putCodes(page, codes, dictionary.getBitWidth());
    return finishChunk(dictionary, page, codes.length, dictionary.statistics().setNull_count(0));
  }

  private static ByteBuffer startPage(int nullableRowCount, long valueByteCount) {
    return Pages.allocateBuffer(
        Pages.countMaxLevelBytes(nullableRowCount) + valueByteCount + 8 * Long.BYTES);
  }

  /** Writes the codes of {@code values}, or returns null if they need no dictionary. */
  private static @Nullable Dictionary putCodes(
      ByteBuffer page, ValueColumn column, long[] values, int count) {
    if (column.type() == ColumnType.BOOLEAN) {
      return null;
    }
    boolean isString = column.type() == ColumnType.STRING;
    var codesByValue = new Long2IntOpenHashMap();
    var entries = new LongArrayList();
    int[] codes = new int[count];
    for (int index = 0; index < count; index++) {
      codes[index] =
          index > 0 && values[index] == values[index - 1]
              ? codes[index - 1]
              : codesByValue.getOrDefault(values[index], entries.size());
      if (codes[index] == entries.size()) {
        if (!isString && entries.size() >= count / MIN_ROWS_PER_ENTRY) {
          return null;
        }
        codesByValue.put(values[index], entries.size());
        entries.add(values[index]);
      }
    }
    Dictionary dictionary =
        isString
            ? createDictionary(
                entries.longStream().mapToObj(code -> column.dictionary()[(int) code]).toList())
            : createDictionary(column.type(), entries.elements(), entries.size());
    putCodes(page, codes, dictionary.getBitWidth());
    return dictionary;
  }

  private static void putCodes(ByteBuffer page, int[] codes, int bitWidth) {
    page.put((byte) bitWidth);
    int runCount = 1;
    for (int index = 1; index < codes.length; index++) {
      runCount += codes[index] == codes[index - 1] ? 0 : 1;
    }
    if (runCount > codes.length / MIN_RUN_LENGTH) {
      Pages.putPacked(page, codes, codes.length, bitWidth);
      return;
    }
    int start = 0;
    for (int index = 1; index <= codes.length; index++) {
      if (index == codes.length || codes[index] != codes[start]) {
        Pages.putRun(page, codes[start], index - start, bitWidth);
        start = index;
      }
    }
  }

  private static void putBooleans(ByteBuffer page, long[] values, int count) {
    byte[] bits = new byte[Math.ceilDiv(count, Byte.SIZE)];
    for (int index = 0; index < count; index++) {
      bits[index / Byte.SIZE] |= (byte) ((values[index] == 0 ? 0 : 1) << (index % Byte.SIZE));
    }
    page.put(bits);
  }

  private static Dictionary createDictionary(ColumnType type, long[] entries, int count) {
    ByteBuffer content = Pages.allocateBuffer((long) Long.BYTES * count);
    content.asLongBuffer().put(entries, 0, count);
    return new Dictionary(count, content, summarizeNumbers(type, entries, count));
  }

  private static Dictionary createDictionary(List<String> strings) {
    var entries = new ArrayList<byte[]>();
    strings.forEach(string -> entries.add(string.getBytes(UTF_8)));
    ByteBuffer content =
        Pages.allocateBuffer(entries.stream().mapToLong(each -> Integer.BYTES + each.length).sum());
    entries.forEach(entry -> content.putInt(entry.length).put(entry));
    byte[] min = entries.stream().min(Arrays::compareUnsigned).orElseThrow();
    byte[] max = entries.stream().max(Arrays::compareUnsigned).orElseThrow();
    return new Dictionary(
        entries.size(),
        content,
        Math.max(min.length, max.length) > MAX_STATISTIC_BYTE_COUNT
            ? new Statistics()
            : new Statistics().setMin_value(min).setMax_value(max));
  }

  /** Floats must be finite. Parquet wants -0 for a minimum of zero, and +0 for such a maximum. */
  private static Statistics summarizeNumbers(ColumnType type, long[] values, int count) {
    ByteBuffer min = Pages.allocateBuffer(Long.BYTES);
    ByteBuffer max = Pages.allocateBuffer(Long.BYTES);
    if (type == ColumnType.FLOAT64) {
      double least = Double.POSITIVE_INFINITY;
      double greatest = Double.NEGATIVE_INFINITY;
      for (int index = 0; index < count; index++) {
        least = Math.min(least, Double.longBitsToDouble(values[index]));
        greatest = Math.max(greatest, Double.longBitsToDouble(values[index]));
      }
      min.putDouble(least == 0 ? -0.0 : least);
      max.putDouble(greatest + 0.0);
    } else {
      min.putLong(Arrays.stream(values, 0, count).min().orElseThrow());
      max.putLong(Arrays.stream(values, 0, count).max().orElseThrow());
    }
    return new Statistics().setMin_value(min.array()).setMax_value(max.array());
  }

  private static ColumnChunk finishChunk(
      @Nullable Dictionary dictionary, ByteBuffer page, int rowCount, Statistics statistics) {
    byte[] entries = dictionary == null ? new byte[0] : dictionary.content().array();
    byte[] dictionaryHeader =
        dictionary == null
            ? new byte[0]
            : Pages.encodeDictionaryHeader(dictionary.entryCount(), entries.length);
    byte[] header =
        Pages.encodeDataHeader(
            rowCount,
            dictionary == null ? Encoding.PLAIN : Encoding.RLE_DICTIONARY,
            page.position(),
            page.position());
    int dictionaryByteCount = dictionaryHeader.length + entries.length;
    byte[] bytes =
        Pages.allocateBuffer((long) dictionaryByteCount + header.length + page.position())
            .put(dictionaryHeader)
            .put(entries)
            .put(header)
            .put(page.flip())
            .array();
    return new ColumnChunk(
        bytes, new ColumnChunk.Description(bytes.length, dictionaryByteCount, false, statistics));
  }
}
