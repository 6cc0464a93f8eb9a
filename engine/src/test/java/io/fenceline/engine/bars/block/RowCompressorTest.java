package io.fenceline.engine.bars.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.NativeRows;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowCompressorTest {
  private static final int BAR_COUNT = 3;
  private static final int SEED_COUNT = 300;
  private static final double UNTOUCHED = -1;

  @Test
  void readsTheMappedKeysOfANativeBlockAndNullForOtherSlots() {
    int compressedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      double[][] rows = generateRows(random, random.nextInt(20, 400));
      int[] slotsByKey = new int[rows[0].length];
      int slotCount = 0;
      for (int key = 0; key < slotsByKey.length; key++) {
        // In every other case, the source also has keys that the block lacks.
        slotCount += seed % 2 == 0 && random.nextInt(10) == 0 ? 1 : 0;
        slotsByKey[key] = random.nextInt(3) == 0 ? slotCount++ : SlotMap.NO_SLOT;
      }
      var map = new SlotMap(slotsByKey);
      var partitions = buildNativeBlock(rows).selectPartitions(KeyBucket.ALL);
      var series = new BlockSeries(slotCount, new RowCompressor(slotCount));
      series.addBlock(partitions, _ -> map, new StringDictionary());

      for (int bar = 0; bar < BAR_COUNT; bar++) {
        double[] expected = new double[slotCount + seed % 3];
        Arrays.fill(expected, UNTOUCHED);
        double[] actual = expected.clone();
        Arrays.fill(expected, 0, slotCount, Double.NaN);
        for (int key : map.keys) {
          expected[slotsByKey[key]] = rows[bar][key];
        }

        series.readBar(bar, actual);

        assertThat(actual).as("seed=%s, bar=%s", seed, bar).isEqualTo(expected);
        BlockPartition block = partitions.getFirst();
        compressedCount += RowCompressor.isApplicable(block, map) && block.isDense(bar) ? 1 : 0;
      }
    }
    assertThat(compressedCount > SEED_COUNT).isEqualTo(Lanes.IS_WIDE);
  }

  @Test
  void decodesTheSelectedValuesOfAPackedRow() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      int[] codes = random.ints(random.nextInt(2, 200)).toArray();
      int start = random.nextInt(codes.length - 1);
      codes[start] = Integer.MIN_VALUE;
      int length = codes.length - start;
      long[] bits = random.longs(Math.ceilDiv(length, Long.SIZE)).toArray();
      var section =
          new RowSection(
              Arena.ofAuto().allocateFrom(ValueLayout.JAVA_INT, codes),
              MemorySegment.NULL,
              100,
              length);
      double[] actual = new double[length + NativeRows.SPARE_COUNT];

      section.compressValues(start, length, bits, new int[actual.length], actual);

      double[] expected =
          BitSet.valueOf(bits).get(0, length).stream()
              .mapToDouble(index -> section.getValue(start + index))
              .toArray();
      assertThat(Arrays.copyOf(actual, expected.length)).as("seed=%s", seed).isEqualTo(expected);
    }
  }

  private static double[][] generateRows(SplittableRandom random, int keyCount) {
    double[][] rows = new double[BAR_COUNT][keyCount];
    for (double[] row : rows) {
      Arrays.setAll(row, _ -> random.nextInt(100_000) / 100.0);
      random.ints(keyCount / 20, 0, keyCount).forEach(key -> row[key] = Double.NaN);
    }
    return rows;
  }

  private static BarBlock buildNativeBlock(double[][] rows) {
    String[] keys =
        IntStream.range(0, rows[0].length).mapToObj("K%03d"::formatted).toArray(String[]::new);
    var builder = new ColumnBuilder(keys, 0, rows.length, 0, false);
    Arrays.stream(rows).forEach(builder::addRow);
    BarBlock block = builder.build();
    return BarBlock.fromMemory(
        Arena.ofAuto().allocate(block.getByteCount(), Long.BYTES).copyFrom(block.getMemory()));
  }
}
