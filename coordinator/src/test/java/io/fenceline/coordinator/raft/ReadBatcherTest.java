package io.fenceline.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class ReadBatcherTest {
  @Test
  void neverReusesConfirmationThatStartedBeforeRead() {
    List<CompletableFuture<Long>> confirmations = new CopyOnWriteArrayList<>();
    var batcher =
        new ReadBatcher(() -> {
          confirmations.add(new CompletableFuture<>());
          return confirmations.getLast();
        });
    CompletableFuture<String> first = batcher.scheduleRead(() -> "first");
    CompletableFuture<String> second = batcher.scheduleRead(() -> "second");
    CompletableFuture<String> third = batcher.scheduleRead(() -> "third");

    confirmations.getFirst().complete(1L);
    assertThat(first.join()).isEqualTo("first");
    confirmations
        .getLast()
        .completeExceptionally(new FencelineException(ErrorCode.NOT_LEADER, "deposed"));

    assertThatThrownBy(second::join).hasMessageContaining("deposed");
    assertThatThrownBy(third::join).hasMessageContaining("deposed");
    assertThat(confirmations).hasSize(2);
  }
}
