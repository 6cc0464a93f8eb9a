package io.fenceline.gateway.results;

import static java.util.Objects.requireNonNull;

import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.bars.block.KeyBucket;
import io.fenceline.engine.bars.block.SegmentSource;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.flows.StoredFlows;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.SegmentFilter;
import io.fenceline.protocol.gate.RunSpec;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Evaluates ascending windows over everything that is known now. A delay that reaches from the
 * first window's lookback to the newest version makes the ordinary engine do that. Not thread-safe.
 */
final class HindsightEvaluator {
  private static final long MAX_SCANNED_ROW_COUNT = 1_000_000_000;
  static final long MAX_MEMORY_BYTES = 512 << 20;
  private static final Set<ColumnType> NUMERIC_TYPES = Set.of(ColumnType.INT64, ColumnType.FLOAT64);

  private final Plan plan;
  private final CatalogClient catalog;
  private final Map<String, ContentHash> currentIds = new HashMap<>();
  private final Map<String, SegmentSource.Listing> listings = new HashMap<>();
  private final Map<BlobRef, byte[]> suppliedContents = new HashMap<>();
  private final ScratchMemory scratchMemory;
  private final BlobClient blobs;
  private Map<List<ContentHash>, List<BarBlock>> previousBlocks = new HashMap<>();
  private long scannedRowCount;

  HindsightEvaluator(ClusterClients cluster, RunSpec run, long firstWindow) {
    checkLimit("bytes of memory", run.flow().cost().memoryBytes(), MAX_MEMORY_BYTES);
    Plan publishedPlan = StoredFlows.compileFlow(cluster, run).plan();
    Arguments.checkArgument(
        !publishedPlan.hasUpstream(),
        "The flow reads other flows, whose windows are never revised; measure the drift of those");
    Arguments.checkArgument(
        !publishedPlan.hasStates(),
        "The flow has states, which revisions never restate; measure the drift of a flow without them");
    long newestKnownTime = publishedPlan.getSchedule().getAsOfTime(firstWindow);
    long oldestEventTime = publishedPlan.getSchedule().getWindowEnd(firstWindow);
    for (Input input : publishedPlan.getInputs()) {
      DatasetInfo dataset = getCurrentDataset(cluster, input);
      currentIds.put(input.name(), dataset.datasetId());
      newestKnownTime = Math.max(newestKnownTime, dataset.statistics().maxKnownTime());
      oldestEventTime = Math.min(oldestEventTime, dataset.statistics().minEventTime());
    }
    Schedule schedule = publishedPlan.getSchedule();
    // A first release is evaluated at its own bar's end plus the delay.
    long firstBar =
        Math.max(
            schedule.getFirstBar(),
            schedule.getLastBarOfWindow(firstWindow) - publishedPlan.getLookbackBars());
    long delay = newestKnownTime - Math.max(oldestEventTime, schedule.getBarEnd(firstBar));
    checkTimeRange(delay >= 0);
    plan = publishedPlan.withDelay(delay);
    scratchMemory = new ScratchMemory(cluster.node().getDataDirectory());
    blobs = cluster.blobs();
    catalog = cluster.catalog();
  }

  /** Evaluates windows as they were published. Each input flow needs {@link #setSegments}. */
  HindsightEvaluator(ClusterClients cluster, Plan plan) {
    this.plan = plan;
    plan.getInputs().forEach(input -> currentIds.put(input.name(), input.datasetId()));
    scratchMemory = new ScratchMemory(cluster.node().getDataDirectory());
    blobs = cluster.blobs();
    catalog = cluster.catalog();
  }

  /** After a backfill, revert or restore, only the current generation gets new versions. */
  private static DatasetInfo getCurrentDataset(ClusterClients cluster, Input input) {
    DatasetInfo original =
        cluster.catalog().getManifest(input.datasetId(), SegmentFilter.NONE).dataset();
    DatasetInfo newest = cluster.catalog().call(new CatalogQuery.GetDataset(original.name()));
    DatasetInfo current = input.isAsStated() ? newest.toStatedView() : newest;
    if (current.datasetId().equals(input.datasetId())) {
      return original;
    }
    for (Schema.Column column : original.schema().columns()) {
      int index = current.schema().indexOf(column.name());
      ColumnType type = index < 0 ? column.type() : current.schema().columns().get(index).type();
      if (type != column.type() && !NUMERIC_TYPES.containsAll(List.of(type, column.type()))) {
        throw new FencelineException(
            ErrorCode.INVALID_STATE,
            "Column '%s' of dataset '%s' was %s when the flow ran, and is %s since a revert. Run the flow again, and measure the drift of the new version"
                .formatted(column.name(), current.name(), column.type(), type));
      }
    }
    return current;
  }

  /** Also lists the next windows' segments. */
  private SegmentSource.Listing listSegments(Input input, long afterTime, long throughTime) {
    SegmentSource.Listing listing = listings.get(input.name());
    if (listing == null || !listing.covers(afterTime, throughTime)) {
      long start = listing == null ? afterTime : Math.min(afterTime, listing.afterTime());
      long end =
          BarRange.addSaturating(
              throughTime, (long) Math.max(Times.HOUR, (double) throughTime - start));
      Manifest manifest =
          catalog.getManifest(
              requireNonNull(currentIds.get(input.name())), SegmentFilter.ofEventTimes(start, end));
      listing = new SegmentSource.Listing(manifest.segments(), start, end);
      listings.put(input.name(), listing);
    }
    return listing;
  }

  WindowResult evaluateWindow(long window) {
    return createEvaluator(window, window, new StateCursor()).evaluateWindow(window);
  }

  /** Supplies all the rows that are read of an input flow. */
  void setSegments(Input input, List<EncodedSegment> segments) {
    List<SegmentRef> references = new ArrayList<>();
    for (EncodedSegment segment : segments) {
      var blob =
          new BlobRef(
              new BlobId(GroupId.CATALOG, "windows", 0, suppliedContents.size()),
              ContentHash.of(segment.bytes()),
              segment.bytes().length,
              List.of());
      suppliedContents.put(blob, segment.bytes());
      references.add(new SegmentRef(blob, segment.statistics()));
    }
    listings.put(input.name(), SegmentSource.Listing.ofAll(references));
  }

  Evaluator createEvaluator(long firstWindow, long lastWindow, StateCursor cursor) {
    checkTimeRange(lastWindow <= plan.getSchedule().getLastWindow());
    SegmentSource segments = this::listSegments;
    List<BarBlockGroup> groups = segments.planGroups(plan, KeyBucket.ALL, firstWindow, lastWindow);
    List<List<ContentHash>> groupBlockIds =
        groups.stream()
            .map(group -> group.aggregates().stream().map(group::getBlockId).toList())
            .toList();
    previousBlocks.keySet().retainAll(Set.copyOf(groupBlockIds));
    var blocks = new LinkedHashMap<List<ContentHash>, List<BarBlock>>();
    // The run's own estimate is for one fragment, but this evaluates the whole plan for all keys.
    long byteCount = 0;
    for (int index = 0; index < groups.size(); index++) {
      BarBlockGroup group = groups.get(index);
      List<ContentHash> blockIds = groupBlockIds.get(index);
      List<BarBlock> groupBlocks =
          Objects.requireNonNullElseGet(previousBlocks.get(blockIds), () -> computeBlocks(group));
      blocks.put(blockIds, groupBlocks);
      byteCount += groupBlocks.stream().mapToLong(block -> block.getMemory().byteSize()).sum();
      checkLimit("bytes of memory", byteCount, MAX_MEMORY_BYTES);
    }
    previousBlocks = blocks;
    var source = new BlockBarSource(plan, groups, List.copyOf(blocks.values()));
    checkLimit(
        "bytes of memory",
        byteCount + plan.estimateMemoryBytes(source.getKeyCount()),
        MAX_MEMORY_BYTES);
    return new Evaluator(plan, source, cursor);
  }

  private List<BarBlock> computeBlocks(BarBlockGroup group) {
    scannedRowCount +=
        group.extent().segments().values().stream()
            .flatMap(List::stream)
            .mapToLong(segment -> segment.statistics().rowCount())
            .sum();
    checkLimit("input rows", scannedRowCount, MAX_SCANNED_ROW_COUNT);
    try (Arena arena = Arena.ofShared()) {
      SegmentLoader loader =
          segment ->
              scratchMemory
                  .withArena(arena)
                  .openSegment(
                      Objects.requireNonNullElseGet(
                          suppliedContents.get(segment.blob()), () -> blobs.read(segment.blob())),
                      segment.statistics());
      return loader.readVerified(source -> BarBlockComputer.computeBlocks(group, source));
    }
  }

  private static void checkTimeRange(boolean isRepresentable) {
    if (!isRepresentable) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The drift's first window is so long before the newest record that its as-of times overflow. Pass a later --from");
    }
  }

  static void checkLimit(String unit, long amount, long limit) {
    if (amount > limit) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The drift needs at least %d %s; a gateway's limit is %d. Compare fewer windows, or a smaller flow"
              .formatted(amount, unit, limit));
    }
  }
}
