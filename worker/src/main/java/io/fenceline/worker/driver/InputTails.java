package io.fenceline.worker.driver;

import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.block.SegmentSource;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.engine.bars.live.Recording;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Upstream;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.SegmentFilter;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.protocol.gate.Provenance;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.worker.input.FlowRecording;
import io.fenceline.worker.input.InputServices;
import io.fenceline.worker.live.InputObservation;
import io.fenceline.worker.live.LiveInputs;
import io.fenceline.worker.task.TaskContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the datasets and upstream flows of one live stream. Confined to the task's thread, which
 * lends each tail to another thread for one poll at a time.
 */
final class InputTails implements StepInputs {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  private static final long REFRESH_INTERVAL_NANOS = 10 * Times.SECOND;

  private final TaskContext task;
  private final InputServices inputs;
  private final FlowClient flows;
  private final Map<String, Tail> tails = new HashMap<>();
  private final Map<String, List<SegmentRef>> initialSegments = new HashMap<>();

  /** The input flows of aggregates with joins, which can read any window within their max_age. */
  private final Map<Input, FlowRecording> flowRecordings = new HashMap<>();

  private long calendarAgreementTime = Long.MAX_VALUE;
  private long lastRefreshNanos = System.nanoTime();

  private interface Tail {
    boolean isComplete(long asOfTime);

    /** Returns the next segments, after a wait of up to {@link #POLL_TIMEOUT}. */
    List<SegmentRef> pollSegments(long asOfTime);

    /** Returns the producers that were silent at {@code asOfTime}, which must not decrease. */
    List<String> listSilentProducers(long asOfTime);

    default @Nullable Manifest getManifest() {
      return null;
    }
  }

  /** Waits until the inputs are complete up to {@code startTime}. */
  InputTails(TaskContext task, InputServices inputs, FlowClient flows, long startTime) {
    this.task = task;
    this.inputs = inputs;
    this.flows = flows;
    Plan plan = task.getPlan();
    long window = task.getOutput().getNextWindow();
    for (Input input : plan.getInputs()) {
      Upstream upstream = input.upstream();
      initialSegments.put(input.name(), new ArrayList<>());
      if (upstream != null && isJoined(plan, input)) {
        flowRecordings.put(input, new FlowRecording(upstream));
      }
      tails.put(
          input.name(),
          upstream != null
              ? new FlowTail(
                  upstream,
                  upstream.findFirstReadWindow(plan, input, window),
                  flowRecordings.get(input))
              : new DatasetTail(input, createFilter(input, window)));
    }
    pollTails(
        startTime,
        (name, segment) -> Objects.requireNonNull(initialSegments.get(name)).add(segment));
  }

  private static boolean isJoined(Plan plan, Input input) {
    return plan.getAggregates().stream()
        .map(aggregate -> new InputUsage(List.of(aggregate)))
        .filter(InputUsage::hasJoins)
        .flatMap(usage -> usage.getReaches().keySet().stream())
        .anyMatch(each -> each.name().equals(input.name()));
  }

  @Override
  public Map<String, List<SegmentRef>> getSegments() {
    return initialSegments;
  }

  @Override
  public void awaitSegments(long asOfTime, BiConsumer<String, SegmentRef> appender) {
    pollTails(
        asOfTime,
        (name, segment) -> {
          if (segment.statistics().minKnownTime() <= asOfTime) {
            inputs.segments().loadAsync(segment);
          }
          appender.accept(name, segment);
        });
  }

  @Override
  public void refreshRecordings(BiConsumer<String, Recording> consumer) {
    flowRecordings.forEach((input, recording) -> {
      Plan plan = task.getPlan();
      // The steps before the next window's last bar reach further back than that window.
      long window =
          Math.max(plan.getSchedule().getFirstWindow(), task.getOutput().getNextWindow() - 1);
      recording
          .pollRecording(plan.getEarliestEventTime(input, window))
          .ifPresent(each -> consumer.accept(input.name(), each));
    });
    if (System.nanoTime() - lastRefreshNanos < REFRESH_INTERVAL_NANOS) {
      return;
    }
    lastRefreshNanos = System.nanoTime();
    for (Input input : task.getPlan().getInputs()) {
      if (input.upstream() == null) {
        // The view can still be that of the previous window.
        long window =
            Math.max(
                task.getPlan().getSchedule().getFirstWindow(),
                task.getOutput().getNextWindow() - 2);
        SegmentFilter filter = createFilter(input, window);
        Manifest manifest = inputs.catalog().getManifest(input.datasetId(), filter);
        consumer.accept(
            input.name(),
            Recording.of(
                manifest.segments(), manifest.dataset().frontier(), filter.afterEventTime()));
      }
    }
  }

  private SegmentFilter createFilter(Input input, long firstWindow) {
    return SegmentFilter.ofEventTimes(
        SegmentSource.findExpiryTime(task.getPlan(), input, firstWindow), Long.MAX_VALUE);
  }

  private void pollTails(long asOfTime, BiConsumer<String, SegmentRef> appender) {
    while (!tails.values().stream().allMatch(tail -> tail.isComplete(asOfTime))) {
      calendarAgreementTime = task.findCalendarAgreementTime();
      Map<String, CompletableFuture<List<SegmentRef>>> polls = new HashMap<>();
      tails.forEach((name, tail) -> {
        if (!tail.isComplete(asOfTime)) {
          polls.put(
              name,
              CompletableFuture.supplyAsync(
                  () -> tail.pollSegments(asOfTime), Thread::startVirtualThread));
        }
      });
      long startNanos = System.nanoTime();
      task.idleUntil(CompletableFuture.allOf(polls.values().toArray(CompletableFuture<?>[]::new)));
      if (System.nanoTime() - startNanos >= POLL_TIMEOUT.toNanos()) {
        task.reportLateInput();
      }
      polls.forEach(
          (name, poll) -> Futures.await(poll).forEach(segment -> appender.accept(name, segment)));
    }
    if (tails.values().stream().noneMatch(DatasetTail.class::isInstance)) {
      // An input flow is complete up to its next window, which can be days ahead, or never come.
      // A batch run can also have published its windows before their as-of times.
      task.idleUntilTime(asOfTime);
    }
    List<Manifest> manifests =
        tails.values().stream().map(Tail::getManifest).filter(Objects::nonNull).toList();
    List<String> silentProducers =
        tails.values().stream()
            .flatMap(tail -> tail.listSilentProducers(asOfTime).stream())
            .distinct()
            .toList();
    task.getOutput()
        .setLiveInputs(
            new InputState(LiveInputs.describeInputs(manifests).snapshotId(), silentProducers));
  }

  private final class DatasetTail implements Tail {
    private final Input input;
    private final SegmentFilter filter;
    private @Nullable Manifest manifest;

    DatasetTail(Input input, SegmentFilter filter) {
      this.filter = filter;
      this.input = input;
    }

    @Override
    public boolean isComplete(long asOfTime) {
      return manifest != null && manifest.dataset().frontier() >= asOfTime;
    }

    /** Takes no segment before it is needed, because compaction may retire it meanwhile. */
    @Override
    public List<SegmentRef> pollSegments(long asOfTime) {
      long nextOrdinal = manifest == null ? 0 : manifest.dataset().statistics().rowCount();
      Manifest next =
          inputs
              .catalog()
              .createManifestReader(
                  input.datasetId(),
                  filter.withOrdinals(nextOrdinal, Long.MAX_VALUE),
                  Integer.MAX_VALUE)
              .pollManifest(asOfTime, false, POLL_TIMEOUT);
      if (next.dataset().frontier() >= asOfTime) {
        manifest = next;
        return next.segments();
      }
      if (!next.dataset().isLive()) {
        throw new FencelineException(
            ErrorCode.DATASET_NOT_LIVE,
            "A backfill or restore has replaced generation %d of dataset '%s': start the stream again"
                .formatted(next.dataset().generation(), input.name()));
      }
      return List.of();
    }

    @Override
    public List<String> listSilentProducers(long asOfTime) {
      return manifest == null
          ? List.of()
          : InputObservation.of(List.of(manifest)).getStateAt(asOfTime).silentProducers();
    }

    @Override
    public @Nullable Manifest getManifest() {
      return manifest;
    }
  }

  private final class FlowTail implements Tail {
    private final Upstream upstream;
    private final @Nullable FlowRecording recording;
    private final NavigableMap<Long, List<String>> silentProducersByWindow = new TreeMap<>();
    private long nextWindow;

    FlowTail(Upstream upstream, long firstWindow, @Nullable FlowRecording recording) {
      this.recording = recording;
      this.upstream = upstream;
      nextWindow = firstWindow;
    }

    @Override
    public boolean isComplete(long asOfTime) {
      return nextWindow > upstream.getSchedule().findLastSealedWindow(asOfTime);
    }

    @Override
    public List<SegmentRef> pollSegments(long asOfTime) {
      // Later windows can have been published with a calendar that this version lacks.
      long lastWindow =
          upstream.getSchedule().findLastSealedWindow(Math.max(asOfTime, calendarAgreementTime));
      List<Publication> publications =
          Futures.await(
              flows.readFlow(
                  upstream.getFlowId(),
                  new WindowRange(nextWindow, lastWindow + 1),
                  POLL_TIMEOUT,
                  /* includesEvicted= */ false));
      if (!publications.isEmpty()) {
        nextWindow = publications.getLast().windows().end();
      }
      for (Publication publication : publications) {
        Provenance provenance = publication.provenance();
        silentProducersByWindow.put(
            publication.windows().start(),
            provenance == null ? List.of() : provenance.inputs().silentProducers());
      }
      List<SegmentRef> segments = inputs.flowSegments().createSegments(upstream, publications);
      if (recording != null) {
        segments.forEach(recording::addSegment);
      }
      return segments;
    }

    @Override
    public List<String> listSilentProducers(long asOfTime) {
      var entry =
          silentProducersByWindow.floorEntry(upstream.getSchedule().findLastSealedWindow(asOfTime));
      if (entry == null) {
        return List.of();
      }
      silentProducersByWindow.headMap(entry.getKey()).clear();
      return entry.getValue();
    }
  }
}
