package io.fenceline.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Futures;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class CapacityLimitTest {
  @Test
  void leavesTheHeadroomToOtherOperations() {
    var limit = new CapacityLimit("tests", 10);
    limit.acquireWithHeadroom(6, 3);
    var acquisition = new FutureTask<>(() -> limit.acquireWithHeadroom(2, 3), true);
    Thread thread = Thread.ofPlatform().start(acquisition);
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }

    assertThat(acquisition.isDone()).isFalse();
    limit.acquireCapacity(4);
    limit.releaseCapacity(6);

    assertThat(Futures.await(acquisition)).isTrue();
  }
}
