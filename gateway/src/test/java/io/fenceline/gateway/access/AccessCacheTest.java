package io.fenceline.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.gateway.ManualTimeSource;
import io.fenceline.protocol.catalog.DatasetAccess;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccessCacheTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsGrantsThatWereReadBeforeAPause(boolean isExplicitLoad) {
    var clock = new ManualTimeSource();
    var loadCount = new AtomicInteger();
    var cache =
        new AccessCache(
            name -> {
              boolean isGranted = loadCount.incrementAndGet() == 1;
              clock.advanceNanos(isGranted ? 4 * Times.SECOND : 0);
              return Optional.of(
                  new DatasetAccess(
                      name, "alice", isGranted ? List.of("bob") : List.of(), List.of(), true));
            },
            clock);
    var first = isExplicitLoad ? cache.loadAccess("secret") : cache.getAccess("secret");
    assertThat(first.orElseThrow().canRead("bob")).isTrue();

    assertThat(cache.getAccess("secret").orElseThrow().canRead("bob")).isFalse();
    assertThat(cache.getAccess("secret").orElseThrow().canWrite("bob")).isFalse();
    assertThat(loadCount).hasValue(2);
  }
}
