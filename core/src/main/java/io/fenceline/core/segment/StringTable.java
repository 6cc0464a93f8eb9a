package io.fenceline.core.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.record.KeyOrder;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** An immutable array of strings, read in place: count + 1 offsets, then the UTF-8 bytes. */
public record StringTable(MemorySegment memory) {

  public static final long TOO_LONG_TO_PACK = -1;

  public static StringTable encode(String[] strings) {
    byte[][] encoded = new byte[strings.length][];
    int[] offsets = new int[strings.length + 1];
    offsets[0] = Integer.BYTES * offsets.length;
    for (int index = 0; index < strings.length; index++) {
      encoded[index] = strings[index].getBytes(UTF_8);
      offsets[index + 1] = Math.addExact(offsets[index], encoded[index].length);
    }
    ByteBuffer buffer = ByteBuffer.allocate(offsets[strings.length]).order(ByteOrder.LITTLE_ENDIAN);
    buffer.asIntBuffer().put(offsets);
    for (int index = 0; index < strings.length; index++) {
      buffer.put(offsets[index], encoded[index]);
    }
    return new StringTable(MemorySegment.ofArray(buffer.array()));
  }

  public int size() {
    // No allocation may follow from an offset that is out of bounds, as in a damaged mapping.
    return (int) Objects.checkIndex(getOffset(0), memory.byteSize() + 1) / Integer.BYTES - 1;
  }

  public String getString(int index) {
    int start = getOffset(index);
    int length = getOffset(index + 1) - start;
    Objects.checkFromToIndex(start, start + length, memory.byteSize());
    byte[] bytes = new byte[length];
    MemorySegment.copy(memory, JAVA_BYTE, start, bytes, 0, length);
    return new String(bytes, UTF_8);
  }

  /** Returns a number that identifies a string of at most 7 bytes, or {@link #TOO_LONG_TO_PACK}. */
  public long packString(int index) {
    int end = getOffset(index + 1);
    int length = end - getOffset(index);
    if (length >= Long.BYTES) {
      return TOO_LONG_TO_PACK;
    }
    // At least two offsets precede the bytes, so the word that ends with the string is in bounds.
    long word = memory.get(JAVA_LONG_UNALIGNED, end - (long) Long.BYTES);
    return (word & ~(-1L >>> (Byte.SIZE * length))) | length;
  }

  int getByteCount(int index) {
    return getOffset(index + 1) - getOffset(index);
  }

  public String[] toArray() {
    String[] strings = new String[size()];
    Arrays.setAll(strings, this::getString);
    return strings;
  }

  /** Returns the index of {@code string} in a table that is sorted by {@link KeyOrder}, or -1. */
  public int findIndex(String string) {
    int index =
        BinarySearch.findFirst(0, size(), each -> KeyOrder.compare(getString(each), string) >= 0);
    return index < size() && getString(index).equals(string) ? index : -1;
  }

  /** Returns the {@link #findIndex} of each of {@code strings} that the table has. */
  public BitSet findIndexes(List<String> strings) {
    var indexes = new BitSet();
    strings.stream().mapToInt(this::findIndex).filter(index -> index >= 0).forEach(indexes::set);
    return indexes;
  }

  /** Returns a hash of a string's bytes, which is equal in every table and process. */
  public int hashString(int index) {
    int hash = 0;
    for (int offset = getOffset(index), end = getOffset(index + 1); offset < end; offset++) {
      hash = 31 * hash + memory.get(JAVA_BYTE, offset);
    }
    return hash;
  }

  /** Returns a table of the strings at {@code indexes}. */
  public StringTable selectStrings(int[] indexes) {
    int[] offsets = new int[indexes.length + 1];
    offsets[0] = Integer.BYTES * offsets.length;
    for (int index = 0; index < indexes.length; index++) {
      offsets[index + 1] =
          offsets[index] + getOffset(indexes[index] + 1) - getOffset(indexes[index]);
    }
    byte[] bytes = new byte[offsets[indexes.length]];
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().put(offsets);
    for (int index = 0; index < indexes.length; index++) {
      int length = offsets[index + 1] - offsets[index];
      MemorySegment.copy(
          memory, JAVA_BYTE, getOffset(indexes[index]), bytes, offsets[index], length);
    }
    return new StringTable(MemorySegment.ofArray(bytes));
  }

  /**
   * Returns the union of two tables that are sorted by {@link KeyOrder}, and writes the new index
   * of each of their strings to {@code indexes} and {@code otherIndexes}.
   */
  public StringTable mergeSorted(StringTable other, int[] indexes, int[] otherIndexes) {
    return StringTableMerger.mergeTables(this, indexes, other, otherIndexes);
  }

  public boolean hasSameStrings(StringTable other) {
    return memory.mismatch(other.memory) < 0;
  }

  private int getOffset(int index) {
    return memory.getAtIndex(JAVA_INT_UNALIGNED, index);
  }
}
