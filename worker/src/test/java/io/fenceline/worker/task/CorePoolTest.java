package io.fenceline.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.worker.task.CorePool.Use;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CorePoolTest {
  private long nowNanos;
  private long cpuNanos;
  private boolean hasStreams;
  private final CorePool pool = new CorePool(3, () -> nowNanos, () -> cpuNanos, () -> hasStreams);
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
  void keepsHalfTheCoresOfASaturatedHostUntilTheStreamsHaveEnded() {
    hasStreams = true;
    CorePool.Permit starved = acquirePermit(Use.LONG);
    nowNanos += Times.SECOND;
    starved.close();
    Stream.of(Use.LONG, Use.LONG, Use.LONG).forEach(this::acquirePermit);
    assertThat(listOutcomes()).containsExactly(true, true, true, false);

    hasStreams = false;
    acquirePermit(Use.LONG);
    assertThat(listOutcomes()).containsExactly(true, true, true, true, false);
  }

  @Test
  void servesARetryFirst() {
    CorePool.Permit holder = acquirePermit(Use.LONG);
    Stream.of(Use.LONG, Use.LONG, Use.LONG, Use.LONG_RETRY).forEach(this::acquirePermit);

    holder.close();

    assertThat(listOutcomes()).containsExactly(true, true, true, false, true);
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
