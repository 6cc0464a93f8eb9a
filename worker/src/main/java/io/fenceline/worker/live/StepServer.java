package io.fenceline.worker.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.engine.bars.live.BarUpdate;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.flow.plan.Plan;
import io.fenceline.transport.Payload;
import io.fenceline.worker.live.PartitionProtocol.Failure;
import io.fenceline.worker.live.PartitionProtocol.FetchMode;
import io.fenceline.worker.live.PartitionProtocol.Interest;
import io.fenceline.worker.live.PartitionProtocol.Reply;
import io.fenceline.worker.live.PartitionProtocol.Step;
import io.fenceline.worker.live.PartitionProtocol.StepRange;
import io.fenceline.worker.live.SeriesRegistry.Registration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Answers one request to a {@link PartitionHost}. */
record StepServer(PartitionHost host, Interest interest) {

  private static final long POLL_NANOS = 600 * Times.MILLISECOND;
  private static final long FETCH_NANOS = 250 * Times.MILLISECOND;
  private static final long MAX_REPLY_BYTE_COUNT = 8 << 20;
  private static final int MAX_REPLY_STEP_COUNT = 8192;

  /** Registers the interest, and then calls {@code handler} while it holds the host's monitor. */
  Reply serveRequest(Function<List<Registration>, Reply> handler) {
    Map<ContentHash, Plan> compiled = host.registry.compileFlows(interest);
    synchronized (host) {
      List<ContentHash> missingDefinitionHashes = host.registry.registerSeries(interest, compiled);
      if (!compiled.isEmpty()) {
        host.notifyAll();
      }
      if (!missingDefinitionHashes.isEmpty()) {
        return new Reply(
            0, 0, List.of(), missingDefinitionHashes, Long.MIN_VALUE, List.of(), List.of(), false);
      }
      host.checkAvailable();
      List<Registration> registrations =
          interest.series().stream()
              .map(request -> requireNonNull(host.registry.findRegistration(request)))
              .toList();
      for (int index = 0; index < registrations.size(); index++) {
        registrations.get(index).hosted().markUnread(interest.unreadSteps().get(index));
      }
      return handler.apply(registrations);
    }
  }

  Reply pollSteps(List<Registration> registrations, long afterTime) {
    long dueTime =
        afterTime == Long.MIN_VALUE
            ? afterTime + 1
            : Series.findNextAsOfTime(
                registrations.stream().map(each -> each.hosted().series).toList(), afterTime);
    long deadlineNanos = System.nanoTime() + POLL_NANOS;
    while (host.getTime() < dueTime && host.awaitTime(dueTime, deadlineNanos)) {
      host.checkAvailable();
    }
    List<Step> steps = new ArrayList<>();
    long byteCount = 0;
    for (int index = 0; index < registrations.size() && afterTime > Long.MIN_VALUE; index++) {
      Registration registration = registrations.get(index);
      HostedSeries hosted = registration.hosted();
      for (var entry : hosted.log.listNewestEntries(hosted.series.findNextStep(afterTime))) {
        if (Demand.includesKeys(entry.keys(), registration.flowKeys())
            && byteCount < 8 * MAX_REPLY_BYTE_COUNT
            && steps.size() < MAX_REPLY_STEP_COUNT) {
          steps.add(createStep(index, entry));
          byteCount += entry.byteCount();
        }
      }
    }
    return createReply(host.getTime(), steps, listFailures(registrations));
  }

  /**
   * Copies the steps of {@code range} that only this worker's mirror has, so that they need not be
   * folded again. A host that replaces a failed one has none from before that.
   */
  void copyMirroredSteps(StepRange range) {
    FeedMirror mirror = host.services.mirrorsByFeedId().apply(host.id.feedId());
    Registration registration;
    synchronized (host) {
      registration = host.registry.findRegistration(interest.series().getFirst());
    }
    StepLog<BarUpdate> source =
        mirror == null || registration == null
            ? null
            : mirror.findLog(registration.hosted().series, host.id.keys());
    if (mirror == null || registration == null || source == null) {
      return;
    }
    Set<String> keys = registration.demand().keys();
    int[] slots = {};
    for (long step = range.firstStep(); step <= range.lastStep(); step++) {
      if (registration.hosted().log.findEntry(step, range.getMinBar(step), keys) == null) {
        StepLog.Entry<BarUpdate> entry = source.findEntry(step, range.getMinBar(step), keys);
        if (entry == null) {
          return;
        }
        // The keys are listed after the entry was found, so they include each of its slots.
        String[] mirrorKeys = mirror.getKeys().listKeys();
        if (slots.length < mirrorKeys.length) {
          slots = Arrays.stream(mirrorKeys).mapToInt(host.keys::resolveSlot).toArray();
        }
        BarUpdate update = BarUpdate.decode(entry.content().encode(), slots);
        if (!registration
            .hosted()
            .tryAddPastStep(update, entry.keys(), entry.inputs(), host.services.heap())) {
          return;
        }
      }
    }
  }

  Reply fetchSteps(Registration registration, StepRange range, FetchMode mode) {
    HostedSeries hosted = registration.hosted();
    long deadlineNanos = System.nanoTime() + FETCH_NANOS;
    CompletableFuture<?> computation = null;
    while (true) {
      long coveredTime = host.findCoveredTime(hosted.series, registration.demand());
      boolean isCovered = coveredTime > Long.MIN_VALUE;
      boolean isPast = coveredTime >= hosted.series.getAsOfTime(range.firstStep());
      List<Step> steps = mode == FetchMode.PROBE ? List.of() : listSteps(registration, range);
      boolean isAnswered =
          switch (mode) {
            case RETAINED -> !isCovered || isPast;
            case PROBE -> isCovered;
            case COMPUTE -> false;
          };
      if (isAnswered || !steps.isEmpty() || hosted.failure != null) {
        return createReply(coveredTime, steps, listFailures(List.of(registration)));
      }
      if (!isCovered) {
        host.checkNextAggregator();
      }
      // A loading aggregator continues from its start, so the steps before it need not wait.
      long startTime = host.findLoadingTime(hosted.series, registration.demand());
      if (mode == FetchMode.COMPUTE
          && (isPast || startTime >= hosted.series.getAsOfTime(range.firstStep()))) {
        if (hosted.pastSteps.isCompletedExceptionally()) {
          return reportComputationFailure(hosted);
        }
        if (computation == null && hosted.pastSteps.isDone()) {
          computation = new PastStepFold(host, hosted, range).start();
        }
      }
      if (!host.awaitChange(deadlineNanos)) {
        return createReply(coveredTime, List.of(), List.of());
      }
    }
  }

  /** Reports it once, so that the next request computes again. */
  private Reply reportComputationFailure(HostedSeries hosted) {
    FencelineException cause = FencelineException.from(hosted.pastSteps.exceptionNow());
    hosted.pastSteps = CompletableFuture.completedFuture(true);
    // The caller would repeat a request that fails, but another fold would be refused too.
    if (cause.getErrorCode().getCategory() != ErrorCode.Category.USER
        && cause.getErrorCode() != ErrorCode.OVERLOADED) {
      throw cause;
    }
    return createReply(
        Long.MIN_VALUE,
        List.of(),
        List.of(new Failure(0, cause.getErrorCode(), cause.getMessage())));
  }

  private static List<Step> listSteps(Registration registration, StepRange range) {
    List<Step> steps = new ArrayList<>();
    long byteCount = 0;
    for (long step = range.firstStep(); step <= range.lastStep(); step++) {
      var entry =
          registration
              .hosted()
              .log
              .findEntry(step, range.getMinBar(step), registration.demand().keys());
      if (entry == null
          || byteCount > MAX_REPLY_BYTE_COUNT
          || steps.size() == MAX_REPLY_STEP_COUNT) {
        break;
      }
      steps.add(createStep(0, entry));
      byteCount += entry.byteCount();
    }
    return steps;
  }

  private static Step createStep(int seriesIndex, StepLog.Entry<Payload> entry) {
    return new Step(seriesIndex, entry.keys() == null, entry.inputs(), entry.content());
  }

  private static List<Failure> listFailures(List<Registration> registrations) {
    List<Failure> failures = new ArrayList<>();
    for (int index = 0; index < registrations.size(); index++) {
      FencelineException cause = registrations.get(index).hosted().failure;
      if (cause != null) {
        failures.add(new Failure(index, cause.getErrorCode(), cause.getMessage()));
      }
    }
    return failures;
  }

  /** The keys are listed after the steps were chosen, so they include every slot of those. */
  private Reply createReply(long time, List<Step> steps, List<Failure> failures) {
    List<String> keys = Arrays.asList(host.keys.listKeys());
    int firstNewSlot = interest.hostId() == host.hostId ? interest.keyCount() : 0;
    List<String> newKeys = keys.subList(firstNewSlot, keys.size());
    boolean isFolding =
        interest.series().stream()
            .map(host.registry::findRegistration)
            .anyMatch(each -> each != null && !each.hosted().pastSteps.isDone());
    return new Reply(
        host.hostId, firstNewSlot, newKeys, List.of(), time, steps, failures, isFolding);
  }
}
