package io.fenceline.ingest.compaction;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentSlice;
import io.fenceline.core.segment.SliceDecoder;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.StagingSession;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Rewrites a dataset's small segments as large ones, partitioned by event time.
 *
 * <p>Invariant: the replacement is committed only if its decoded bytes hold the same versions, with
 * the same ordinals and known times, as the originals.
 */
final class Compaction {

  private final IngestContext context;
  private final DatasetInfo dataset;
  private final StagingSession session;
  private final VersionChecksum originalChecksum;
  private final VersionChecksum replacementChecksum;

  Compaction(IngestContext context, DatasetInfo dataset, StagingSession session) {
    this.context = context;
    this.dataset = dataset;
    this.session = session;
    originalChecksum = new VersionChecksum(dataset.schema());
    replacementChecksum = new VersionChecksum(dataset.schema());
  }

  /** Runs on the calling thread alone, so that it takes at most one core from live appends. */
  void replaceSegments(List<SegmentRef> originals) {
    Schema schema = dataset.schema();
    for (List<SegmentSlice> partition :
        PartitionPlanner.forSchema(schema).planPartitions(loadSegments(originals))) {
      StagingSession.encodeSegments(
          SliceDecoder.decodeSlices(schema, partition), this::stageSegment);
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
      segments.add(Segment.open(contents.next(), original.statistics()));
      originalChecksum.addBatch(segments.getLast().readBatch());
    }
    return segments;
  }

  private void stageSegment(EncodedSegment segment) {
    replacementChecksum.addBatch(Segment.open(segment.bytes(), segment.statistics()).readBatch());
    session.stageSegment(segment);
  }
}
