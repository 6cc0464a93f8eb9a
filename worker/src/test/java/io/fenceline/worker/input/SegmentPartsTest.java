package io.fenceline.worker.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ByteRange;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.DiskSpace;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.core.segment.TimeColumns;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BarBlockPlanner;
import io.fenceline.engine.bars.block.SegmentUsage;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.worker.memory.CacheKey;
import io.fenceline.worker.memory.DiskCache;
import io.fenceline.worker.memory.HostCache;
import io.fenceline.worker.memory.TestHostCaches;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentPartsTest {
  private static final long HOUR = 3_600_000_000_000L;
  private static final Schema SCHEMA =
      new Schema(
          IntStream.range(0, 6)
              .mapToObj(index -> new Schema.Column("c" + index, ColumnType.FLOAT64))
              .toList());
  private static final int LARGE_ROW_COUNT = 50_000;

  @TempDir Path directory;
  private final Map<BlobRef, byte[]> blobs = new HashMap<>();
  private final List<SegmentRef> segments = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private SegmentCache cache;

  @BeforeEach
  void openCache() {
    openCache(TestHostCaches.openUnavailableCache());
  }

  private void openCache(HostCache host) {
    var disk =
        new DiskCache(
            directory,
            ContentHash.ZERO,
            new DiskCache.Limit(1L << 30, 3),
            () -> new DiskSpace(1L << 40, 1L << 39));
    cache = new SegmentCache(blobs::get, this::readRanges, host, disk, MemoryUse.SMALL_SEGMENTS);
  }

  @ParameterizedTest
  @CsvSource({"100", "50000"})
  void convertsEachViewOfALateSegmentOnce(int rowCount) {
    var rows =
        new RecordBatchBuilder(
            new Schema(
                Stream.concat(
                        SCHEMA.columns().stream(),
                        Stream.of(TimeColumns.STATED_TIME, TimeColumns.SUPERSEDED_TIME))
                    .toList()));
    for (int row = 0; row < rowCount; row++) {
      rows.addRow("A", row, 0, HOUR, false)
          .setDouble(0, random.nextDouble())
          .setDouble(1, random.nextDouble())
          .setLong(6, row);
    }
    EncodedSegment encoded = SegmentWriter.write(rows.setLong(7, HOUR).build());
    var blob =
        new BlobRef(
            new BlobId(GroupId.CATALOG, "late", 1, 0),
            ContentHash.of(encoded.bytes()),
            encoded.bytes().length,
            List.of());
    blobs.put(blob, encoded.bytes());

    for (int loadCount = 0; loadCount < 2; loadCount++) {
      Segment visible = cache.load(new SegmentRef(blob, encoded.statistics()));
      Segment stated = cache.load(new SegmentRef(blob, encoded.statistics().toStatedView(false)));

      assertThat(visible.readKnownTimes()).hasSize(rowCount - 1).containsOnly(HOUR);
      assertThat(stated.readKnownTimes()).isEqualTo(LongStream.range(0, rowCount).toArray());
    }
    assertThat(cache.getDownloadCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 1"})
  void partsOutliveTheHostCacheIfTheClusterHasOtherHosts(
      boolean hasOtherHosts, int expectedDownloadCount, @TempDir Path hostRoot) {
    HostCache host = TestHostCaches.openCache(hostRoot.resolve("cache"), 1 << 30, hasOtherHosts);
    openCache(host);
    addSegment(LARGE_ROW_COUNT, 1, 2);
    assertScanEqualsThatOfWholeSegments();
    long firstByteCount = cache.getDownloadedByteCount();

    host.deleteFiles(CacheKey.Kind.SEGMENT);
    assertScanEqualsThatOfWholeSegments();

    assertThat(Math.round((double) cache.getDownloadedByteCount() / firstByteCount))
        .isEqualTo(expectedDownloadCount);
  }

  @Test
  void scanOfOneColumnDownloadsUnderThirtyPercent() {
    addSegment(LARGE_ROW_COUNT, 1, 2);
    addSegment(LARGE_ROW_COUNT, 2, 3);

    assertScanEqualsThatOfWholeSegments();

    assertThat(cache.getDownloadedByteCount())
        .isLessThan(blobs.values().stream().mapToLong(bytes -> bytes.length).sum() * 3 / 10);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # Rows are known up to a second after their event times, and a few are hours late.
          bar 1d           | 1  | 2  | last(t.c3)                       | false
          bar 1d           | 23 | 24 | last(t.c3)                       | true
          bar 1d; delay 1h | 23 | 24 | sum(t.c3)                        | false
          bar 1d; delay 1h | 23 | 25 | sum(t.c3)                        | true
          bar 1d           | 1  | 2  | latest(t.c3, 2d)                 | true
          bar 1d           | 1  | 2  | sum(previous(t.c3, 1h))          | true
          bar 1d           | 1  | 2  | sum(t.c3, where = t.in_session)  | true
          """)
  void downloadsTimesOnlyIfTheScanReadsThem(
      String declarations, int startHour, int endHour, String aggregate, boolean readsTimes) {
    addSegment(LARGE_ROW_COUNT, startHour, endHour);

    assertScanEqualsThatOfWholeSegments(declarations.replace(';', '\n'), aggregate);

    // A row has 8 bytes of values, and about 10 of times.
    assertThat(cache.getDownloadedByteCount() > 12 * LARGE_ROW_COUNT).isEqualTo(readsTimes);
  }

  @Test
  void mergesOverlappingSegments() {
    addSegment(LARGE_ROW_COUNT, 1, 3);
    addSegment(LARGE_ROW_COUNT, 2, 4);

    assertScanEqualsThatOfWholeSegments();
  }

  @Test
  void mergesSegmentThatCombinedSmallOnesEnclose() {
    for (int hour = 1; hour < 22; hour++) {
      addSegment(hour == 10 ? LARGE_ROW_COUNT : 20, hour, hour + 1);
    }

    assertScanEqualsThatOfWholeSegments();
  }

  @Test
  void columnThatWasNotLoadedIsAnErrorAndNotNull() {
    addSegment(LARGE_ROW_COUNT, 1, 2);
    SegmentRef reference = segments.getFirst();

    Segment segment =
        cache
            .loadUsedParts(
                Map.of(reference, new SegmentUsage(Set.of("c1", "x"), false, OptionalLong.empty())))
            .load(reference);

    assertThat(segment.findColumn("x")).isNull();
    assertThatThrownBy(() -> segment.findColumn("c0")).hasMessageContaining("not loaded");
  }

  private void assertScanEqualsThatOfWholeSegments() {
    assertScanEqualsThatOfWholeSegments("bar 1d", "last(t.c3)");
  }

  private void assertScanEqualsThatOfWholeSegments(String declarations, String aggregate) {
    Plan plan =
        FlowCompiler.compile(
                FlowSource.of(
                    "flow f\ninput t\n%s\noutput x = %s".formatted(declarations, aggregate)),
                Map.of(),
                _ -> Optional.of(new DatasetBinding(ContentHash.ZERO, SCHEMA)))
            .plan();
    BarBlockGroup group = BarBlockPlanner.planGroups(plan, Map.of("t", segments), 1, 1).getFirst();

    BarBlock actual =
        BarBlockComputer.computeBlocks(group, cache.loadUsedParts(SegmentUsage.listUsages(group)))
            .getFirst();

    BarBlock expected =
        BarBlockComputer.computeBlocks(
                group, segment -> Segment.open(blobs.get(segment.blob()), segment.statistics()))
            .getFirst();
    assertThat(actual.getMemory().mismatch(expected.getMemory())).isEqualTo(-1);
  }

  /** Offers a copy with a flipped bit first, as a damaged store would. */
  private byte[] readRanges(BlobRef blob, List<ByteRange> ranges, Predicate<byte[]> verifier) {
    var output = new ByteArrayOutputStream();
    ranges.forEach(range -> output.write(blobs.get(blob), range.offset(), range.byteCount()));
    byte[] damaged = output.toByteArray();
    damaged[damaged.length / 2] ^= 1;
    assertThat(verifier.test(damaged)).isFalse();
    assertThat(verifier.test(output.toByteArray())).isTrue();
    return output.toByteArray();
  }

  private void addSegment(int rowCount, int startHour, int endHour) {
    var rows = new RecordBatchBuilder(SCHEMA);
    for (int row = 0; row < rowCount; row++) {
      long time = random.nextLong(startHour * HOUR, endHour * HOUR);
      long delay = random.nextLong(row % 200 == 0 ? 48 * HOUR : HOUR / 3_600);
      rows.addRow("K" + row % 10, time, 0, time + delay, false);
      IntStream.range(0, 6).forEach(column -> rows.setDouble(column, random.nextDouble()));
    }
    EncodedSegment encoded = SegmentWriter.write(rows.build());
    var blob =
        new BlobRef(
            new BlobId(GroupId.CATALOG, "t", 1, blobs.size()),
            ContentHash.of(encoded.bytes()),
            encoded.bytes().length,
            List.of());
    blobs.put(blob, encoded.bytes());
    segments.add(
        new SegmentRef(blob, encoded.statistics().shiftOrdinals(1_000_000L * segments.size())));
  }
}
