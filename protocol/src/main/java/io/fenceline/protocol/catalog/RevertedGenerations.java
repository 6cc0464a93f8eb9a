package io.fenceline.protocol.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The generations of all datasets from which reverts have dropped rows or seals. The catalog
 * derives them, and each gate shard has a copy, against which it checks commits.
 *
 * @param version increases whenever {@code entries} can have changed
 */
public record RevertedGenerations(long version, List<Entry> entries) {
  public static final RevertedGenerations NONE = new RevertedGenerations(0, List.of());

  /**
   * One superseded generation.
   *
   * @param retainedFrontier the last as-of time at which it may be read for a new publication, or
   *     {@link DatasetInfo#NO_FRONTIER}
   * @param streamsStoppedBy the user who replaced it with {@code --stop-streams}, if one did
   * @param retainedStatedFrontier the last such time for a read as stated; null if it is the same
   */
  public record Entry(
      String datasetName,
      ContentHash datasetId,
      long retainedFrontier,
      @Nullable String streamsStoppedBy,
      @Nullable Long retainedStatedFrontier) {
    /** Returns the entry that applies to a flow which reads the generation as stated. */
    public Entry toStatedView() {
      return retainedStatedFrontier == null
          ? this
          : new Entry(datasetName, datasetId, retainedStatedFrontier, streamsStoppedBy, null);
    }

    /** Returns the error of a run that would publish {@code windows}, which describes them. */
    public FencelineException createRefusal(String windows) {
      return new FencelineException(
          ErrorCode.BEYOND_FRONTIER,
          "The run would publish %s from a state of dataset '%s' that a revert has undone. Run the flows that read the dataset again, and read their new versions%s"
              .formatted(
                  windows,
                  datasetName,
                  retainedFrontier == DatasetInfo.NO_FRONTIER
                      ? ""
                      : ", or end the run with --to, so that its last as-of time is at most "
                          + Times.format(retainedFrontier)));
    }
  }
}
