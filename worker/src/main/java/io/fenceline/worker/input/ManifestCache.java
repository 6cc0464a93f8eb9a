package io.fenceline.worker.input;

import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.flow.plan.Plan;
import java.util.function.Predicate;
import java.util.List;
import io.fenceline.core.Times;
import java.util.function.Function;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.core.FencelineException;
import io.fenceline.engine.bars.block.SegmentSource;
import io.fenceline.core.ErrorCode;
import io.fenceline.protocol.catalog.ReadManifest;

/**
 * Lists the segments of a plan's datasets. A view never changes once it is sealed, so any manifest
 * whose frontier has reached a window's as-of time serves that window, in any snapshot. Thread-safe.
 */
public final class ManifestCache {
  private final ManifestRanges ranges;

  public ManifestCache(Function<ReadManifest, Manifest> catalog) {
    ranges = new ManifestRanges(catalog);
  }

  /** Returns segments that hold all that was known by {@code asOfTime}. An input flow has none. */
  public SegmentSource getSource(long asOfTime) {
    return (input, afterTime, throughTime) -> {
      if (input.upstream() != null) {
        return SegmentSource.Listing.ofAll(List.of());
      }
      ManifestRanges.Range range = ranges.getRange(input.datasetId(), afterTime, throughTime, isSealed(asOfTime));
      checkFrontier(range.manifest().dataset(), asOfTime);
      return new SegmentSource.Listing(range.manifest().segments(), range.afterTime(), range.throughTime());
    };
  }

  /**
   * Returns a time, at or after {@code asOfTime}, up to which all the plan's datasets are sealed.
   */
  public long getFrontier(Plan plan, long asOfTime) {
    return plan.getInputs().stream()
        .filter(input -> input.upstream() == null)
        .mapToLong(input -> checkFrontier(ranges.getDataset(input.datasetId(), isSealed(asOfTime)), asOfTime))
        .min()
        .orElse(asOfTime);
  }

  /** Marks the manifests of the plan's inputs as stale, since they may name retired segments. */
  public void invalidateManifests(Plan plan) {
    plan.getInputs().forEach(input -> ranges.invalidateRanges(input.datasetId()));
  }

  private static Predicate<ManifestRanges.Range> isSealed(long asOfTime) {
    return range -> range.manifest().dataset().frontier() >= asOfTime;
  }

  private static long checkFrontier(DatasetInfo dataset, long asOfTime) {
    if (dataset.frontier() < asOfTime) {
      throw new FencelineException(
          ErrorCode.BEYOND_FRONTIER,
          "Dataset '%s' is not sealed up to %s".formatted(dataset.name(), Times.format(asOfTime)));
    }
    return dataset.frontier();
  }
}
