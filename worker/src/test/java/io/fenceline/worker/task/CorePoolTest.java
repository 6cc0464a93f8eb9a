package io.fenceline.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.cluster.CpuMeter;
import io.fenceline.core.Times;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.worker.task.CorePool.Use;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CorePoolTest {
  private long nowNanos;
  private PhaseTimes threadTimes = PhaseTimes.EMPTY;
  private Optional<CpuMeter.Usage> hostUsage = Optional.empty();
  private boolean hasStreams;
  private final CorePool pool =
      new CorePool(3, 5, () -> nowNanos, () -> threadTimes, () -> hostUsage, () -> hasStreams);
  private final List<CompletableFuture<?>> grants = new ArrayList<>();

  @Test
  void givesLongRunsTheFreeCoresAndAtLeastOne() {
    List<CorePool.Permit> shortPermits =
        Stream.generate(() -> acquirePermit(Use.SHORT)).limit(4).toList();
    acquirePermit(Use.LONG);
    acquirePermit(Use.LONG);
    assertThat(listOutcomes()).containsExactly(true, true, true, true, true, false);

    shortPermits.subList(0, 2).forEach(CorePool.Permit::close);
    assertThat(grants.getLast()).isNotDone();
    shortPermits.get(2).close();
    assertThat(grants.getLast()).isDone();
  }

  @Test
  void passesACoreOnAfterAQuantumAndSkipsAClosedWaiter() {
    acquirePermit(Use.SHORT);
    acquirePermit(Use.SHORT);
    CorePool.Permit holder = acquirePermit(Use.LONG);
    acquirePermit(Use.LONG).close();
    acquirePermit(Use.LONG);

    holder.acquireCore();
    assertThat(listOutcomes()).containsExactly(true, true, true, false, false);

    nowNanos += Times.SECOND;
    holder.acquireCore();
    assertThat(listOutcomes()).containsExactly(true, true, true, false, true, false);
  }

  @Test
  void longThreadGivesItsCoreToShortWorkWithinItsQuantum() {
    CorePool.Permit holder = acquirePermit(Use.LONG);
    Stream.of(Use.LONG, Use.LONG, Use.SHORT).forEach(this::acquirePermit);

    holder.acquireCore();

    assertThat(listOutcomes()).containsExactly(true, true, true, true, false);
  }

  @Test
  void keepsOneCoreOfASaturatedHostUntilTheStreamsHaveEnded() {
    hasStreams = true;
    runQuanta(0, Phase.CORES, 30);

    Stream.of(Use.LONG, Use.LONG).forEach(this::acquirePermit);
    assertThat(listOutcomes()).containsExactly(true, false);

    hasStreams = false;
    Stream.of(Use.LONG, Use.LONG).forEach(this::acquirePermit);
    assertThat(listOutcomes()).containsExactly(true, true, true, false);
  }

  @Test
  void takesTheIdleCoresOfOtherWorkers() {
    hasStreams = true;
    runQuanta(0, Phase.CORES, 30);
    runQuanta(0.7, Phase.EVALUATION, 10);
    Stream.generate(() -> Use.LONG).limit(5).forEach(this::acquirePermit);
    for (int index = 0; index < 2; index++) {
      nowNanos += Times.SECOND;
      acquirePermit(Use.LONG);
    }

    assertThat(listOutcomes()).containsExactly(true, true, true, true, true, false, false);
  }

  @Test
  void pauseIsNotTakenForSaturation() {
    hasStreams = true;
    runQuanta(0.1, Phase.PAUSE, 10);

    Stream.generate(() -> Use.LONG).limit(4).forEach(this::acquirePermit);

    assertThat(listOutcomes()).containsExactly(true, true, true, false);
  }

  @Test
  void smallerRunGoesFirstUntilALargerOneIsOverdue() {
    Stream.of(Use.SHORT, Use.SHORT).forEach(this::acquirePermit);
    CorePool.Permit small = acquirePermit(new Use(4 * Times.SECOND));
    acquirePermit(new Use(Times.MINUTE));
    CompletableFuture<?> largeGrant = grants.getLast();

    nowNanos += Times.SECOND / 4;
    small.acquireCore();
    assertThat(largeGrant).isNotDone();

    nowNanos += 3 * Times.SECOND / 4;
    small.acquireCore();
    assertThat(largeGrant).isCompleted();
  }

  @Test
  void servesARetryFirst() {
    CorePool.Permit holder = acquirePermit(Use.LONG);
    Stream.of(Use.LONG, Use.LONG, Use.LONG, Use.LONG_RETRY).forEach(this::acquirePermit);

    holder.close();

    assertThat(listOutcomes()).containsExactly(true, true, true, false, true);
  }

  @Test
  void runQueueDelaysBesideIdleCoresRemoveNoCore() {
    hasStreams = true;
    runQuanta(0.3, Phase.CORES, 30);

    Stream.generate(() -> Use.LONG).limit(3).forEach(this::acquirePermit);

    assertThat(listOutcomes()).containsOnly(true);
  }

  @Test
  void starvedLongRunsGetMoreThreadsUpToTheWorkersShare() {
    hasStreams = true;
    runQuanta(0, Phase.CORES, 300);

    Stream.generate(() -> Use.LONG).limit(4).forEach(this::acquirePermit);

    assertThat(listOutcomes()).containsExactly(true, true, true, false);
  }

  private void runQuanta(double idleFraction, Phase phase, int count) {
    hostUsage = Optional.of(new CpuMeter.Usage(idleFraction, 0));
    for (int index = 0; index < count; index++) {
      try (var _ = acquirePermit(Use.LONG)) {
        nowNanos += 20 * Times.MILLISECOND;
        threadTimes = threadTimes.addNanos(phase, 20 * Times.MILLISECOND);
      }
    }
    grants.clear();
  }

  private CorePool.Permit acquirePermit(Use use) {
    CorePool.Permit permit = pool.openPermit(() -> use, grants::add);
    permit.acquireCore();
    return permit;
  }

  private List<Boolean> listOutcomes() {
    return grants.stream().map(grant -> grant.state() == Future.State.SUCCESS).toList();
  }
}
