package io.fenceline.worker.input;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.catalog.Manifest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Caches each dataset's manifest. A view never changes once it is sealed, so any manifest whose
 * frontier has reached a window's as-of time serves that window, in any snapshot. Thread-safe.
 */
public final class ManifestCache {
  private static final int MAX_SEGMENT_COUNT = 50_000;

  /** The first attempt can hit an old entry, and the second a load that began before the seal. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  private final SingleFlightCache<ContentHash, Manifest> manifests;

  public ManifestCache(Function<ContentHash, Manifest> manifestReader) {
    manifests =
        new SingleFlightCache<>(
            Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(MAX_SEGMENT_COUNT)
                .weigher((ContentHash _, Manifest manifest) -> 1 + manifest.segments().size())
                .build(),
            manifestReader);
  }

  /** Returns, by dataset name, segments that hold all that was known by {@code asOfTime}. */
  public Map<String, List<SegmentRef>> getSegments(Plan plan, long asOfTime) {
    Map<String, List<SegmentRef>> segments = new HashMap<>();
    for (Input input : listDatasets(plan)) {
      segments.put(input.name(), getManifest(input.datasetId(), asOfTime).segments());
    }
    return segments;
  }

  /**
   * Returns a time, at or after {@code asOfTime}, up to which all the plan's datasets are sealed.
   */
  public long getFrontier(Plan plan, long asOfTime) {
    return listDatasets(plan).stream()
        .mapToLong(input -> getManifest(input.datasetId(), asOfTime).dataset().frontier())
        .min()
        .orElse(asOfTime);
  }

  /** Forgets the manifests of the plan's inputs, which may name segments that are retired. */
  public void invalidateManifests(Plan plan) {
    plan.getInputs().forEach(input -> manifests.invalidateKey(input.datasetId()));
  }

  private static List<Input> listDatasets(Plan plan) {
    return plan.getInputs().stream().filter(input -> input.upstream() == null).toList();
  }

  private Manifest getManifest(ContentHash datasetId, long minFrontier) {
    for (int attemptCount = 1; ; attemptCount++) {
      Manifest manifest = Futures.await(manifests.getValue(datasetId));
      if (manifest.dataset().frontier() >= minFrontier) {
        return manifest;
      }
      if (attemptCount == MAX_ATTEMPT_COUNT) {
        throw new FencelineException(
            ErrorCode.BEYOND_FRONTIER,
            "Dataset '%s' is not sealed up to %s"
                .formatted(manifest.dataset().name(), Times.format(minFrontier)));
      }
      manifests.invalidateKey(datasetId);
    }
  }
}
