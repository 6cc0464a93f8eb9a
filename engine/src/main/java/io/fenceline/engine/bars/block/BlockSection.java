package io.fenceline.engine.bars.block;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A section of a block, indexed by element. Unlike a {@link MemorySegment}, a buffer reads the heap
 * and native memory without a virtual call.
 */
final class BlockSection {
  private static final VarHandle INTS =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final MemorySegment memory;
  private final ByteBuffer bytes;

  BlockSection(MemorySegment memory) {
    this.memory = memory;
    bytes = memory.asByteBuffer();
  }

  int getIntCount() {
    return bytes.capacity() / Integer.BYTES;
  }

  int getInt(int index) {
    return (int) INTS.get(bytes, Integer.BYTES * index);
  }

  void setInt(int index, int value) {
    INTS.set(bytes, Integer.BYTES * index, value);
  }

  void readInts(int index, int[] target, int count) {
    MemorySegment.copy(memory, JAVA_INT_UNALIGNED, (long) Integer.BYTES * index, target, 0, count);
  }

  long getLong(int index) {
    return (long) LONGS.get(bytes, Long.BYTES * index);
  }

  void setLong(int index, long value) {
    LONGS.set(bytes, Long.BYTES * index, value);
  }

  double getDouble(int index) {
    return Double.longBitsToDouble(getLong(index));
  }

  void writeDoubles(int index, double[] source, int count) {
    writeDoubles(index, source, 0, count);
  }

  void writeDoubles(int index, double[] source, int sourceIndex, int count) {
    MemorySegment.copy(
        source, sourceIndex, memory, JAVA_DOUBLE_UNALIGNED, (long) Double.BYTES * index, count);
  }

  /** Copies the element {@code index + sourceIndexes[i]} to {@code target[targetIndexes[i]]}. */
  void gatherDoubles(int index, int[] sourceIndexes, double[] target, int[] targetIndexes) {
    for (int each = 0; each < sourceIndexes.length; each++) {
      target[targetIndexes[each]] = getDouble(index + sourceIndexes[each]);
    }
  }

  void readDoubles(int index, double[] target, int targetIndex, int count) {
    MemorySegment.copy(
        memory, JAVA_DOUBLE_UNALIGNED, (long) Double.BYTES * index, target, targetIndex, count);
  }
}
