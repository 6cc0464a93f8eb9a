package io.fenceline.gateway.runs;

import io.fenceline.core.segment.SegmentRef;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/** Gives every dataset the current content of {@code segments}. */
record FakeManifestReader(Collection<SegmentRef> segments) implements InputTimes.ManifestReader {
  @Override
  public <T> T readSegments(
      DatasetInfo dataset,
      SegmentFilter filter,
      int maxCount,
      Function<List<SegmentRef>, T> reader) {
    return reader.apply(
        List.copyOf(segments).stream()
            .filter(each -> filter.includesSegment(each.statistics()))
            .toList());
  }
}
