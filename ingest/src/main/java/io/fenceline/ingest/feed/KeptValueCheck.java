package io.fenceline.ingest.feed;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.LongRange;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a row of a feed that an imported revision would undo. That revision is known in the future,
 * and omits a column, in which it has kept the value or the null that the row replaces.
 * Thread-safe.
 */
final class KeptValueCheck {
  private static final int MAX_CACHED_COLUMN_COUNT = 50_000;

  /** A version's row in {@code rows}, and the columns of {@code schema} that its source omitted. */
  private record Revision(RecordBatch rows, int row, Schema schema, BitSet omittedColumns) {}

  private final IngestContext context;

  /** Most segments of the future omit no column, so they are read only once. */
  private final Cache<SegmentRef, Schema> schemas =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_COLUMN_COUNT)
          .weigher((SegmentRef _, Schema schema) -> 1 + schema.columns().size())
          .build();

  KeptValueCheck(IngestContext context) {
    this.context = context;
  }

  /** Tells whether {@link #findError} has anything to compare, without a request. */
  static boolean isNeeded(DatasetInfo dataset, RecordBatch batch) {
    return dataset.statistics().maxKnownTime() > dataset.frontier()
        && LongRange.of(batch.eventTimes(), 0, batch.rowCount()).min()
            <= dataset.statistics().maxEventTime();
  }

  Optional<String> findError(DatasetInfo dataset, RecordBatch batch) {
    LongRange times = LongRange.of(batch.eventTimes(), 0, batch.rowCount());
    Map<RecordKey, Integer> lastRows = new HashMap<>();
    IntStream.range(0, batch.rowCount())
        .forEach(row -> lastRows.put(RecordKey.of(batch, row), row));
    Map<RecordKey, Revision> nextRevisions = new HashMap<>();
    SegmentFilter filter = SegmentFilter.ofKnownTimesAfter(dataset.frontier());
    context.catalog().getManifest(dataset.datasetId(), filter).segments().stream()
        .filter(segment -> segment.statistics().overlapsEventTimes(times.min() - 1, times.max()))
        .filter(segment -> canOmitColumns(segment, batch))
        .forEach(
            segment -> addRevisions(segment, dataset, batch, lastRows.keySet(), nextRevisions));
    return nextRevisions.entrySet().stream()
        .map(each -> compareRow(batch, lastRows.getOrDefault(each.getKey(), 0), each.getValue()))
        .filter(Objects::nonNull)
        .findFirst();
  }

  private boolean canOmitColumns(SegmentRef segment, RecordBatch batch) {
    Schema schema = schemas.get(segment, _ -> context.loadSegment(segment).getSchema());
    return schema.indexOf(SourceMetadata.COLUMN_NAMES.name()) >= 0
        || SourceMetadata.listValueNames(batch.schema()).stream()
            .anyMatch(name -> schema.indexOf(name) < 0);
  }

  /** Keeps each record's first future revision that omits a column. The later ones copy from it. */
  private void addRevisions(
      SegmentRef reference,
      DatasetInfo dataset,
      RecordBatch batch,
      Set<RecordKey> keys,
      Map<RecordKey, Revision> nextRevisions) {
    RecordBatch rows = context.loadSegment(reference).readBatch();
    Schema schema = SourceMetadata.getValueSchema(batch.schema());
    IntFunction<BitSet> omissions = SourceMetadata.createOmissionReader(rows, schema);
    for (int row = 0; row < rows.rowCount(); row++) {
      if (rows.knownTimes()[row] > dataset.frontier()
          && keys.contains(RecordKey.of(rows, row))
          && !omissions.apply(row).isEmpty()) {
        nextRevisions.merge(
            RecordKey.of(rows, row),
            new Revision(rows, row, schema, omissions.apply(row)),
            (left, right) -> getKnownTime(right) < getKnownTime(left) ? right : left);
      }
    }
  }

  private static @Nullable String compareRow(RecordBatch batch, int row, Revision revision) {
    for (int index : revision.omittedColumns().stream().toArray()) {
      String name = revision.schema().columns().get(index).name();
      Object keptValue = getValue(revision.rows(), revision.row(), name);
      if (!batch.deleted()[row]
          && !revision.rows().deleted()[revision.row()]
          && !Objects.equals(keptValue, getValue(batch, row, name))) {
        return ("Key '%s' at event_time %s changes its column '%s', but an imported revision with"
                + " known_time %s omits it, and would restore the old value. Send the row after"
                + " that time, with that revision's values")
            .formatted(
                batch.getKey(row),
                Times.format(batch.eventTimes()[row]),
                name,
                Times.format(getKnownTime(revision)));
      }
    }
    return null;
  }

  /** A column that has been widened holds an integer as a float. */
  private static @Nullable Object getValue(RecordBatch rows, int row, String name) {
    int index = rows.schema().indexOf(name);
    Object value = index < 0 ? null : rows.columns().get(index).getValue(row);
    return value instanceof Double number && ValueColumn.isExactInteger(number)
        ? (Object) number.longValue()
        : value;
  }

  private static long getKnownTime(Revision revision) {
    return revision.rows().knownTimes()[revision.row()];
  }
}
