package io.fenceline.protocol.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.Schema;
import org.jspecify.annotations.Nullable;

/**
 * One generation of a dataset at one moment.
 *
 * @param datasetId the generation's identity; view(T) of one id never changes for T up to a
 *     frontier
 * @param frontier the time up to which it is sealed, or {@link #NO_FRONTIER}
 * @param isLive whether the frontier follows the clock; false once a later generation exists
 * @param chainHead the hash of everything appended, in order; compaction does not change it
 * @param assumedKnownDelayNanos the greatest {@code --known-delay} of its imports, if any had one
 */
public record DatasetInfo(
    String name,
    ContentHash datasetId,
    int generation,
    Schema schema,
    long frontier,
    boolean isLive,
    ContentHash chainHead,
    DatasetStatistics statistics,
    @Nullable Long assumedKnownDelayNanos) {
  /** The frontier of a dataset that was never sealed or opened. */
  public static final long NO_FRONTIER = Long.MIN_VALUE;

  /** Returns the frontier, or fails with {@code BEYOND_FRONTIER} if it is before {@code time}. */
  public long checkFrontier(long time) {
    if (frontier < time) {
      throw new FencelineException(
          ErrorCode.BEYOND_FRONTIER,
          "Dataset '%s' is not sealed up to %s".formatted(name, Times.format(time)));
    }
    return frontier;
  }

  public DatasetInfo withoutSchema() {
    return withSchema(Schema.of());
  }

  public DatasetInfo withSchema(Schema newSchema) {
    return new DatasetInfo(
        name,
        datasetId,
        generation,
        newSchema,
        frontier,
        isLive,
        chainHead,
        statistics,
        assumedKnownDelayNanos);
  }
}
