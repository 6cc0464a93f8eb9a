package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.IngestContext;
import io.fenceline.protocol.catalog.ImportedFile;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/** Searches a dataset's known times for evidence of how an import's source writes them. */
record StoredKnownTimes(
    IngestContext context, ImportRequest request, Supplier<List<SegmentRef>> sample) {
  private static final int MAX_SAMPLE_FILE_COUNT = 1_000;

  /** Returns false if the stored times may come from another source, or from a flag. */
  boolean hasTime(LongPredicate predicate) {
    if (!hasSameSource()) {
      return false;
    }
    List<SegmentRef> segments = sample.get();
    return segments.stream()
            .map(each -> each.statistics().getStatedTimes())
            .anyMatch(range -> predicate.test(range.min()) || predicate.test(range.max()))
        || segments.reversed().stream()
            .filter(each ->
                each.statistics().getStatedTimes().min() < each.statistics().getStatedTimes().max())
            .map(each ->
                context.loadSegment(
                    new SegmentRef(each.blob(), each.statistics().toStatedView(false))))
            .anyMatch(segment -> Arrays.stream(segment.readKnownTimes()).anyMatch(predicate));
  }

  private boolean hasSameSource() {
    var flags = ImportFlags.of(request);
    return context
        .catalog()
        .streamImportedFiles(request.dataset())
        .map(ImportedFile::details)
        .filter(Objects::nonNull)
        .filter(
            earlier -> flags.hasSameKnownTimeFlags(earlier) || ImportFlags.hasKnownDates(earlier))
        .limit(MAX_SAMPLE_FILE_COUNT)
        .map(earlier -> !ImportFlags.hasKnownDates(earlier))
        .reduce(Boolean::logicalAnd)
        .orElse(false);
  }
}
