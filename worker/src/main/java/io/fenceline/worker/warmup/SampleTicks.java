package io.fenceline.worker.warmup;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.MappedCopy;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.flow.SampleFlows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Generated ticks with what real ones have: uneven activity, listings, and late, revised and
 * cancelled records. They are mapped like cached segments, because compiled code depends on the
 * kind of memory. Immutable.
 */
final class SampleTicks implements SegmentLoader {

  static final long START_TIME = Times.parse("2024-01-02T00:00:00Z");
  static final long DURATION = 160 * Times.MINUTE;

  private static final int SEGMENT_COUNT = 20;
  private static final int SEGMENT_ROW_COUNT = 40_000;
  private static final String[] KEYS =
      IntStream.range(0, SampleFlows.KEY_COUNT)
          .mapToObj(index -> "K" + index * 7_919 % SampleFlows.KEY_COUNT)
          .toArray(String[]::new);

  private final Map<SegmentRef, MappedCopy> copies = new LinkedHashMap<>();

  SampleTicks(ScratchMemory memory) {
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      EncodedSegment segment = generateSegment(index);
      var blobId = new BlobId(GroupId.CATALOG, "ticks", 0, index);
      var blob =
          new BlobRef(blobId, ContentHash.of(segment.bytes()), segment.bytes().length, List.of());
      copies.put(new SegmentRef(blob, segment.statistics()), memory.mapCopy(segment.bytes()));
    }
  }

  List<SegmentRef> listSegments() {
    return List.copyOf(copies.keySet());
  }

  @Override
  public Segment load(SegmentRef segment) {
    MappedCopy copy = requireNonNull(copies.get(segment));
    return Segment.open(copy.getMemory(), segment.statistics(), copy::verifyContent);
  }

  private static EncodedSegment generateSegment(int index) {
    var random = new SplittableRandom(index);
    var rows = new RecordBatchBuilder(SampleFlows.SCHEMA, SEGMENT_ROW_COUNT);
    long gap = DURATION / SEGMENT_COUNT / SEGMENT_ROW_COUNT;
    int key = 0;
    long eventTime = 0;
    for (int row = 0; row < SEGMENT_ROW_COUNT; row++) {
      long ordinal = (long) index * SEGMENT_ROW_COUNT + row;
      // Of 200 rows, one cancels the previous record, two revise it and one is late.
      int kind = row == 0 ? 4 : random.nextInt(200);
      if (kind >= 3) {
        key = (int) ((KEYS.length - SEGMENT_COUNT + index) * Math.pow(random.nextDouble(), 5));
        eventTime = START_TIME + ordinal * gap + random.nextLong(1, gap);
      }
      double delay =
          kind < 4
              ? Math.pow(30_000, random.nextDouble()) * Times.SECOND
              : Math.exp(random.nextGaussian(0, 0.5)) * 3 * Times.MILLISECOND;
      // Odd segments need wider codes.
      double cents = (500 + key * (index % 2 == 0 ? 20 : 200)) * random.nextGaussian(1, 0.002);
      rows.addRow(KEYS[key], eventTime, 0, eventTime + (long) delay, kind == 0)
          .setOrdinal(ordinal)
          .setDouble(0, Math.rint(cents) / 100)
          .setLong(1, (long) Math.ceil(100 * Math.exp(random.nextGaussian())));
    }
    return SegmentWriter.write(rows.build());
  }
}
