package io.fenceline.reference.generator;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.Objects.requireNonNull;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.core.segment.StringTable;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/** Datasets as segments in memory. Thread-safe once all segments are added. */
public final class TestSegments implements SegmentLoader {
  private final Map<String, List<SegmentRef>> manifests = new HashMap<>();
  private final Map<ContentHash, MemorySegment> blobs = new HashMap<>();

  /** Partitions each dataset by event time, by known time or at random, which overlaps fully. */
  public static TestSegments partitionRandomly(TestCatalog catalog, SplittableRandom random) {
    var segments = new TestSegments();
    for (TestDataset dataset : catalog.datasets()) {
      RecordBatch batch = dataset.toBatch();
      if (dataset.versions().stream().anyMatch(each -> each.visibleTime() > each.knownTime())) {
        LateSegments.encodeVersions(dataset, random)
            .forEach(segment -> segments.addSegment(dataset.name(), segment));
        continue;
      }
      long duration = random.nextLong(1, 30) * Times.MINUTE;
      int partitionCount = random.nextInt(1, 6);
      IntToLongFunction partitioner =
          switch (random.nextInt(3)) {
            case 0 -> row -> batch.eventTimes()[row] / duration;
            case 1 -> row -> batch.knownTimes()[row] / duration;
            default -> _ -> random.nextInt(partitionCount);
          };
      Map<Long, RecordBatchBuilder> partitions = new TreeMap<>();
      for (int row = 0; row < batch.rowCount(); row++) {
        partitions
            .computeIfAbsent(
                partitioner.applyAsLong(row), _ -> new RecordBatchBuilder(batch.schema()))
            .addRows(batch, row, row + 1);
      }
      for (RecordBatchBuilder partition : partitions.values()) {
        segments.addSegment(dataset.name(), SegmentWriter.write(partition.build()));
      }
    }
    return segments;
  }

  /** Gives the inputs that {@code plan} reads as stated the manifests that the catalog would. */
  public TestSegments selectViews(Plan plan) {
    for (Input input : plan.getInputs()) {
      if (input.isAsStated()) {
        requireNonNull(manifests.get(input.name()))
            .replaceAll(each -> new SegmentRef(each.blob(), each.statistics().toStatedView(false)));
      }
    }
    return this;
  }

  public void addSegment(String datasetName, EncodedSegment segment) {
    addSegment(datasetName, segment, MemorySegment.ofArray(segment.bytes()));
  }

  /** Keeps the segment outside the heap, until the process ends. */
  public void addNativeSegment(String datasetName, EncodedSegment segment) {
    addSegment(datasetName, segment, Arena.global().allocateFrom(JAVA_BYTE, segment.bytes()));
  }

  private void addSegment(String datasetName, EncodedSegment segment, MemorySegment memory) {
    ContentHash hash = ContentHash.of(segment.bytes());
    var blobId = new BlobId(GroupId.CATALOG, datasetName, 1, blobs.size());
    var blob = new BlobRef(blobId, hash, segment.bytes().length, List.of());
    blobs.put(hash, memory);
    manifests
        .computeIfAbsent(datasetName, _ -> new ArrayList<>())
        .add(new SegmentRef(blob, segment.statistics()));
  }

  /** Returns the segments by dataset name. */
  public Map<String, List<SegmentRef>> getManifests() {
    return manifests;
  }

  @Override
  public StringTable loadKeys(SegmentRef segment) {
    return load(segment).getKeys();
  }

  @Override
  public Segment load(SegmentRef segment) {
    return Segment.open(
        requireNonNull(blobs.get(segment.blob().contentHash())), segment.statistics());
  }
}
