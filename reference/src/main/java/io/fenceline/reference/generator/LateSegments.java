package io.fenceline.reference.generator;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.core.segment.TimeColumns;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestDataset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Encodes a dataset with late versions, partly as stamped imports and partly as compacted rows. */
final class LateSegments {
  private LateSegments() {}

  static List<EncodedSegment> encodeVersions(TestDataset dataset, SplittableRandom random) {
    List<RecordVersion> versions = dataset.versions();
    RecordBatch imported =
        dataset.toBatch().withColumn(TimeColumns.SUPERSEDED_TIME, computeSupersededTimes(versions));
    RecordBatch compacted =
        dataset
            .toBatch()
            .withColumn(TimeColumns.SUPERSEDED_TIME, computeSupersededTimes(versions))
            .withColumn(
                TimeColumns.STATED_TIME,
                new ValueColumn(ColumnType.INT64, imported.knownTimes(), null));
    long[] stamps =
        versions.stream()
            .filter(each -> each.visibleTime() > each.knownTime())
            .mapToLong(RecordVersion::visibleTime)
            .toArray();
    int compactedPercent = 50 * random.nextInt(3);
    var compactedRows = new RecordBatchBuilder(compacted.schema());
    Map<Long, RecordBatchBuilder> importsByStamp = new TreeMap<>();
    for (int row = 0; row < versions.size(); row++) {
      RecordVersion version = versions.get(row);
      compacted.knownTimes()[row] = version.visibleTime();
      // A row that is known after the stamp of its import is on time.
      long stamp =
          version.visibleTime() > version.knownTime()
              ? version.visibleTime()
              : stamps[random.nextInt(stamps.length)];
      if (random.nextInt(100) < compactedPercent) {
        compactedRows.addRows(compacted, row, row + 1);
      } else {
        importsByStamp
            .computeIfAbsent(
                stamp <= version.visibleTime() ? stamp : Long.MIN_VALUE,
                _ -> new RecordBatchBuilder(imported.schema()))
            .addRows(imported, row, row + 1);
      }
    }
    List<EncodedSegment> segments = new ArrayList<>();
    importsByStamp.forEach((stamp, rows) -> {
      EncodedSegment segment = SegmentWriter.write(rows.build());
      segments.add(segment.withStatistics(segment.statistics().withCommitStamp(stamp)));
    });
    if (compactedRows.getRowCount() > 0) {
      segments.add(SegmentWriter.write(compactedRows.build()));
    }
    return segments;
  }

  /** Leaves a time null wherever the order by (visible time, ordinal) needs none. */
  private static ValueColumn computeSupersededTimes(List<RecordVersion> versions) {
    long[] times = new long[versions.size()];
    boolean[] nulls = new boolean[times.length];
    Arrays.fill(nulls, true);
    Map<List<Object>, List<Integer>> rowsByRecord =
        IntStream.range(0, times.length)
            .boxed()
            .collect(
                Collectors.groupingBy(row ->
                    List.of(
                        versions.get(row).key(),
                        versions.get(row).eventTime(),
                        versions.get(row).recordId())));
    for (List<Integer> rows : rowsByRecord.values()) {
      for (int row : rows) {
        for (int other : rows) {
          RecordVersion version = versions.get(row);
          RecordVersion successor = versions.get(other);
          if (precedes(version.knownTime(), row, successor.knownTime(), other)
              && precedes(successor.visibleTime(), other, version.visibleTime(), row)) {
            times[row] = successor.visibleTime();
            nulls[row] = false;
          }
        }
      }
    }
    return new ValueColumn(ColumnType.INT64, times, nulls);
  }

  private static boolean precedes(long time, int row, long otherTime, int otherRow) {
    return time < otherTime || (time == otherTime && row < otherRow);
  }
}
