package io.fenceline.ingest.compaction;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentSlice;
import io.fenceline.core.segment.SliceDecoder;
import io.fenceline.core.segment.TimeColumns;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.StagingSession;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Rewrites a dataset's small segments as large ones, partitioned by event time.
 *
 * <p>Invariant: the replacement is committed only if its decoded bytes hold the same versions, with
 * the same ordinals, visible times and stated times, as the originals.
 */
final class Compaction {

  private final IngestContext context;
  private final DatasetInfo dataset;
  private final StagingSession session;
  private final boolean mergesLateRows;

  Compaction(
      IngestContext context, DatasetInfo dataset, StagingSession session, boolean mergesLateRows) {
    this.mergesLateRows = mergesLateRows;
    this.context = context;
    this.dataset = dataset;
    this.session = session;
  }

  /**
   * Merges {@code originals} up to the first that changes a column's type, because snapshots that
   * were sealed before a widening need their integers. Runs on the calling thread alone, so that it
   * takes at most one core from live appends.
   *
   * @return the first ordinal of the segment that changes a type, if there is one
   */
  OptionalLong replaceSegments(List<SegmentRef> originals) {
    List<Segment> segments = loadSegments(originals);
    Map<String, Schema.Column> columnsByName = new HashMap<>();
    int mergedCount = 0;
    for (Segment segment : segments) {
      List<Schema.Column> columns = segment.getSchema().columns();
      if (!columns.stream()
          .allMatch(column -> columnsByName.getOrDefault(column.name(), column).equals(column))) {
        break;
      }
      columns.forEach(column -> columnsByName.put(column.name(), column));
      mergedCount++;
    }
    if (mergedCount > 1) {
      var schema =
          new Schema(
              dataset.schema().columns().stream()
                  .flatMap(column -> Stream.ofNullable(columnsByName.get(column.name())))
                  .toList());
      List<Segment> contents = segments.subList(0, mergedCount);
      mergeSegments(originals.subList(0, mergedCount), contents, addMetadata(schema, contents));
    }
    return originals.stream()
        .skip(mergedCount)
        .mapToLong(segment -> segment.statistics().minOrdinal())
        .findFirst();
  }

  /** Adds the columns that keep what the sources of {@code contents} stated. */
  private static Schema addMetadata(Schema valueSchema, List<Segment> contents) {
    List<Schema> schemas = contents.stream().map(Segment::getSchema).distinct().toList();
    Schema schema = valueSchema;
    for (Schema.Column column : List.of(TimeColumns.STATED_TIME, TimeColumns.SUPERSEDED_TIME)) {
      if (schemas.stream().anyMatch(each -> each.columns().contains(column))) {
        schema = SourceMetadata.appendColumns(schema, column);
      }
    }
    if (schemas.stream()
        .anyMatch(each ->
            each.columns().contains(SourceMetadata.COLUMN_NAMES)
                || !each.hasColumns(valueSchema))) {
      schema = SourceMetadata.appendColumns(schema, SourceMetadata.COLUMN_NAMES);
    }
    return schema;
  }

  private static RecordBatch decodeSlices(Schema schema, List<SegmentSlice> slices) {
    if (!schema.columns().contains(SourceMetadata.COLUMN_NAMES)) {
      return SliceDecoder.decodeSlices(schema, slices);
    }
    var rows = new RecordBatchBuilder(schema, Math.toIntExact(SegmentSlice.countRows(slices)));
    for (SegmentSlice slice : slices) {
      rows.addBatch(
          SourceMetadata.resolveColumnNames(
              SliceDecoder.decodeSlices(slice.segment().getSchema(), List.of(slice))));
    }
    return rows.build();
  }

  private void mergeSegments(List<SegmentRef> originals, List<Segment> contents, Schema schema) {
    var originalChecksum = new VersionChecksum(schema);
    var replacementChecksum = new VersionChecksum(schema);
    contents.forEach(segment ->
        originalChecksum.addBatch(SourceMetadata.resolveColumnNames(segment.readBatch())));
    for (PartitionPlanner.Partition partition :
        mergesLateRows
            ? PartitionPlanner.planLateBuckets(contents)
            : PartitionPlanner.forSchema(schema).planPartitions(contents)) {
      StagingSession.encodeSegments(
          decodeSlices(schema, partition.slices()),
          segment ->
              stageSegment(
                  segment.withStatistics(segment.statistics().withLateLevel(partition.lateLevel())),
                  replacementChecksum));
    }
    if (replacementChecksum.getValue() != originalChecksum.getValue()) {
      throw new FencelineException(
          ErrorCode.CORRUPT_DATA,
          "Compaction of '%s' was abandoned: the new segments have checksum %d, the originals %d"
              .formatted(
                  dataset.name(), replacementChecksum.getValue(), originalChecksum.getValue()));
    }
    session.commitSegments(segments ->
        new CatalogCommand.CommitCompaction(
            session.getLease(), dataset.datasetId(), originals, segments));
  }

  private List<Segment> loadSegments(List<SegmentRef> originals) {
    Iterator<byte[]> contents =
        context.blobs().readAll(originals.stream().map(SegmentRef::blob).toList()).iterator();
    List<Segment> segments = new ArrayList<>();
    for (SegmentRef original : originals) {
      segments.add(Segment.open(contents.next(), original.statistics().toCompleteView()));
    }
    return segments;
  }

  private void stageSegment(EncodedSegment segment, VersionChecksum replacementChecksum) {
    replacementChecksum.addBatch(
        Segment.open(segment.bytes(), segment.statistics().toCompleteView()).readBatch());
    session.stageSegment(segment);
  }
}
