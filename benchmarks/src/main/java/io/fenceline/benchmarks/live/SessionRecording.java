package io.fenceline.benchmarks.live;

import io.fenceline.benchmarks.desk.data.TickGenerator;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentSlice;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.core.segment.SliceDecoder;
import io.fenceline.engine.bars.live.KeyTails;
import io.fenceline.engine.bars.live.Recording;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One of the desk's tick datasets in the segments that compaction leaves, generated as time passes.
 * It discards the bytes of old segments, so a read of one fails. Thread-safe for reads.
 */
final class SessionRecording {
  private static final long LATE_DISTANCE = Times.SECOND;

  private final String name;
  private final TickGenerator generator;
  private final List<SegmentRef> segments = new ArrayList<>();
  private final Map<SegmentRef, byte[]> contents;
  private KeyTails tails = KeyTails.NONE;
  private long rowCount;

  /** {@code contents} receives the bytes of its segments. */
  SessionRecording(String name, TickGenerator generator, Map<SegmentRef, byte[]> contents) {
    this.name = name;
    this.generator = generator;
    this.contents = contents;
  }

  String getName() {
    return name;
  }

  long getRowCount() {
    return rowCount;
  }

  /** Encodes the versions that arrive in (fromTime, toTime]: the late ones, and the others. */
  List<EncodedSegment> encodeInterval(long fromTime, long toTime) {
    EncodedSegment all = SegmentWriter.write(generator.generateInterval(fromTime, toTime, 1));
    List<Segment> source = List.of(Segment.open(all.bytes(), all.statistics()));
    long boundary = fromTime - LATE_DISTANCE;
    return Stream.of(
            SegmentSlice.selectRows(source, Long.MIN_VALUE, boundary),
            SegmentSlice.selectRows(source, boundary, Long.MAX_VALUE))
        .filter(slices -> !slices.isEmpty())
        .map(slices -> SliceDecoder.decodeSlices(source.getFirst().getSchema(), slices))
        .map(SegmentWriter::write)
        .toList();
  }

  /** Appends an interval's segments, and returns them. */
  List<SegmentRef> appendSegments(List<EncodedSegment> interval) {
    List<SegmentRef> added = new ArrayList<>();
    for (EncodedSegment segment : interval) {
      var blob =
          new BlobRef(
              new BlobId(GroupId.CATALOG, name, 1, segments.size() + added.size()),
              ContentHash.of(segment.bytes()),
              segment.bytes().length,
              List.of());
      added.add(new SegmentRef(blob, segment.statistics().shiftOrdinals(rowCount)));
      contents.put(added.getLast(), segment.bytes());
    }
    rowCount += interval.stream().mapToLong(each -> each.statistics().rowCount()).sum();
    segments.addAll(added);
    return added;
  }

  /** Archives all segments, whose versions are those known by {@code time}. */
  Recording archiveSegments(long time, SegmentLoader loader) {
    tails = tails.addSegments(segments, loader);
    return new Recording(List.copyOf(segments), time, tails);
  }
}
