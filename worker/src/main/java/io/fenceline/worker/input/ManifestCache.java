package io.fenceline.worker.input;

import io.fenceline.engine.bars.block.SegmentSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.ReadManifest;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Lists the segments of a plan's datasets. A view never changes once it is sealed, so any manifest
 * whose frontier has reached a window's as-of time serves that window, in any snapshot.
 * Thread-safe.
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
      ManifestRanges.Range range =
          ranges.getRange(input.datasetId(), afterTime, throughTime, isSealed(asOfTime));
      range.manifest().dataset().checkFrontier(asOfTime);
      return new SegmentSource.Listing(
          range.manifest().segments(), range.afterTime(), range.throughTime());
    };
  }

  /**
   * Returns a time, at or after {@code asOfTime}, up to which all the plan's datasets are sealed.
   */
  public long getFrontier(Plan plan, long asOfTime) {
    return plan.getInputs().stream()
        .filter(input -> input.upstream() == null)
        .mapToLong(input ->
            ranges.getDataset(input.datasetId(), isSealed(asOfTime)).checkFrontier(asOfTime))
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
}
