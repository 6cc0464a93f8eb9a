package io.fenceline.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatcherTest {
  @Test
  void handsEachItemToExactlyOneThreadInFullBatchesOfOneKey() {
    var batcher = new Batcher<Integer, Integer>(Duration.ofHours(1));

    List<CompletableFuture<List<Integer>>> calls =
        IntStream.range(0, 40)
            .mapToObj(item ->
                CompletableFuture.supplyAsync(
                    () -> batcher.joinBatch(item % 2, item, items -> items.size() == 5),
                    Thread::startVirtualThread))
            .toList();

    List<List<Integer>> batches =
        calls.stream().map(CompletableFuture::join).filter(batch -> !batch.isEmpty()).toList();
    assertThat(batches)
        .hasSize(8)
        .allMatch(batch -> batch.stream().map(item -> item % 2).distinct().count() == 1);
    assertThat(batches.stream().flatMap(List::stream).sorted())
        .containsExactlyElementsOf(IntStream.range(0, 40).boxed().toList());
  }

  @Test
  void closesABatchThatIsNotFullAfterItsDelay() {
    var batcher = new Batcher<String, Integer>(Duration.ofMillis(1));

    assertThat(batcher.joinBatch("key", 1, _ -> false)).containsExactly(1);
    assertThat(batcher.joinBatch("key", 2, _ -> false)).containsExactly(2);
  }
}
