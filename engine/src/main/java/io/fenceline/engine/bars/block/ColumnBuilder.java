package io.fenceline.engine.bars.block;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.StringTable;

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
  private final RevisionEncoder revisions;
  private final RowListEncoder rows;

  private final KeyUsage usage;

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
    rows = new RowListEncoder(keys.length, isCumulative);
    revisions = new RevisionEncoder(retention, stepCount);
    usage = new KeyUsage(keys.length);
  }

  /** Appends the first release of the next step. Elements past the keys are ignored. */
  public void addRow(double[] row) {
    if (rows.getRowCount() % KeyUsage.SPAN_STEP_COUNT == 0) {
      // A cumulative row lists only its changes.
      usage.addRow(row);
    }
    for (int index = 0, count = rows.addRow(row); index < count; index++) {
      usage.addValue(rows.getStoredKey(index), row[rows.getStoredKey(index)]);
    }
    if (rows.getRowCount() % KeyUsage.SPAN_STEP_COUNT == 0) {
      usage.finishSpan();
    }
    long byteCount =
        rows.getByteCount() + (long) REVISION_BYTE_COUNT * revisions.getRevisionCount();
    if (byteCount > MAX_BYTE_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "A column of keyCount=%d exceeds %d bytes after %d steps"
              .formatted(keys.length, MAX_BYTE_COUNT, rows.getRowCount()));
    }
  }

  /** Adds a revision at the step of the next row. */
  public void addRevision(long bar, int slot, double value) {
    usage.addValue(slot, value);
    revisions.addRevision(slot, (int) (bar - firstStep), rows.getRowCount(), value);
  }

  public BarBlock build() {
    usage.finishSpan();
    return rows.encodeBlock(
        firstStep,
        BlockKeys.of(StringTable.encode(keys)),
        StringTable.encode(new String[0]),
        revisions,
        usage.toWords());
  }
}
