package io.fenceline.ingest.mapping;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.ingest.table.SourceColumn;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the times of a column that lie in 1970 while all others are decades later. Such a time is a
 * placeholder of 0, or an epoch number in a coarser unit. Thread-safe.
 */
public final class EpochOutliers {
  // The range starts before the epoch for time zones, and for placeholders of -1.
  private static final long OUTLIER_START = Times.parse("1969-12-30");
  private static final long OUTLIER_END = Times.parse("1971-01-01");
  private static final long PLACEHOLDER_END = Times.parse("1970-01-03");
  private static final Pattern TIME_AFTER_MIDNIGHT =
      Pattern.compile("[^:]*?(?<!\\d)(?!00?:00(?![:.\\d]*[1-9]))\\d\\d?:");
  private static final long DISTANT_START = Times.parse("1991-01-01");

  /** Every local midnight is a multiple of this. */
  private static final long DATE_STEP_NANOS = 15 * Times.MINUTE;

  private final TimeNotation notation;
  private boolean hasNearTimes;
  private boolean hasDistantTimes;
  private long firstOutlierOrdinal = Long.MAX_VALUE;
  private @Nullable FencelineException firstOutlierError;

  EpochOutliers(TimeNotation notation) {
    this.notation = notation;
  }

  /** Refuses an outlier among the times of all {@code columns}, which must be complete. */
  static void checkColumns(List<EpochOutliers> columns) {
    if (columns.stream().anyMatch(column -> column.hasDistantTimes)
        && columns.stream().noneMatch(column -> column.hasNearTimes)) {
      columns.stream()
          .map(column -> column.firstOutlierError)
          .filter(Objects::nonNull)
          .findFirst()
          .ifPresent(error -> {
            throw error;
          });
    }
  }

  /**
   * Refuses a feed's time in 1970, if the dataset's times start decades later and the batch has no
   * history around that time.
   */
  public static void checkBatch(RecordBatch batch, long minStoredTime) {
    int placeholderRow = -1;
    int misscaledRow = -1;
    boolean hasLaterDate = false;
    for (int row = 0; isDistant(minStoredTime) && row < batch.rowCount(); row++) {
      long time = batch.eventTimes()[row];
      if (isDistant(time)) {
        continue;
      }
      if (!isNearEpoch(time)) {
        return;
      }
      if (time % DATE_STEP_NANOS != 0) {
        misscaledRow = row;
      } else if (time < PLACEHOLDER_END) {
        placeholderRow = row;
      } else {
        hasLaterDate = true;
      }
    }
    // A number in another unit can equal a date by chance, so a date explains only other dates.
    int outlierRow = misscaledRow >= 0 || hasLaterDate ? misscaledRow : placeholderRow;
    if (outlierRow >= 0) {
      throw new FencelineException(
          ErrorCode.INVALID_INPUT,
          "Key '%s' has the event_time %s, but the dataset's times are decades later. It is a placeholder, or a number in another unit. Import such rows if they are right"
              .formatted(batch.getKey(outlierRow), Times.format(batch.eventTimes()[outlierRow])));
    }
  }

  public static boolean isDistant(long time) {
    return time >= DISTANT_START;
  }

  public static boolean isNearEpoch(long time) {
    return time >= OUTLIER_START && time < OUTLIER_END;
  }

  boolean hasUnit() {
    return notation.unit() != null;
  }

  void addTimes(long[] times, ColumnCells cells, long firstOrdinal) {
    boolean hasNear = false;
    boolean hasDistant = false;
    int outlierRow = -1;
    for (int row = cells.chunk().rowCount() - 1; row >= 0; row--) {
      if (isDistant(times[row])) {
        hasDistant = true;
      } else if (isNearEpoch(times[row])) {
        outlierRow = isWrittenDate(times[row], cells, row) ? outlierRow : row;
      } else {
        hasNear = true;
      }
    }
    synchronized (this) {
      hasNearTimes |= hasNear;
      hasDistantTimes |= hasDistant;
      if (outlierRow >= 0 && firstOrdinal + outlierRow < firstOutlierOrdinal) {
        firstOutlierOrdinal = firstOrdinal + outlierRow;
        firstOutlierError =
            cells.createError(
                ErrorCode.INVALID_INPUT, outlierRow, describeOutlier(times[outlierRow]));
      }
    }
  }

  /** A date after the first days of 1970 is neither a placeholder nor a number in another unit. */
  private boolean isWrittenDate(long time, ColumnCells cells, int row) {
    return time >= PLACEHOLDER_END
        && (!hasUnit() || cells.column() instanceof SourceColumn.Timestamps)
        && !TIME_AFTER_MIDNIGHT.matcher(String.valueOf(cells.column().getText(row))).lookingAt();
  }

  private String describeOutlier(long time) {
    return ("is %s, but the other times are decades later. Correct or remove it, or import such rows"
            + " on their own if they are right%s")
        .formatted(Times.format(time), hasUnit() ? ". " + notation.suggestUnit() : "");
  }
}
