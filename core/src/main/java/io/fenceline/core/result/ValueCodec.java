package io.fenceline.core.result;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Encodes one column of a chunk without its nulls: as codes in a dictionary, as fractions, with
 * short exponents, or as it is. See docs/formats/result.md. Not thread-safe.
 */
final class ValueCodec {
  /** The rows of a chunk, which is the unit that a reader fetches and verifies. */
  static final int CHUNK_ROW_COUNT = 256;

  /** No encoding adds more to the size of the raw values. */
  static final int MAX_OVERHEAD_BYTE_COUNT = 1 + CHUNK_ROW_COUNT / Byte.SIZE;

  private static final long NULL_BITS = Double.doubleToRawLongBits(Double.NaN);
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int RAW = 0;
  private static final int FRACTIONS = 1;
  private static final int DICTIONARY = 2;
  private static final int NARROW = 3;
  private static final int HAS_NULLS = 4;

  /** Fewer values would hardly pay for a header. */
  private static final int MIN_PACKED_COUNT = 4;

  /** A dictionary is abandoned if this many first values all differ. */
  private static final int SAMPLE_COUNT = 24;

  private static final int SLOT_COUNT = 256;

  private final double[] values;
  private final int[] integers;
  private final long[] dictionary;
  private final byte[] bitmap = new byte[CHUNK_ROW_COUNT / Byte.SIZE];

  /** A hash table of one more than each dictionary entry's index. */
  private final byte[] slots = new byte[SLOT_COUNT];

  /** Creates a codec for the chunks of a window with {@code rowCount} rows. */
  ValueCodec(int rowCount) {
    values = new double[Math.min(rowCount, CHUNK_ROW_COUNT)];
    integers = new int[values.length];
    dictionary = new long[values.length / 4 + 1];
  }

  void encodeColumn(double[] column, int firstRow, int rowCount, ByteBuffer buffer) {
    int count = removeNulls(column, firstRow, rowCount);
    int tagOffset = buffer.position();
    buffer.position(tagOffset + 1);
    if (count < rowCount) {
      buffer.put(bitmap, 0, Math.ceilDiv(rowCount, Byte.SIZE));
    }
    int encoding = RAW;
    if (count >= MIN_PACKED_COUNT && writeDictionary(count, buffer)) {
      encoding = DICTIONARY;
    } else if (count >= MIN_PACKED_COUNT && writeFractions(count, buffer)) {
      encoding = FRACTIONS;
    } else if (NarrowFloats.writeValues(values, count, integers, buffer)) {
      encoding = NARROW;
    } else {
      buffer.asDoubleBuffer().put(values, 0, count);
      buffer.position(buffer.position() + count * Double.BYTES);
    }
    buffer.put(tagOffset, (byte) (encoding | (count < rowCount ? HAS_NULLS : 0)));
  }

  void decodeColumn(ByteBuffer buffer, double[] column, int firstRow, int rowCount) {
    int tag = buffer.get();
    if ((tag & HAS_NULLS) == 0) {
      readValues(tag, buffer, column, firstRow, rowCount);
      return;
    }
    int bitmapByteCount = Math.ceilDiv(rowCount, Byte.SIZE);
    readValues(tag & ~HAS_NULLS, buffer, values, 0, readBitmap(buffer, rowCount));
    Arrays.fill(column, firstRow, firstRow + rowCount, Double.NaN);
    int position = 0;
    for (int index = 0; index < bitmapByteCount; index++) {
      for (int bits = bitmap[index] & 0xFF; bits != 0; bits &= bits - 1) {
        column[firstRow + index * Byte.SIZE + Integer.numberOfTrailingZeros(bits)] =
            values[position++];
      }
    }
  }

  /** Advances {@code buffer} past a column, without decoding its values. */
  void skipColumn(ByteBuffer buffer, int rowCount) {
    int tag = buffer.get();
    int count = (tag & HAS_NULLS) == 0 ? rowCount : readBitmap(buffer, rowCount);
    int encoding = tag & ~HAS_NULLS;
    if (encoding == RAW) {
      buffer.position(buffer.position() + count * Double.BYTES);
      return;
    }
    if (encoding == NARROW) {
      NarrowFloats.skipValues(buffer, count);
      return;
    }
    int headerByteCount = encoding == FRACTIONS ? 2 * Integer.BYTES : buffer.get() * Long.BYTES;
    int width = buffer.position(buffer.position() + headerByteCount).get();
    buffer.position(buffer.position() + Math.ceilDiv(count * width, Integer.SIZE) * Integer.BYTES);
  }

  /** Fills {@code bitmap}, and returns the count of the values that are not null. */
  private int readBitmap(ByteBuffer buffer, int rowCount) {
    int bitmapByteCount = Math.ceilDiv(rowCount, Byte.SIZE);
    buffer.get(bitmap, 0, bitmapByteCount);
    int count = 0;
    for (int index = 0; index < bitmapByteCount; index++) {
      count += Integer.bitCount(bitmap[index] & 0xFF);
    }
    return count;
  }

  /** Fills {@code values}, and also {@code bitmap} if there is a null. Returns the value count. */
  private int removeNulls(double[] column, int firstRow, int rowCount) {
    int firstNull = 0;
    while (firstNull < rowCount && !Double.isNaN(column[firstRow + firstNull])) {
      firstNull++;
    }
    if (firstNull == rowCount) {
      System.arraycopy(column, firstRow, values, 0, rowCount);
      return rowCount;
    }
    int count = 0;
    for (int start = 0; start < rowCount; start += Long.SIZE) {
      long bits =
          compactValues(column, firstRow + start, Math.min(Long.SIZE, rowCount - start), count);
      WORDS.set(bitmap, start / Byte.SIZE, bits);
      count += Long.bitCount(bits);
    }
    return count;
  }

  /** Copies up to 64 rows without their nulls to {@code values}, and returns their bitmap. */
  private long compactValues(double[] column, int firstRow, int rowCount, int firstIndex) {
    double[] target = values;
    long bits = 0;
    int index = firstIndex;
    for (int row = 0; row < rowCount; row++) {
      double value = column[firstRow + row];
      long difference = Double.doubleToRawLongBits(value) ^ NULL_BITS;
      long isValue = (difference | -difference) >>> (Long.SIZE - 1);
      bits |= isValue << row;
      target[index] = value;
      index += (int) isValue;
    }
    return bits;
  }

  private boolean writeDictionary(int count, ByteBuffer buffer) {
    Arrays.fill(slots, (byte) 0);
    int entryCount = 0;
    for (int index = 0; index < count; index++) {
      long bits = Double.doubleToRawLongBits(values[index]);
      int slot = (int) HashCommon.mix(bits) & (SLOT_COUNT - 1);
      while (slots[slot] != 0 && dictionary[slots[slot] - 1] != bits) {
        slot = (slot + 1) % SLOT_COUNT;
      }
      if (slots[slot] == 0) {
        if (entryCount > count / 4 || (entryCount == SAMPLE_COUNT && index == SAMPLE_COUNT)) {
          return false;
        }
        dictionary[entryCount++] = bits;
        slots[slot] = (byte) entryCount;
      }
      integers[index] = slots[slot] - 1;
    }
    buffer.put((byte) entryCount);
    for (int index = 0; index < entryCount; index++) {
      buffer.putLong(dictionary[index]);
    }
    packIntegers(count, 0, entryCount - 1, buffer);
    return true;
  }

  private boolean writeFractions(int count, ByteBuffer buffer) {
    int denominator = Fractions.findNumerators(values, count, integers);
    if (denominator == 0) {
      return false;
    }
    int min = integers[0];
    int max = integers[0];
    for (int index = 1; index < count; index++) {
      min = Math.min(min, integers[index]);
      max = Math.max(max, integers[index]);
    }
    packIntegers(count, min, max, buffer.putInt(denominator).putInt(min));
    return true;
  }

  private void readValues(int encoding, ByteBuffer buffer, double[] target, int offset, int count) {
    if (encoding == RAW) {
      buffer.asDoubleBuffer().get(target, offset, count);
      buffer.position(buffer.position() + count * Double.BYTES);
    } else if (encoding == NARROW) {
      NarrowFloats.readValues(buffer, target, offset, count);
    } else if (encoding == FRACTIONS) {
      double denominator = buffer.getInt();
      unpackIntegers(count, buffer.getInt(), buffer);
      for (int index = 0; index < count; index++) {
        target[offset + index] = integers[index] / denominator;
      }
    } else {
      int entryCount = buffer.get();
      for (int index = 0; index < entryCount; index++) {
        dictionary[index] = buffer.getLong();
      }
      unpackIntegers(count, 0, buffer);
      for (int index = 0; index < count; index++) {
        target[offset + index] = Double.longBitsToDouble(dictionary[integers[index]]);
      }
    }
  }

  /** Writes a width, and each integer's excess over {@code min} in that many bits. */
  private void packIntegers(int count, int min, int max, ByteBuffer buffer) {
    int width = Integer.SIZE - Integer.numberOfLeadingZeros(max - min);
    buffer.put((byte) width);
    long bits = 0;
    int bitCount = 0;
    for (int index = 0; index < count; index++) {
      bits |= Integer.toUnsignedLong(integers[index] - min) << bitCount;
      bitCount += width;
      if (bitCount >= Integer.SIZE) {
        buffer.putInt((int) bits);
        bits >>>= Integer.SIZE;
        bitCount -= Integer.SIZE;
      }
    }
    if (bitCount > 0) {
      buffer.putInt((int) bits);
    }
  }

  private void unpackIntegers(int count, int min, ByteBuffer buffer) {
    int width = buffer.get();
    long mask = (1L << width) - 1;
    long bits = 0;
    int bitCount = 0;
    for (int index = 0; index < count; index++) {
      if (bitCount < width) {
        bits |= Integer.toUnsignedLong(buffer.getInt()) << bitCount;
        bitCount += Integer.SIZE;
      }
      integers[index] = min + (int) (bits & mask);
      bits >>>= width;
      bitCount -= width;
    }
  }
}
