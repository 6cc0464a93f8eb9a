package io.fenceline.engine.bars.block;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A section of a block's array, indexed by element. Unlike a {@link MemorySegment}, it needs no
 * check for the kind and the scope of its memory in each access.
 */
final class BlockSection {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private final int offset;
  private final int byteCount;

  /** Wraps {@code section}, which is a slice of a segment of {@code bytes}. */
  BlockSection(byte[] bytes, MemorySegment section) {
    this.bytes = bytes;
    offset = (int) section.address();
    byteCount = (int) section.byteSize();
  }

  int getIntCount() {
    return byteCount / Integer.BYTES;
  }

  int getInt(int index) {
    return (int) INTS.get(bytes, offset + Integer.BYTES * index);
  }

  void setInt(int index, int value) {
    INTS.set(bytes, offset + Integer.BYTES * index, value);
  }

  long getLong(int index) {
    return (long) LONGS.get(bytes, offset + Long.BYTES * index);
  }

  void setLong(int index, long value) {
    LONGS.set(bytes, offset + Long.BYTES * index, value);
  }

  double getDouble(int index) {
    return Double.longBitsToDouble(getLong(index));
  }

  void fillWithNulls(int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      setLong(index, Double.doubleToRawLongBits(Double.NaN));
    }
  }

  void writeDoubles(int index, double[] source, int count) {
    MemorySegment.copy(
        source,
        0,
        MemorySegment.ofArray(bytes),
        JAVA_DOUBLE_UNALIGNED,
        offset + (long) Double.BYTES * index,
        count);
  }

  /** Copies the element {@code index + sourceIndexes[i]} to {@code target[targetIndexes[i]]}. */
  void gatherDoubles(int index, int[] sourceIndexes, double[] target, int[] targetIndexes) {
    for (int each = 0; each < sourceIndexes.length; each++) {
      target[targetIndexes[each]] = getDouble(index + sourceIndexes[each]);
    }
  }

  void readDoubles(int index, double[] target, int targetIndex, int count) {
    MemorySegment.copy(
        MemorySegment.ofArray(bytes),
        JAVA_DOUBLE_UNALIGNED,
        offset + (long) Double.BYTES * index,
        target,
        targetIndex,
        count);
  }
}
