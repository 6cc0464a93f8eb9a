package io.fenceline.testing.faults.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.fragment.Column;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.fragment.FragmentPlanner;
import io.fenceline.flow.plan.Plan;
import io.fenceline.testing.faults.history.FlowSpec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** No response shows a mask or a split, so this checks that the load's flows have them. */
class FeatureLoadTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void splitFlowIsComputedInBuckets() {
    Fragment fragment = planFlow(FeatureLoad.drawSplitFlow("d", random), false);

    assertThat(fragment.columns())
        .anyMatch(column -> column.purpose() == Column.Purpose.SPLITTING && column.bucketCount() > 1);
  }

  @Test
  void universeFlowIsNarrowedByItsSharedUniverse() {
    assertThat(planFlow(FeatureLoad.drawUniverseFlow("d", random), true).isNarrow()).isTrue();
  }

  private static Fragment planFlow(FlowSpec flow, boolean sharesUniverse) {
    var binding = new DatasetBinding(ContentHash.ZERO, Schema.of(new Schema.Column("value", ColumnType.INT64)));
    Plan plan = FlowCompiler.compile(FlowSource.of(flow.formatSource()), Map.of(), _ -> Optional.of(binding)).plan();
    List<Integer> sharedIds = java.util.stream.IntStream.range(0, plan.getNodes().size()).filter(id -> sharesUniverse && plan.getNodes().get(id).toString().contains("cs_top")).boxed().toList();
    return FragmentPlanner.planFlow(plan, FeatureLoad.WIDE_KEY_COUNT, sharedIds);
  }
}
