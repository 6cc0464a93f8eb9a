package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Copies the elements of a row in native memory whose bit in {@code words} is set. A method returns
 * their number, and needs {@link #SPARE_COUNT} further elements in {@code result}.
 */
public final class NativeRows {
  public static final int SPARE_COUNT = 2 * Lanes.MAX_COUNT;

  private static final VectorSpecies<Integer> INTS = SPECIES.withLanes(int.class);

  private NativeRows() {}

  public static int compressDoubles(
      MemorySegment memory, long offset, int length, long[] words, double[] result) {
    int count = 0;
    int index = 0;
    for (; index <= length - SPECIES.length(); index += SPECIES.length()) {
      long bits = (words[index >>> 6] >>> index) & ((1L << SPECIES.length()) - 1);
      DoubleVector.fromMemorySegment(
              SPECIES, memory, offset + (long) Double.BYTES * index, ByteOrder.nativeOrder())
          .compress(VectorMask.fromLong(SPECIES, bits))
          .intoArray(result, count);
      count += Long.bitCount(bits);
    }
    for (; index < length; index++) {
      result[count] = memory.get(JAVA_DOUBLE_UNALIGNED, offset + (long) Double.BYTES * index);
      count += (int) (words[index >>> 6] >>> index) & 1;
    }
    return count;
  }

  public static int compressInts(
      MemorySegment memory, long offset, int length, long[] words, int[] result) {
    int count = 0;
    int index = 0;
    for (; index <= length - INTS.length(); index += INTS.length()) {
      long bits = (words[index >>> 6] >>> index) & ((1L << INTS.length()) - 1);
      IntVector.fromMemorySegment(
              INTS, memory, offset + (long) Integer.BYTES * index, ByteOrder.nativeOrder())
          .compress(VectorMask.fromLong(INTS, bits))
          .intoArray(result, count);
      count += Long.bitCount(bits);
    }
    for (; index < length; index++) {
      result[count] = memory.get(JAVA_INT_UNALIGNED, offset + (long) Integer.BYTES * index);
      count += (int) (words[index >>> 6] >>> index) & 1;
    }
    return count;
  }
}
