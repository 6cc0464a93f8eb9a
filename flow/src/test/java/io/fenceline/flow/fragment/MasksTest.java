package io.fenceline.flow.fragment;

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

class MasksTest {
  @Test
  void cutsAFewNestedMasks() {
    assertThat(planNestedMasks(8).columns()).isNotEmpty();
  }

  @Test
  void doesNotSearchHundredsOfNestedMasksForCuts() {
    assertThat(planNestedMasks(400).columns().size()).isZero();
  }

  private static Fragment planNestedMasks(int maskCount) {
    var text = new StringBuilder("input trades\nbar 1m\nlet x0 = last(trades.price)\n");
    for (int index = 0; index < maskCount; index++) {
      text.append("let x%d = if(x%d > %<d, x%<d, null)\n".formatted(index + 1, index));
    }
    text.append("output y = if(x%d > 0, ts_median(x0, 500), null)".formatted(maskCount));
    var dataset =
        new DatasetBinding(
            ContentHash.ZERO, Schema.of(new Schema.Column("price", ColumnType.FLOAT64)));
    Plan plan =
        FlowCompiler.compile(FlowSource.of(text.toString()), Map.of(), _ -> Optional.of(dataset))
            .plan();
    return FragmentPlanner.planFlow(plan, 1000, List.of());
  }
}
