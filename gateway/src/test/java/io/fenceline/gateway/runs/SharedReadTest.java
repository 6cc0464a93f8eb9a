package io.fenceline.gateway.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedReadTest {
  @Test
  void callersDuringAReadShareTheNextOneEvenIfItFails() {
    var readCount = new AtomicInteger();
    var firstStart = new CompletableFuture<Integer>();
    var firstResult = new CompletableFuture<Integer>();
    var read =
        new SharedRead<>(() -> {
          int count = readCount.incrementAndGet();
          return firstStart.complete(count) ? firstResult.join() : count;
        });
    Future<Integer> first = read.startRead();
    firstStart.join();

    List<Future<Integer>> later = Stream.generate(read::startRead).limit(100).toList();
    firstResult.completeExceptionally(new IllegalStateException("no leader"));

    assertThatThrownBy(first::get).hasMessageContaining("no leader");
    assertThat(later.stream().map(Futures::await)).containsOnly(2);
    assertThat(Futures.await(read.startRead())).isEqualTo(3);
  }
}
