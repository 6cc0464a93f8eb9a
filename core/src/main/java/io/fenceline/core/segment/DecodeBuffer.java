package io.fenceline.core.segment;

/** One thread's working memory for {@link SegmentColumn#readNumbers}. */
public final class DecodeBuffer {
  public static final int ROW_COUNT = 2048;

  final short[] shorts = new short[ROW_COUNT];
  final int[] ints = new int[ROW_COUNT];
  final long[] longs = new long[ROW_COUNT];
}
