package io.fenceline.gateway.parquet;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;

/** The headers of Parquet pages, and their hybrid of run-length encoding and bit packing. */
final class Pages {
  /** A run's header and value. */
  static final int MAX_RUN_BYTE_COUNT = 5 + Integer.BYTES;

  private Pages() {}

  static ByteBuffer allocateBuffer(long byteCount) {
    return ByteBuffer.allocate(Math.toIntExact(byteCount)).order(ByteOrder.LITTLE_ENDIAN);
  }

  static byte[] encodeDataHeader(
      int rowCount, Encoding encoding, int contentByteCount, int storedByteCount) {
    return encodeHeader(
        new PageHeader(PageType.DATA_PAGE, contentByteCount, storedByteCount)
            .setData_page_header(
                new DataPageHeader(rowCount, encoding, Encoding.RLE, Encoding.RLE)));
  }

  static byte[] encodeDictionaryHeader(int entryCount, int byteCount) {
    return encodeHeader(
        new PageHeader(PageType.DICTIONARY_PAGE, byteCount, byteCount)
            .setDictionary_page_header(new DictionaryPageHeader(entryCount, Encoding.PLAIN)));
  }

  private static byte[] encodeHeader(PageHeader header) {
    var output = new ByteArrayOutputStream();
    try {
      Util.writePageHeader(header, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  /** Returns the most bytes that {@link #putDefinitionLevels} writes. */
  static int countMaxLevelBytes(int rowCount) {
    return Integer.BYTES + MAX_RUN_BYTE_COUNT + Math.ceilDiv(rowCount, Byte.SIZE);
  }

  /** {@code validity} has a bit for each row, lowest first, which is 0 for a null. */
  static void putDefinitionLevels(ByteBuffer page, int rowCount, int nullCount, byte[] validity) {
    int start = page.position() + Integer.BYTES;
    page.position(start);
    if (nullCount == 0) {
      putRun(page, 1, rowCount, 1);
    } else {
      putVarint(page, validity.length << 1 | 1);
      page.put(validity);
    }
    page.putInt(start - Integer.BYTES, page.position() - start);
  }

  static void putRun(ByteBuffer page, int value, int length, int bitWidth) {
    putVarint(page, length << 1);
    for (int shift = 0; shift < bitWidth; shift += Byte.SIZE) {
      page.put((byte) (value >>> shift));
    }
  }

  /** Packs the first {@code count} of {@code values}, and zeros up to a multiple of 8. */
  static void putPacked(ByteBuffer page, int[] values, int count, int bitWidth) {
    int groupCount = Math.ceilDiv(count, Byte.SIZE);
    putVarint(page, groupCount << 1 | 1);
    long bits = 0;
    int bitCount = 0;
    for (int index = 0; index < groupCount * Byte.SIZE; index++) {
      bits |= (index < count ? (long) values[index] : 0) << bitCount;
      bitCount += bitWidth;
      if (bitCount >= Integer.SIZE) {
        page.putInt((int) bits);
        bits >>>= Integer.SIZE;
        bitCount -= Integer.SIZE;
      }
    }
    for (; bitCount > 0; bitCount -= Byte.SIZE, bits >>>= Byte.SIZE) {
      page.put((byte) bits);
    }
  }

  private static void putVarint(ByteBuffer page, int value) {
    int rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      page.put((byte) (rest | 0x80));
    }
    page.put((byte) rest);
  }
}
