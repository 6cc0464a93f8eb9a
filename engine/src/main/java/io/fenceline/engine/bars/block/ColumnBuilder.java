package io.fenceline.engine.bars.block;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.StringTable;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Collects a column's rows and revisions in step order, and encodes them as a block. Not
 * thread-safe.
 */
public final class ColumnBuilder {
  /** Stays below the limit of a message. */
  public static final long MAX_BYTE_COUNT = 96 << 20;

  private static final int REVISION_BYTE_COUNT = Integer.BYTES + Double.BYTES;

  private final String[] keys;
  private final long firstStep;
  private final boolean isCumulative;
  private final int bitmapLength;
  private final RevisionEncoder revisions;
  private final List<double[]> rows = new ArrayList<>();
  private final IntArrayList rowStarts = IntArrayList.of(0);

  private final KeyUsage usage;

  /** In a cumulative block, the previous row. */
  private final double[] baseRow;

  private final int[] differingKeys;

  /**
   * Starts a block of {@code stepCount} steps.
   *
   * @param retention the greatest age of a revised bar
   * @param isCumulative whether to store a row as its differences from the previous one
   */
  public ColumnBuilder(
      String[] keys, long firstStep, int stepCount, int retention, boolean isCumulative) {
    this.keys = keys;
    this.firstStep = firstStep;
    this.isCumulative = isCumulative;
    bitmapLength = Math.ceilDiv(keys.length, Long.SIZE);
    revisions = new RevisionEncoder(retention, stepCount);
    usage = new KeyUsage(keys.length);
    baseRow = new double[keys.length];
    Arrays.fill(baseRow, Double.NaN);
    differingKeys = new int[keys.length];
  }

  /** Appends the first release of the next step. Elements past the keys are ignored. */
  public void addRow(double[] row) {
    int count = isCumulative ? listDifferences(row) : listValues(row);
    if (rows.size() % KeyUsage.SPAN_STEP_COUNT == 0) {
      // A cumulative row lists only its changes.
      usage.addRow(row);
    }
    for (int index = 0; index < count; index++) {
      usage.addValue(differingKeys[index], row[differingKeys[index]]);
    }
    boolean isDense =
        !isCumulative && count > 0 && RowEncoder.prefersDenseRow(bitmapLength + count, keys.length);
    rows.add(isDense ? Arrays.copyOf(row, keys.length) : encodeSparseRow(row, count));
    rowStarts.add(rowStarts.topInt() + rows.getLast().length);
    if (rows.size() % KeyUsage.SPAN_STEP_COUNT == 0) {
      usage.finishSpan();
    }
    long byteCount =
        (long) Double.BYTES * rowStarts.topInt()
            + (long) REVISION_BYTE_COUNT * revisions.getRevisionCount();
    if (byteCount > MAX_BYTE_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "A column of keyCount=%d exceeds %d bytes after %d steps"
              .formatted(keys.length, MAX_BYTE_COUNT, rows.size()));
    }
  }

  /** Adds a revision at the step of the next row. */
  public void addRevision(long bar, int slot, double value) {
    usage.addValue(slot, value);
    revisions.addRevision(slot, (int) (bar - firstStep), rows.size(), value);
  }

  public BarBlock build() {
    usage.finishSpan();
    var content =
        new BlockContent(
            firstStep,
            isCumulative,
            BlockKeys.of(StringTable.encode(keys)),
            StringTable.encode(new String[0]),
            rowStarts.toIntArray(),
            revisions,
            usage.toWords());
    return content.encodeBlock(section -> {
      for (int index = 0; index < rows.size(); index++) {
        section.writeDoubles(rowStarts.getInt(index), rows.get(index), rows.get(index).length);
      }
    });
  }

  private int listValues(double[] row) {
    int count = 0;
    for (int key = 0; key < keys.length; key++) {
      differingKeys[count] = key;
      count += Nulls.countValueAsInt(row[key]);
    }
    return count;
  }

  private int listDifferences(double[] row) {
    int count = 0;
    for (int key = Rows.findDifference(baseRow, row, 0);
        key < keys.length;
        key = Rows.findDifference(baseRow, row, key + 1)) {
      baseRow[key] = row[key];
      differingKeys[count++] = key;
    }
    return count;
  }

  /** Returns a bitmap of the first {@code count} differing keys, and then their values. */
  private double[] encodeSparseRow(double[] row, int count) {
    double[] words = new double[count == 0 ? 0 : bitmapLength + count];
    long[] bitmap = new long[count == 0 ? 0 : bitmapLength];
    for (int index = 0; index < count; index++) {
      int key = differingKeys[index];
      bitmap[key >>> 6] |= 1L << key;
      words[bitmapLength + index] = row[key];
    }
    MemorySegment.ofArray(words).copyFrom(MemorySegment.ofArray(bitmap));
    return words;
  }
}
