package io.fenceline.protocol.catalog;

import io.fenceline.core.segment.SegmentRef;
import java.util.List;

/**
 * Those segments of a dataset that a {@link SegmentFilter} selects and whose greatest ordinal is in
 * [startOrdinal, endOrdinal), ordered by that ordinal. A compacted segment can also hold versions
 * below {@code startOrdinal}.
 *
 * @param compactionCount changes whenever segments are replaced
 * @param silentProducerIds the open producers that have sent nothing for 5 seconds
 */
public record Manifest(
    DatasetInfo dataset,
    long compactionCount,
    List<SegmentRef> segments,
    List<String> silentProducerIds,
    long startOrdinal,
    long endOrdinal) {
  /** Tells whether the segments reach the dataset's last row. */
  public boolean isComplete() {
    return endOrdinal >= dataset.statistics().rowCount();
  }

  public Manifest withSegments(List<SegmentRef> newSegments, long start, long end) {
    return new Manifest(dataset, compactionCount, newSegments, silentProducerIds, start, end);
  }

  /** Returns the manifest of {@link DatasetInfo#toStatedView}. */
  public Manifest toStatedView() {
    boolean canBeDeferred = dataset.statistics().hasDeferredRows();
    return new Manifest(
        dataset.toStatedView(),
        compactionCount,
        segments.stream()
            .map(each -> new SegmentRef(each.blob(), each.statistics().toStatedView(canBeDeferred)))
            .toList(),
        List.of(),
        startOrdinal,
        endOrdinal);
  }
}
