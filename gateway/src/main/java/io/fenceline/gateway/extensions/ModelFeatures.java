package io.fenceline.gateway.extensions;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.flow.model.Model;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads the feature names of the stored versions of models. Thread-safe. */
public final class ModelFeatures {
  private static final int MAX_CACHED_SEGMENT_COUNT = 4096;

  private final CatalogClient catalog;
  private final LoadingCache<SegmentRef, List<List<String>>> namesBySegment;

  public ModelFeatures(CatalogClient catalog, BlobClient blobs) {
    this.catalog = catalog;
    namesBySegment =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_CACHED_SEGMENT_COUNT)
            .build(segment ->
                readNames(
                    Segment.open(blobs.read(segment.blob()), segment.statistics()).readBatch()));
  }

  public Set<List<String>> listFeatureNames(DatasetInfo model) {
    return catalog.getManifest(model.datasetId()).segments().stream()
        .flatMap(segment -> namesBySegment.get(segment).stream())
        .collect(Collectors.toSet());
  }

  private static List<List<String>> readNames(RecordBatch versions) {
    return IntStream.range(0, versions.eventTimes().length)
        .mapToObj(row -> (String) versions.columns().getFirst().getValue(row))
        .filter(Objects::nonNull)
        .map(text -> Model.decode(text).featureNames())
        .toList();
  }
}
