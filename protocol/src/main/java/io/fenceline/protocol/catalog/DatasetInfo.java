package io.fenceline.protocol.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.StatedTimes;
import org.jspecify.annotations.Nullable;

/**
 * One generation of a dataset at one moment.
 *
 * @param datasetId the generation's identity; view(T) of one id never changes for T up to a
 *     frontier
 * @param frontier the time up to which its views are fixed, or {@link #NO_FRONTIER}
 * @param isLive whether the frontier follows the clock; false once a later generation exists
 * @param chainHead the hash of everything appended, in order; compaction does not change it
 * @param assumedKnownDelayNanos the greatest {@code --known-delay} of its imports, if any had one
 * @param statedFrontier the sealed frontier, which bounds the known times that sources state. Null
 *     if it equals {@code frontier}, and moves with it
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
    @Nullable Long assumedKnownDelayNanos,
    @Nullable Long statedFrontier) {
  /** The frontier of a dataset that was never sealed or opened. */
  public static final long NO_FRONTIER = Long.MIN_VALUE;

  /** Describes a dataset with one frontier. */
  public DatasetInfo(
      String name,
      ContentHash datasetId,
      int generation,
      Schema schema,
      long frontier,
      boolean isLive,
      ContentHash chainHead,
      DatasetStatistics statistics,
      @Nullable Long assumedKnownDelayNanos) {
    this(
        name,
        datasetId,
        generation,
        schema,
        frontier,
        isLive,
        chainHead,
        statistics,
        assumedKnownDelayNanos,
        null);
  }

  /** Returns the time after which the source of a new version must state that it was known. */
  public long getStatedFrontier() {
    return statedFrontier == null ? frontier : statedFrontier;
  }

  /** Tells whether the catalog can make an imported version visible after its known time. */
  public boolean stampsImports() {
    return statedFrontier != null;
  }

  /** Describes the dataset in which every version is visible at the time that its source stated. */
  public DatasetInfo toStatedView() {
    return new DatasetInfo(
        name,
        StatedTimes.deriveDatasetId(datasetId),
        generation,
        schema,
        getStatedFrontier(),
        false,
        chainHead,
        statistics.toStatedView(),
        assumedKnownDelayNanos);
  }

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
        assumedKnownDelayNanos,
        statedFrontier);
  }
}
