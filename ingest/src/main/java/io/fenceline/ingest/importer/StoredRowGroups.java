package io.fenceline.ingest.importer;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.sort.ScratchSpace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows at some keys and event times, in groups that each fit in memory. All rows of one
 * key and event time are in one group. If there are several groups, they spill to scratch space. It
 * holds one segment at a time, because a few imported rows can span the whole dataset. Not
 * thread-safe.
 */
final class StoredRowGroups implements AutoCloseable {
  static final long GROUP_BYTE_COUNT = 32 << 20;
  private static final int FIXED_FIELD_COUNT = 5;

  private record SpilledRows(MemorySegment memory, SegmentStatistics statistics) {}

  private final StoredRecords records;
  private final Map<String, LongSet> eventTimesByKey;
  private final Schema schema;
  private final ScratchSpace space;
  private final List<List<SpilledRows>> spilledGroups = new ArrayList<>();
  private @Nullable RecordBatch onlyGroup;

  /** The groups have the columns of {@code valueSchema}, and then the {@link SourceMetadata}. */
  StoredRowGroups(StoredRecords records, Map<String, LongSet> eventTimesByKey, Schema valueSchema) {
    this.records = records;
    this.eventTimesByKey = eventTimesByKey;
    schema = SourceMetadata.appendAllColumns(valueSchema);
    space = records.createScratchSpace().get();
  }

  /** Reads the segments, and returns the number of groups. */
  int loadGroups() {
    long byteCount = loadOnlyGroup();
    if (onlyGroup != null) {
      return 1;
    }
    int groupCount = Math.toIntExact(Math.ceilDiv(byteCount, GROUP_BYTE_COUNT));
    Stream.generate(ArrayList<SpilledRows>::new).limit(groupCount).forEach(spilledGroups::add);
    for (SegmentRef reference : records.segments()) {
      spillRows(records.loader().load(reference), groupCount);
    }
    return groupCount;
  }

  static int findGroup(String key, long eventTime, int groupCount) {
    return groupCount == 1 ? 0 : Math.floorMod(RecordFilter.hashRecord(key, eventTime), groupCount);
  }

  RecordBatch readGroup(int groupIndex) {
    if (onlyGroup != null) {
      return onlyGroup;
    }
    List<SpilledRows> parts = spilledGroups.get(groupIndex);
    var rows =
        new RecordBatchBuilder(
            schema, parts.stream().mapToInt(part -> part.statistics.rowCount()).sum());
    parts.forEach(part -> rows.addBatch(Segment.open(part.memory, part.statistics).readBatch()));
    return rows.build();
  }

  /** Throws if the disk has damaged a group. */
  void verifyGroups() {
    space.verifyBlocks();
  }

  @Override
  public void close() {
    space.close();
  }

  /** Sets {@link #onlyGroup} if all rows fit in it. Returns their decoded size. */
  private long loadOnlyGroup() {
    var rows = new RecordBatchBuilder(schema);
    long byteCount = 0;
    for (SegmentRef reference : records.segments()) {
      Segment segment = records.loader().load(reference);
      IntArrayList selected = selectRows(segment, 1).getFirst();
      byteCount += selected.size() * estimateRowByteCount(segment);
      if (!selected.isEmpty() && byteCount <= GROUP_BYTE_COUNT) {
        rows.addBatch(gatherRows(segment, selected));
      }
    }
    onlyGroup = byteCount <= GROUP_BYTE_COUNT ? rows.build() : null;
    return byteCount;
  }

  private void spillRows(Segment segment, int groupCount) {
    List<IntArrayList> rowsByGroup = selectRows(segment, groupCount);
    for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
      if (!rowsByGroup.get(groupIndex).isEmpty()) {
        EncodedSegment part = SegmentWriter.write(gatherRows(segment, rowsByGroup.get(groupIndex)));
        spilledGroups
            .get(groupIndex)
            .add(
                new SpilledRows(
                    space.storeBlock(part.bytes()), part.statistics().toCompleteView()));
      }
    }
  }

  private List<IntArrayList> selectRows(Segment segment, int groupCount) {
    List<IntArrayList> rowsByGroup = Stream.generate(IntArrayList::new).limit(groupCount).toList();
    boolean hasLaterRows = segment.getStatistics().maxOrdinal() >= records.rowCount();
    for (int keyIndex = 0; keyIndex < segment.getKeys().size(); keyIndex++) {
      String key = segment.getKeys().getString(keyIndex);
      LongSet eventTimes = eventTimesByKey.get(key);
      int endRow = segment.getKeyStart(keyIndex + 1);
      for (int row = segment.getKeyStart(keyIndex); eventTimes != null && row < endRow; row++) {
        long eventTime = segment.getEventTimes().get(row);
        if (eventTimes.contains(eventTime)
            && (!hasLaterRows || segment.getOrdinal(row) < records.rowCount())) {
          rowsByGroup.get(findGroup(key, eventTime, groupCount)).add(row);
        }
      }
    }
    return rowsByGroup;
  }

  private static RecordBatch gatherRows(Segment segment, IntArrayList rows) {
    return SourceMetadata.resolveColumnNames(segment.gatherBatch(rows.toIntArray()));
  }

  /** The encoded size stands for the row's share of the strings. */
  private long estimateRowByteCount(Segment segment) {
    return (long) Long.BYTES * (FIXED_FIELD_COUNT + schema.columns().size())
        + segment.getMemory().byteSize() / segment.getStatistics().rowCount();
  }
}
