package io.fenceline.coordinator.catalog;

import static io.fenceline.coordinator.catalog.CatalogFixture.DATASET;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.cluster.catalog.ManifestReader;
import io.fenceline.core.ContentHash;
import io.fenceline.core.NodeId;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogCommand.AcquireCatalogLease;
import io.fenceline.protocol.catalog.CatalogCommand.CommitCompaction;
import io.fenceline.protocol.catalog.CatalogCommand.CommitImport;
import io.fenceline.protocol.catalog.CatalogCommand.RevertDataset;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetStatistics;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.ReadManifest;
import io.fenceline.protocol.catalog.SegmentFilter;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.protocol.catalog.StagedSegment;
import io.fenceline.protocol.lease.Lease;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the catalog's packed manifests with lists, under random commands and restarts. */
class PackedManifestTest {
  private final CatalogFixture catalog = new CatalogFixture();
  private final Map<ContentHash, List<SegmentRef>> expectedById = new LinkedHashMap<>();
  private final List<Snapshot> snapshots = new ArrayList<>();
  private final Set<SegmentRef> allSegments = new HashSet<>();
  private SplittableRandom random = new SplittableRandom(0);
  private long knownTime = 1_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void packingChangesNoManifestVerdictOrSize(long seed) {
    random = new SplittableRandom(seed);
    importSegments(10, false);
    for (int step = 0; step < 150; step++) {
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> importSegments(random.nextInt(1, 8), false);
        case 3 -> importSegments(1, true);
        case 4 -> snapshots.add(catalog.sealSnapshot());
        case 5 -> revertToRandomSnapshot();
        case 6, 7, 8 -> compactRandomSegments();
        default ->
            packSegments(
                drawElement(List.copyOf(expectedById.keySet())),
                random.nextInt(1, 4),
                random.nextInt(1, 6));
      }
      expectedById.forEach(this::assertManifest);
    }

    Set<SegmentRef> referenced =
        expectedById.values().stream().flatMap(List::stream).collect(Collectors.toSet());
    allSegments.removeAll(referenced);
    assertThat(catalog.getVerdicts(List.copyOf(referenced))).containsOnly(Verdict.COMMITTED);
    assertThat(catalog.getVerdicts(List.copyOf(allSegments))).containsOnly(Verdict.DEAD);
    Map<String, Long> byteCounts =
        catalog.group.readLocal(
            (machine, _) -> machine.getDatasetTable().countBytesByName(_ -> true));
    assertThat(byteCounts)
        .containsEntry(
            DATASET, referenced.stream().mapToLong(each -> each.blob().byteCount()).sum());
  }

  @Test
  void readOfManyRepliesEndsThoughEachIsFollowedByACompaction() {
    int segmentCount = 4 * ReadManifest.MAX_SCANNED_SEGMENT_COUNT;
    ContentHash datasetId = importSegments(segmentCount, false);
    packSegments(datasetId, 60, SegmentFilter.PAGE_SEGMENT_COUNT);
    List<Long> startOrdinals = new ArrayList<>();
    Function<ReadManifest, Manifest> compactingCatalog =
        request -> {
          // The second compaction replaces segments that the reader has.
          int index = startOrdinals.size() == 2 ? 3_000 : getSegments(datasetId).size() - 2;
          compactSegments(index, index + 2, false);
          Manifest reply = readReply(request);
          startOrdinals.add(reply.startOrdinal());
          return reply;
        };

    Manifest manifest =
        new ManifestReader(compactingCatalog, datasetId, SegmentFilter.ALL, Integer.MAX_VALUE)
            .readManifest();

    assertThat(manifest.segments()).isEqualTo(getSegments(datasetId));
    assertThat(startOrdinals).hasSize(5).containsOnlyOnce(0L);
  }

  @Test
  void updateAfterARestartDropsTheReplacedSegments() {
    ContentHash datasetId = importSegments(20, false);
    var reader =
        new ManifestReader(this::readReply, datasetId, SegmentFilter.ALL, Integer.MAX_VALUE);
    Manifest previous = reader.readManifest();
    compactSegments(3, 6, true);

    assertThat(reader.updateManifest(previous).segments()).isEqualTo(getSegments(datasetId));
  }

  /** A catalog of release 0.5.0 has only tails, as this one has before its first restart. */
  @Test
  void plannerPacksAnUnpackedGenerationAcrossRestarts() {
    ContentHash datasetId = importSegments(5_000, false);
    Supplier<Optional<CatalogEntry.PackSegments>> planner =
        () ->
            catalog.group.readLocal(
                (machine, _) -> machine.getDatasetTable().getPackPlanner().findCommand());

    for (var command = planner.get(); command.isPresent(); command = planner.get()) {
      catalog.group.propose(command.get()).join();
      catalog.group.restartReplica();
      assertManifest(datasetId, getSegments(datasetId));
    }

    int tailCount =
        catalog.group.readLocal((machine, _) ->
            machine
                .getDatasetTable()
                .getSegmentTable()
                .countTailSegments(datasetId, Long.MAX_VALUE, 5_000));
    assertThat(tailCount).isEqualTo(5_000 % SegmentFilter.PAGE_SEGMENT_COUNT);
    Manifest recent =
        readReply(
            new ReadManifest(
                datasetId,
                0,
                0,
                false,
                0,
                SegmentFilter.ofEventTimes(knownTime - 100, Long.MAX_VALUE),
                null));
    assertThat(recent.isComplete()).isTrue();
    assertThat(readSegments(datasetId, SegmentFilter.ALL.withSampleSize(512)))
        .hasSize(512 + tailCount);
  }

  private void assertManifest(ContentHash datasetId, List<SegmentRef> expected) {
    long time = random.nextLong(900, knownTime + 1);
    long ordinal = random.nextLong(100);
    for (SegmentFilter filter :
        List.of(
            SegmentFilter.ALL,
            SegmentFilter.ofEventTimes(time, time + 5),
            SegmentFilter.ofKnownTimesAfter(time),
            SegmentFilter.ALL.withOrdinals(ordinal, ordinal + 9))) {
      assertThat(readSegments(datasetId, filter))
          .isEqualTo(
              expected.stream().filter(each -> filter.includesSegment(each.statistics())).toList());
    }
  }

  private ContentHash importSegments(int count, boolean isBackfill) {
    if (isBackfill) {
      catalog.sealSnapshot();
    }
    List<SegmentRef> segments =
        new ArrayList<>(
            expectedById.isEmpty() ? List.of() : getSegments(catalog.getDataset().datasetId()));
    long rowCount = segments.isEmpty() ? 0 : segments.getLast().statistics().maxOrdinal() + 1;
    Lease lease = catalog.acquireLease();
    List<StagedSegment> staged = new ArrayList<>();
    for (int part = 0; part < count; part++) {
      long time = isBackfill ? 1 : ++knownTime;
      staged.add(
          stageSegment(
              lease,
              part,
              new SegmentStatistics(
                  1, 1, time - random.nextInt(30), time, time, time, part, part)));
      segments.add(
          new SegmentRef(
              staged.getLast().blob().toBlobRef(),
              staged.getLast().statistics().shiftOrdinals(rowCount)));
    }
    DatasetInfo dataset =
        catalog
            .call(
                new CommitImport(
                    lease,
                    DATASET,
                    CatalogFixture.SCHEMA,
                    staged,
                    List.of(),
                    isBackfill,
                    null,
                    null))
            .dataset();
    setSegments(dataset.datasetId(), segments);
    return dataset.datasetId();
  }

  private void compactRandomSegments() {
    int count = getSegments(catalog.getDataset().datasetId()).size();
    int fromIndex = random.nextInt(count);
    compactSegments(
        fromIndex, Math.min(count, fromIndex + random.nextInt(1, 7)), random.nextBoolean());
  }

  private void compactSegments(int fromIndex, int toIndex, boolean restarts) {
    ContentHash datasetId = catalog.getDataset().datasetId();
    List<SegmentRef> segments = new ArrayList<>(getSegments(datasetId));
    List<SegmentRef> replaced = List.copyOf(segments.subList(fromIndex, toIndex));
    SegmentTotals totals = SegmentTotals.of(replaced.stream().map(SegmentRef::statistics).toList());
    DatasetStatistics bounds = totals.statistics();
    Lease lease =
        (Lease) applyCommand(new AcquireCatalogLease("compaction", new NodeId("gateway")));
    StagedSegment merged =
        stageSegment(
            lease,
            0,
            new SegmentStatistics(
                (int) bounds.rowCount(),
                1,
                bounds.minEventTime(),
                bounds.maxEventTime(),
                bounds.minKnownTime(),
                bounds.maxKnownTime(),
                totals.minOrdinal(),
                totals.maxOrdinal()));
    applyCommand(new CommitCompaction(lease, datasetId, replaced, List.of(merged)));
    if (restarts) {
      catalog.group.restartReplica();
    }
    segments.subList(fromIndex, toIndex).clear();
    segments.add(fromIndex, new SegmentRef(merged.blob().toBlobRef(), merged.statistics()));
    setSegments(datasetId, segments);
  }

  /**
   * Trims the segment that a compaction has merged across the snapshot's end, as a gateway does.
   */
  private void revertToRandomSnapshot() {
    if (snapshots.isEmpty()) {
      return;
    }
    Snapshot snapshot = drawElement(snapshots);
    DatasetInfo target = snapshot.findDataset(DATASET).orElseThrow();
    long rowCount = target.statistics().rowCount();
    List<SegmentRef> segments = new ArrayList<>(getSegments(target.datasetId()));
    segments.removeIf(each -> each.statistics().maxOrdinal() >= rowCount);
    long start = segments.isEmpty() ? 0 : segments.getLast().statistics().maxOrdinal() + 1;
    Lease lease = catalog.acquireLease();
    List<StagedSegment> trimmed =
        start == rowCount
            ? List.of()
            : List.of(
                stageSegment(
                    lease,
                    0,
                    new SegmentStatistics(
                        (int) (rowCount - start), 1, 990, 999, 999, 999, start, rowCount - 1)));
    trimmed.forEach(
        each -> segments.add(new SegmentRef(each.blob().toBlobRef(), each.statistics())));
    catalog.call(
        new RevertDataset(
            lease,
            DATASET,
            snapshot.snapshotId(),
            catalog.readManifest(target).compactionCount(),
            trimmed,
            "revert " + lease.fenceToken()));
    setSegments(catalog.getDataset().datasetId(), segments);
  }

  private void packSegments(ContentHash datasetId, int pageCount, int pageSegmentCount) {
    catalog
        .group
        .propose(new CatalogEntry.PackSegments(datasetId, pageCount, pageSegmentCount))
        .join();
  }

  private Object applyCommand(CatalogCommand command) {
    return catalog.group.propose(new CatalogEntry.Command(command)).join();
  }

  private List<SegmentRef> readSegments(ContentHash datasetId, SegmentFilter filter) {
    return new ManifestReader(this::readReply, datasetId, filter, Integer.MAX_VALUE)
        .readManifest()
        .segments();
  }

  private Manifest readReply(ReadManifest request) {
    return catalog.group.readLocal((machine, _) -> machine.readManifest(request));
  }

  private List<SegmentRef> getSegments(ContentHash datasetId) {
    return expectedById.get(datasetId);
  }

  private void setSegments(ContentHash datasetId, List<SegmentRef> segments) {
    expectedById.put(datasetId, segments);
    allSegments.addAll(segments);
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static StagedSegment stageSegment(Lease lease, long part, SegmentStatistics statistics) {
    return new StagedSegment(
        CatalogFixture.stageSegment(lease, part, statistics.rowCount(), 0, 0).blob(), statistics);
  }
}
