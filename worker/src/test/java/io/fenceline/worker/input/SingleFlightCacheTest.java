package io.fenceline.worker.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SingleFlightCacheTest {
  private final AtomicInteger loadCount = new AtomicInteger();

  @Test
  void sharesOneLoadBetweenConcurrentMisses() {
    var release = new CompletableFuture<String>();
    var cache =
        new SingleFlightCache<String, String>(
            Caffeine.newBuilder().build(), _ -> release.join() + loadCount.incrementAndGet());

    CompletableFuture<String> first = cache.getValue("key");
    CompletableFuture<String> second = cache.getValue("key");
    release.complete("load ");

    assertThat(first.join()).isEqualTo("load 1");
    assertThat(second.join()).isEqualTo("load 1");
    assertThat(cache.getValue("key").join()).isEqualTo("load 1");
  }

  @Test
  void loadsAgainAfterFailureAndAfterInvalidation() {
    var cache =
        new SingleFlightCache<String, Integer>(
            Caffeine.newBuilder().build(), _ -> 6 / loadCount.getAndIncrement());

    assertThatThrownBy(cache.getValue("key")::join).hasCauseInstanceOf(ArithmeticException.class);
    assertThat(cache.getValue("key").join()).isEqualTo(6);
    cache.invalidateKey("key");
    assertThat(cache.getValue("key").join()).isEqualTo(3);
  }
}
