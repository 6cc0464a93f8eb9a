package io.fenceline.worker.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.engine.bars.live.BarUpdate;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.PastSteps;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.flow.plan.Input;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.worker.live.PartitionProtocol.StepRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Folds a range of past steps of one series into its log, and with it the missing lookbacks of the
 * other series that read the same rows, as far as they fit. All start at the same bar, since
 * loading the rows is most of the cost.
 *
 * <p>It fails with {@code OVERLOADED} if the requested series does not fit the worker's {@link
 * FeedMemory}. Its streams then get those bars in another way.
 */
final class PastStepFold {
  private static final Logger LOGGER = LoggerFactory.getLogger(PastStepFold.class);

  /** Past steps start this much earlier, for the streams that join a little behind. */
  private static final int MARGIN_STEP_COUNT = 12;

  /**
   * Past steps cover all of a horizon up to this, because other streams are about to ask for it.
   */
  private static final int MAX_EXTENDED_HORIZON = 512;

  /** A cell in the lists of its range, and in its step until that is encoded. */
  private static final int RANGE_CELL_BYTE_COUNT = 26;

  private record Member(HostedSeries hosted, Demand demand, long firstBar) {}

  private final PartitionHost host;
  private final FeedMemory heap;
  private final StepRange range;

  /** The requested series is the first. */
  private final List<Member> candidates = new ArrayList<>();

  private final List<Input> inputs;
  private final CompletableFuture<Boolean> computation = new CompletableFuture<>();

  /** The caller must hold the host's monitor until {@link #start} returns. */
  PastStepFold(PartitionHost host, HostedSeries hosted, StepRange range) {
    this.host = host;
    this.range = range;
    heap = host.services.heap();
    inputs = host.registry.getInputs();
    Map<Series, Demand> allDemands = host.registry.mergeRequestedDemands();
    long windowBar = Math.max(range.firstStep(), range.windowBar());
    int maxHorizon = Math.max(range.lookback(), MAX_EXTENDED_HORIZON);
    for (List<Series> scan : Series.groupByScan(allDemands)) {
      for (Series series : scan.contains(hosted.series) ? scan : List.<Series>of()) {
        HostedSeries member = requireNonNull(host.registry.findSeries(series));
        Demand demand = requireNonNull(allDemands.get(series));
        int horizon = demand.horizon() <= maxHorizon ? demand.horizon() : range.lookback();
        if (member.pastSteps.isDone()
            && (member.equals(hosted)
                || !hasLookback(member, demand, windowBar, range.lastStep()))) {
          // One computation serves all the streams that are waiting, whenever they joined.
          long unreadStep =
              Math.max(member.findUnreadStep(), windowBar - horizon - MAX_EXTENDED_HORIZON);
          long firstBar = Math.min(unreadStep, windowBar - horizon - MARGIN_STEP_COUNT);
          candidates.add(
              member.equals(hosted) ? 0 : candidates.size(),
              new Member(member, new Demand(demand.keys(), 0), firstBar));
        }
      }
    }
  }

  CompletableFuture<?> start() {
    HostedSeries hosted = candidates.getFirst().hosted;
    LOGGER.info(
        "Partition {} lacks {} of an aggregate of '{}'",
        host.id,
        range,
        hosted.series.aggregate().input().name());
    Thread.ofPlatform().daemon().name("live-past-steps").start(this::runFold);
    candidates.forEach(member -> member.hosted.pastSteps = computation.exceptionally(_ -> true));
    hosted.pastSteps = computation;
    return computation;
  }

  /**
   * Tells whether a series' log has all that its streams read for {@code windowBar}, or can copy it
   * from this worker's mirror.
   */
  private boolean hasLookback(HostedSeries hosted, Demand demand, long windowBar, long lastStep) {
    FeedMirror mirror = host.services.mirrorsByFeedId().apply(host.id.feedId());
    StepLog<BarUpdate> source =
        mirror == null ? null : mirror.findLog(hosted.series, host.id.keys());
    long firstStep = windowBar - host.registry.findRetainedStepCount(hosted);
    return LongStream.rangeClosed(Math.min(firstStep, lastStep), lastStep)
        .allMatch(step -> {
          long minBar = Math.max(firstStep, step - demand.horizon());
          return hosted.log.findEntry(step, minBar, demand.keys()) != null
              || (source != null && source.findEntry(step, minBar, demand.keys()) != null);
        });
  }

  private void runFold() {
    RecordingLoader loader = createLoader(candidates);
    host.services.loadPermits().acquireUninterruptibly();
    try {
      foldSteps(loader);
      computation.complete(true);
    } catch (RuntimeException | Error e) {
      loader.invalidateManifests();

      computation.completeExceptionally(FencelineException.from(e));
    } finally {
      host.services.loadPermits().release();
    }
    synchronized (host) {
      host.notifyAll();
    }
  }

  private void foldSteps(RecordingLoader loader) {
    long startNanos = System.nanoTime();
    Series series = candidates.getFirst().hosted.series;
    RecordingLoader.Loaded loaded =
        loader.loadRecordings(series.getBarStart(findFirstBar(candidates)));
    long endStep = series.findNextStep(loaded.getFrontier());
    int slotCount = loader.countSlots(loaded, host.keys);
    long downloadNanos = System.nanoTime() - startNanos;
    List<Member> members = selectMembers(endStep, slotCount);
    try {
      foldMembers(members, loaded, slotCount, downloadNanos);
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.OVERLOADED || members.size() == 1) {
        throw e;
      }
      // The revisions of the others may not have fitted.
      foldMembers(members.subList(0, 1), loaded, slotCount, downloadNanos);
    }
  }

  private void foldMembers(
      List<Member> members, RecordingLoader.Loaded loaded, int slotCount, long downloadNanos) {
    long endStep = members.getFirst().hosted.series.findNextStep(loaded.getFrontier());
    Map<StepLog<?>, Long> pins = computePins(members, endStep, slotCount);
    checkReserved(heap.tryPinSteps(pins));
    long firstBar = findFirstBar(members);
    long rangeCellCount =
        Math.min(
            countSteps(members, endStep) * Math.max(1, slotCount),
            heap.getMaxWorkByteCount() / RANGE_CELL_BYTE_COUNT / members.size());
    Map<Series, Member> membersBySeries = new HashMap<>();
    members.forEach(member -> membersBySeries.put(member.hosted.series, member));
    var observation = InputObservation.of(loaded.manifests());
    long foldStartNanos = System.nanoTime();
    try (var allocator = host.services.memory().openAllocator();
        var rangeHeap = heap.openWorkHolder();
        var revisionHeap = heap.openWorkHolder()) {
      checkReserved(rangeHeap.tryAddBytes(rangeCellCount * RANGE_CELL_BYTE_COUNT * members.size()));
      PastSteps.computeSteps(
          host.services.createContext(host.keys, allocator, host.services.loadPool(), revisionHeap),
          createLoader(members).demands(),
          _ -> firstBar,
          loaded.recordings(),
          loaded.getFrontier(),
          rangeCellCount,
          (each, update) -> {
            Member member = requireNonNull(membersBySeries.get(each));
            InputState state = observation.getStateAt(each.getAsOfTime(update.getStep()));
            checkReserved(member.hosted.tryAddPastStep(update, member.demand.keys(), state, heap));
          });
    } catch (RuntimeException e) {
      heap.unpinSteps(pins.keySet());
      throw e;
    }
    LOGGER.info(
        "Folded {} past steps of {} series of partition {} in {} ms, after {} ms of downloads",
        endStep - firstBar,
        members.size(),
        host.id,
        (System.nanoTime() - foldStartNanos) / Times.MILLISECOND,
        downloadNanos / Times.MILLISECOND);
  }

  /**
   * Returns the candidates to fold. Those that were not requested leave half of the memory, because
   * mirrors and the other partitions are about to need it.
   */
  private List<Member> selectMembers(long endStep, int slotCount) {
    long maxByteCount = heap.getPinnableByteCount() / 2;
    List<Member> members = new ArrayList<>(List.of(candidates.getFirst()));
    for (Member member : candidates.subList(1, candidates.size())) {
      members.add(member);
      if (computePins(members, endStep, slotCount).values().stream().mapToLong(each -> each).sum()
          > maxByteCount) {
        members.removeLast();
      }
    }

    return members;
  }

  private static Map<StepLog<?>, Long> computePins(
      List<Member> members, long endStep, int slotCount) {
    long stepCount = countSteps(members, endStep) + StepLog.PIN_MARGIN_STEP_COUNT;
    Map<StepLog<?>, Long> pins = new HashMap<>();
    for (Member member : members) {
      pins.put(
          member.hosted.log,
          stepCount * FeedSizes.computeStepBytes(member.demand.keys(), slotCount));
    }
    return pins;
  }

  private static long countSteps(List<Member> members, long endStep) {
    long firstBar = members.getFirst().hosted.series.schedule().getFirstBar();
    return Math.max(1, endStep - Math.max(firstBar, findFirstBar(members)));
  }

  private static long findFirstBar(List<Member> members) {
    return members.stream().mapToLong(Member::firstBar).min().orElseThrow();
  }

  private RecordingLoader createLoader(List<Member> members) {
    Map<Series, Demand> demands = new LinkedHashMap<>();
    members.forEach(member -> demands.put(member.hosted.series, member.demand));
    return new RecordingLoader(host.services, host.id, inputs, demands);
  }

  private void checkReserved(boolean isReserved) {
    if (!isReserved) {
      throw new FencelineException(
          ErrorCode.OVERLOADED,
          "The host has no memory for steps %d to %d"
              .formatted(range.firstStep(), range.lastStep()));
    }
  }
}
