package io.fenceline.gateway.extensions;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.flow.model.Model;
import io.fenceline.flow.model.ModelDataset;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the feature names and attachments of the stored versions of models. Thread-safe. */
public final class ModelFeatures {
  private static final int MAX_CACHED_SEGMENT_COUNT = 4096;

  private record Version(List<String> featureNames, @Nullable ContentHash attachmentHash) {}

  private final CatalogClient catalog;
  private final LoadingCache<SegmentRef, List<Version>> versionsBySegment;

  public ModelFeatures(CatalogClient catalog, BlobClient blobs) {
    this.catalog = catalog;
    versionsBySegment =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_CACHED_SEGMENT_COUNT)
            .build(segment ->
                readVersions(
                    Segment.open(blobs.read(segment.blob()), segment.statistics().toCompleteView())
                        .readBatch()));
  }

  public Set<List<String>> listFeatureNames(DatasetInfo model) {
    return streamVersions(model).map(Version::featureNames).collect(Collectors.toSet());
  }

  /**
   * If the dataset is a model, makes its attachments count toward its owner. Releases before 0.6.0
   * did not record that, and neither does a gateway that fails just after adding a version.
   */
  public void linkAttachments(String datasetName) {
    DatasetInfo dataset = catalog.call(new CatalogQuery.GetDataset(datasetName));
    if (dataset.schema().equals(ModelDataset.SCHEMA)) {
      try {
        List<ContentHash> hashes =
            streamVersions(dataset)
                .map(Version::attachmentHash)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        catalog.call(new CatalogCommand.LinkAttachments(datasetName, hashes));
      } catch (FencelineException e) {
        // An ordinary import can have the columns of a model.
        if (e.getErrorCode() != ErrorCode.INVALID_INPUT) {
          throw e;
        }
      }
    }
  }

  private Stream<Version> streamVersions(DatasetInfo model) {
    return catalog.getManifest(model.datasetId()).segments().stream()
        .flatMap(segment -> versionsBySegment.get(segment).stream());
  }

  private static List<Version> readVersions(RecordBatch versions) {
    return IntStream.range(0, versions.eventTimes().length)
        .mapToObj(row -> (String) versions.columns().getFirst().getValue(row))
        .filter(Objects::nonNull)
        .map(Model::decode)
        .map(model -> new Version(model.featureNames(), model.findAttachmentHash()))
        .toList();
  }
}
