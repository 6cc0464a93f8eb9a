package io.fenceline.ingest.feed;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentColumn;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.IngestContext;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Refuses a native batch that would widen an int64 column whose stored values float64 can round.
 * The feed waits for it, so of a large dataset it examines a sample. Thread-safe.
 */
public final class WideningCheck {
  private static final int MAX_SEGMENT_COUNT = 1_024;
  private static final long MAX_BYTE_COUNT = 256 << 20;

  private WideningCheck() {}

  /** Reads nothing unless {@code batchSchema} widens a column. */
  public static void checkColumns(
      IngestContext context, DatasetInfo dataset, Schema batchSchema, Consumer<String> notes) {
    if (dataset.schema().hasColumns(batchSchema)) {
      return;
    }
    List<String> names =
        dataset.schema().columns().stream()
            .filter(column -> column.type() == ColumnType.INT64)
            .map(Schema.Column::name)
            .filter(
                name -> batchSchema.columns().contains(new Schema.Column(name, ColumnType.FLOAT64)))
            .toList();
    if (names.isEmpty()) {
      return;
    }
    long rowCount = 0;
    for (SegmentRef reference : selectSegments(context, dataset)) {
      Segment segment = context.loadSegment(reference);
      names.forEach(name -> checkColumn(segment, name));
      rowCount += reference.statistics().rowCount();
    }
    if (rowCount < dataset.statistics().rowCount()) {
      notes.accept(
          "The int64 columns %s become float64, which rounds integers of 2^53 or more. A sample of %d of the %d stored rows has none"
              .formatted(names, rowCount, dataset.statistics().rowCount()));
    }
  }

  /** Selects evenly spaced segments. */
  private static List<SegmentRef> selectSegments(IngestContext context, DatasetInfo dataset) {
    SegmentFilter sample = SegmentFilter.ALL.withSampleSize(MAX_SEGMENT_COUNT);
    List<SegmentRef> segments =
        context.catalog().getManifest(dataset.datasetId(), sample).segments();
    long byteCount = segments.stream().mapToLong(segment -> segment.blob().byteCount()).sum();
    long step = Math.max(1, Math.ceilDiv(byteCount, MAX_BYTE_COUNT));
    return IntStream.range(0, segments.size())
        .filter(index -> index % step == 0)
        .mapToObj(segments.reversed()::get)
        .toList();
  }

  private static void checkColumn(Segment segment, String name) {
    SegmentColumn column = segment.findColumn(name);
    if (column == null) {
      return;
    }
    int rowCount = segment.getStatistics().rowCount();
    long[] bits = new long[rowCount];
    column.gatherNumberBits(IntStream.range(0, rowCount).toArray(), rowCount, bits);
    if (Arrays.stream(bits)
        .anyMatch(
            each -> Math.abs(Double.longBitsToDouble(each)) >= ValueColumn.EXACT_INTEGER_LIMIT)) {
      throw new FencelineException(
          ErrorCode.SCHEMA_MISMATCH,
          "The batch's floats would make the int64 column '%s' float64, which rounds its stored integers of 2^53 or more. Send int64 values, or use another column. To accept the rounding, send a batch from Python or over HTTP with types={\"%1$s\": \"float64\"}"
              .formatted(name));
    }
  }
}
