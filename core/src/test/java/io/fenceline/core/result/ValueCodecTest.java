package io.fenceline.core.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ValueCodecTest {
  enum Shape {
    RANDOM(58, SplittableRandom::nextDouble),
    GAUSSIAN(59, random -> 1e-4 * random.nextGaussian()),
    WITH_OUTLIERS(
        65,
        random ->
            random.nextInt(10) > 0
                ? random.nextGaussian()
                : new double[] {0, -Double.MIN_VALUE, Double.MAX_VALUE, Double.NEGATIVE_INFINITY}
                    [random.nextInt(4)]),
    SUBNORMAL(58, random -> Double.longBitsToDouble(random.nextLong() >>> 10)),
    ANY_BITS(65, random -> Double.longBitsToDouble(random.nextLong())),
    EXTREMES(
        6,
        random ->
            new double[] {-0.0, 0, Double.MIN_VALUE, Double.MAX_VALUE, Double.NEGATIVE_INFINITY}
                [random.nextInt(5)]),
    RANKS(15, random -> random.nextInt(2, 2 * 7_919 + 1) / 2.0 / 7_919),
    FLAGS(2, random -> random.nextInt(2)),
    CONSTANT(1, _ -> Math.PI),
    SECTOR_MEANS(8, random -> Math.sqrt(2 + random.nextInt(11))),
    CENTS(18, random -> random.nextInt(-50_000, 50_000) / 100.0),
    INTEGERS(33, SplittableRandom::nextInt),
    LARGE_INTEGERS(65, random -> (double) (random.nextLong() >> 28)),
    MOSTLY_RANKS(65, random -> random.nextInt(100) == 0 ? Math.E : random.nextInt(1_000) / 999.0),
    SPARSE(10, random -> random.nextInt(20) == 0 ? random.nextDouble() : Double.NaN),
    NULLS(2, _ -> Double.NaN);

    private final int maxBitsPerValue;

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    private final ToDoubleFunction<SplittableRandom> generator;

    Shape(int maxBitsPerValue, ToDoubleFunction<SplittableRandom> generator) {
      this.maxBitsPerValue = maxBitsPerValue;
      this.generator = generator;
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @EnumSource
  void keepsEveryBitAtEachLengthAndShareOfNulls(Shape shape) {
    for (int rowCount = 1; rowCount <= ValueCodec.CHUNK_ROW_COUNT; rowCount++) {
      for (double nullFraction : new double[] {0, 0.02, 0.7}) {
        double[] expected = generateValues(shape, rowCount, nullFraction);
        double[] actual = new double[rowCount];
        ByteBuffer buffer = encodeValues(expected);

        new ValueCodec(rowCount).decodeColumn(buffer, actual, 0, rowCount);

        assertThat(toBits(actual)).isEqualTo(toBits(expected));
        assertThat(buffer.hasRemaining()).isFalse();
        new ValueCodec(rowCount).skipColumn(buffer.rewind(), rowCount);
        assertThat(buffer.hasRemaining()).isFalse();
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void compressesAChunk(Shape shape) {
    ByteBuffer buffer = encodeValues(generateValues(shape, ValueCodec.CHUNK_ROW_COUNT, 0));

    assertThat(buffer.limit() * Byte.SIZE)
        .isLessThanOrEqualTo(shape.maxBitsPerValue * ValueCodec.CHUNK_ROW_COUNT);
  }

  private double[] generateValues(Shape shape, int rowCount, double nullFraction) {
    return DoubleStream.generate(() ->
            random.nextDouble() < nullFraction ? Double.NaN : shape.generator.applyAsDouble(random))
        .limit(rowCount)
        .toArray();
  }

  private static ByteBuffer encodeValues(double[] values) {
    ByteBuffer buffer =
        ResultIndex.wrapBytes(
            new byte[values.length * Double.BYTES + ValueCodec.MAX_OVERHEAD_BYTE_COUNT]);
    new ValueCodec(values.length).encodeColumn(values, 0, values.length, buffer);
    // A blob's last column has no byte after it.
    return ResultIndex.wrapBytes(new byte[buffer.position()]).put(buffer.flip()).flip();
  }

  private static long[] toBits(double[] values) {
    return DoubleStream.of(values).mapToLong(Double::doubleToRawLongBits).toArray();
  }
}
