package io.fenceline.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.cluster.CpuMeter;
import io.fenceline.core.ProcessTable;
import io.fenceline.core.Times;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.worker.task.CorePool.Use;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CorePoolTest {
  /** Beside short runs, long ones leave one of them idle. */
  private static final int CORE_COUNT = 8;

  private static final int SLOT_COUNT = 3;

  private long nowNanos = Times.HOUR;
  private PhaseTimes threadTimes = PhaseTimes.EMPTY;
  private Optional<CpuMeter.Usage> hostUsage = Optional.empty();
  private boolean hasStreams = true;
  private final MemorySegment tableMemory = ProcessTable.allocateMemory();
  private final List<Runnable> polls = new ArrayList<>();
  private final CorePool pool = createPool();
  private final CorePool peer = createPool();
  private final List<CompletableFuture<?>> grants = new ArrayList<>();

  @Test
  void givesLongRunsTheCoresThatShortRunsOfAnyWorkerLeave() {
    CorePool.Permit ownShort = acquirePermit(Use.SHORT);
    List<CorePool.Permit> peerShorts = acquirePermits(peer, Use.SHORT, 5);
    grants.clear();
    acquirePermits(pool, Use.LONG, 4);
    assertThat(listOutcomes()).containsExactly(true, false, false, false);

    ownShort.close();
    assertThat(listOutcomes()).containsExactly(true, true, false, false);

    peerShorts.getFirst().close();
    runPolls();
    assertThat(listOutcomes()).containsExactly(true, true, true, false);
  }

  @Test
  void passesACoreOnAfterAQuantumAndSkipsAClosedWaiter() {
    occupyCores(6);
    CorePool.Permit holder = acquirePermit(Use.LONG);
    acquirePermit(Use.LONG).close();
    acquirePermit(Use.LONG);

    holder.acquireCore();
    assertThat(listOutcomes()).containsExactly(true, false, false);

    nowNanos += Times.SECOND;
    holder.acquireCore();
    assertThat(listOutcomes()).containsExactly(true, false, true, false);
  }

  @Test
  void longThreadGivesItsCoreToShortWorkOfAnotherWorkerWithinItsQuantum() {
    CorePool.Permit holder = acquirePermit(Use.LONG);
    acquirePermits(peer, Use.SHORT, 7);
    grants.clear();

    runPolls();
    holder.acquireCore();

    assertThat(listOutcomes()).containsExactly(false);
  }

  @Test
  void shortRunHasSpareCoresBesideLongRunsAndMediumRunOnlyIdleOnes() {
    assertThat(Stream.of(Use.SHORT, Use.MEDIUM, Use.LONG).map(pool::hasSpareCore))
        .containsExactly(true, true, false);

    acquirePermits(peer, Use.LONG, 7);
    assertThat(Stream.of(Use.SHORT, Use.MEDIUM).map(pool::hasSpareCore))
        .containsExactly(true, false);

    acquirePermits(peer, Use.SHORT, 7);
    assertThat(pool.hasSpareCore(Use.SHORT)).isFalse();
  }

  @Test
  void pausedWorkerHoldsNoCore() {
    acquirePermits(peer, Use.SHORT, 7);
    acquirePermit(Use.LONG);
    assertThat(grants.getLast()).isNotDone();

    nowNanos += HostCores.THREAD_TIMEOUT_NANOS;
    runPolls();

    assertThat(grants.getLast()).isCompleted();
  }

  @Test
  void leavesAFreeCoreToTheSmallerRunOfAnotherWorkerUnlessThatIsPaused() {
    occupyCores(6);
    CorePool.Permit holder = acquirePermit(Use.LONG);
    acquirePermits(peer, Use.MEDIUM, 1);
    acquirePermit(Use.LONG);

    holder.close();
    assertThat(listOutcomes()).containsExactly(true, false, false);

    nowNanos += HostCores.WAITER_TIMEOUT_NANOS;
    polls.getFirst().run();
    assertThat(listOutcomes()).containsExactly(true, false, true);
  }

  @Test
  void sharesHalfOfASaturatedHostWithShortRuns() {
    runQuanta(0, Phase.CORES, 30);
    CorePool.Permit shortPermit = acquirePermit(Use.SHORT);
    grants.clear();

    acquirePermits(pool, Use.LONG, 5);
    assertThat(countGrants()).isEqualTo(3);

    shortPermit.close();
    assertThat(countGrants()).isEqualTo(4);
  }

  @Test
  void keepsTheWorkersShareOfASaturatedHostOnceTheStreamsHaveEnded() {
    runQuanta(0, Phase.CORES, 30);
    acquirePermits(peer, Use.LONG, 4);
    grants.clear();

    acquirePermits(pool, Use.LONG, 4);
    assertThat(countGrants()).isEqualTo(1);

    hasStreams = false;
    runPolls();
    assertThat(countGrants()).isEqualTo(SLOT_COUNT);
  }

  @Test
  void takesTheIdleCoresOfOtherWorkers() {
    runQuanta(0, Phase.CORES, 30);
    runQuanta(7.0 / CORE_COUNT, Phase.EVALUATION, 30);

    acquirePermits(pool, Use.LONG, CORE_COUNT);

    assertThat(countGrants()).isEqualTo(CORE_COUNT);
  }

  @Test
  void subtractsOtherLoadOnAHostThatIsNeverFullyBusy() {
    runQuanta(4.0 / CORE_COUNT, Phase.EVALUATION, 30);

    acquirePermits(pool, Use.LONG, CORE_COUNT);

    assertThat(countGrants()).isEqualTo(5);
  }

  @Test
  void pauseIsNotTakenForSaturation() {
    runQuanta(1, Phase.PAUSE, 30);

    acquirePermits(pool, Use.LONG, CORE_COUNT);

    assertThat(countGrants()).isEqualTo(CORE_COUNT);
  }

  @Test
  void givesLongRunsTheirShareOnceShortRunsHaveHeldAllCoresForSeconds() {
    occupyCores(CORE_COUNT);
    acquirePermits(pool, Use.LONG, 2);

    pollFor(Times.SECOND);
    assertThat(listOutcomes()).containsExactly(false, false);

    pollFor(Times.SECOND);
    assertThat(listOutcomes()).containsExactly(true, false);
  }

  @Test
  void smallerRunGoesFirstUntilALargerOneIsOverdue() {
    occupyCores(6);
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
    occupyCores(4);
    CorePool.Permit holder = acquirePermit(Use.LONG);
    Stream.of(Use.LONG, Use.LONG, Use.LONG, Use.LONG_RETRY).forEach(this::acquirePermit);

    holder.close();

    assertThat(listOutcomes()).containsExactly(true, true, true, false, true);
  }

  @Test
  void runQueueDelaysBesideIdleCoresRemoveNoCore() {
    runQuanta(0.5, Phase.CORES, 30);

    Stream.generate(() -> Use.LONG).limit(3).forEach(this::acquirePermit);

    assertThat(listOutcomes()).containsOnly(true);
  }

  @Test
  void starvedLongRunsGetMoreThreadsUpToTheWorkersShare() {
    runQuanta(0, Phase.CORES, 300);
    acquirePermits(peer, Use.LONG, 4);
    grants.clear();

    Stream.generate(() -> Use.LONG).limit(4).forEach(this::acquirePermit);

    assertThat(listOutcomes()).containsExactly(true, true, true, false);
  }

  private CorePool createPool() {
    return new CorePool(
        SLOT_COUNT,
        new HostCores(CORE_COUNT, new ProcessTable(tableMemory), () -> hostUsage, nowNanos),
        () -> nowNanos,
        () -> threadTimes,
        polls::add,
        () -> hasStreams);
  }

  private void runQuanta(double idleFraction, Phase phase, int count) {
    hostUsage = Optional.of(new CpuMeter.Usage(idleFraction, 0));
    for (int index = 0; index < count; index++) {
      try (var _ = acquirePermit(Use.LONG)) {
        nowNanos += 20 * Times.MILLISECOND;
        threadTimes = threadTimes.addNanos(phase, 20 * Times.MILLISECOND);
      }
      runPolls();
    }
    grants.clear();
  }

  private void runPolls() {
    List<Runnable> duePolls = List.copyOf(polls);
    polls.clear();
    duePolls.forEach(Runnable::run);
  }

  private void pollFor(long nanos) {
    for (long endNanos = nowNanos + nanos; nowNanos < endNanos; nowNanos += Times.MILLISECOND) {
      runPolls();
    }
  }

  private void occupyCores(int count) {
    acquirePermits(pool, Use.SHORT, count);
    grants.clear();
  }

  private CorePool.Permit acquirePermit(Use use) {
    return acquirePermits(pool, use, 1).getFirst();
  }

  private List<CorePool.Permit> acquirePermits(CorePool cores, Use use, int count) {
    List<CorePool.Permit> permits =
        Stream.generate(() -> cores.openPermit(() -> use, grants::add)).limit(count).toList();
    permits.forEach(CorePool.Permit::acquireCore);
    return permits;
  }

  private long countGrants() {
    return listOutcomes().stream().filter(isGranted -> isGranted).count();
  }

  private List<Boolean> listOutcomes() {
    return grants.stream().map(grant -> grant.state() == Future.State.SUCCESS).toList();
  }
}
