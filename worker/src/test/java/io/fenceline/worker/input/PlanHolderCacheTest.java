package io.fenceline.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PlanHolderCacheTest {
  private final long planByteCount = 1_000L * compilePlan().getNodes().size();

  @Test
  void evictsTheLeastRecentlyUsedAboveItsSize() {
    PlanHolderCache<String, Plan> cache = new PlanHolderCache<>(100, 2 * planByteCount, List::of);

    List.of("a", "b", "a", "c")
        .forEach(key -> cache.getValue(key, PlanHolderCacheTest::compilePlan));

    assertThat(cache.listRetainedKeys()).containsExactly("a", "c");
  }

  @Test
  void countsASharedPlanOnce() {
    PlanHolderCache<String, Plan> cache = new PlanHolderCache<>(3, planByteCount, List::of);
    Plan shared = compilePlan();

    List.of("a", "b", "c", "d").forEach(key -> cache.getValue(key, () -> shared));

    assertThat(cache.listRetainedKeys()).containsExactly("b", "c", "d");
  }

  @Test
  void keepsTheNewestValueWhateverItsSize() {
    PlanHolderCache<String, Plan> cache = new PlanHolderCache<>(100, 1, List::of);

    List.of("a", "b").forEach(key -> cache.getValue(key, PlanHolderCacheTest::compilePlan));

    assertThat(cache.listRetainedKeys()).containsExactly("b");
  }

  private static Plan compilePlan() {
    Schema schema = Schema.of(new Schema.Column("x", ColumnType.FLOAT64));
    return FlowCompiler.compile(
            FlowSource.of("input trades\nbar 1s\noutput x = last(trades.x) + 1"),
            Map.of(),
            _ -> Optional.of(new DatasetBinding(ContentHash.ZERO, schema)))
        .plan();
  }
}
