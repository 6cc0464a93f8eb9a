package io.fenceline.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CorePoolTest {
  private long nowNanos;
  private final CorePool pool = new CorePool(3, () -> nowNanos);
  private final List<CompletableFuture<?>> grants = new ArrayList<>();

  @Test
  void givesLongRunsTheFreeCoresAndAtLeastOne() {
    List<CorePool.Permit> shortPermits =
        Stream.generate(() -> acquirePermit(false)).limit(4).toList();
    acquirePermit(true);
    acquirePermit(true);
    assertThat(listOutcomes()).containsExactly(true, true, true, true, true, false);

    shortPermits.subList(0, 2).forEach(CorePool.Permit::close);
    assertThat(grants.getLast()).isNotDone();
    shortPermits.get(2).close();
    assertThat(grants.getLast()).isDone();
  }

  @Test
  void passesACoreOnAfterAQuantumAndSkipsAClosedWaiter() {
    acquirePermit(false);
    acquirePermit(false);
    CorePool.Permit holder = acquirePermit(true);
    acquirePermit(true).close();
    acquirePermit(true);

    holder.acquireCore();
    assertThat(listOutcomes()).containsExactly(true, true, true, false, false);

    nowNanos += Times.SECOND;
    holder.acquireCore();
    assertThat(listOutcomes()).containsExactly(true, true, true, false, true, false);
  }

  private CorePool.Permit acquirePermit(boolean isLong) {
    CorePool.Permit permit = pool.openPermit(isLong, grants::add);
    permit.acquireCore();
    return permit;
  }

  private List<Boolean> listOutcomes() {
    return grants.stream().map(grant -> grant.state() == Future.State.SUCCESS).toList();
  }
}
