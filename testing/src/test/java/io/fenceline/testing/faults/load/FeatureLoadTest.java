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
import io.fenceline.flow.plan.Node;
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
    Fragment fragment = planFlow(FeatureLoad.drawSplitFlow("d", random));

    assertThat(fragment.columns())
        .anyMatch(
            column -> column.purpose() == Column.Purpose.SPLITTING && column.bucketCount() > 1);
  }

  @Test
  void universeFlowIsNarrowedOnceItsLiquidityIsShared() {
    assertThat(planFlow(FeatureLoad.drawUniverseFlow("d", random)).selectedFraction())
        .isLessThan(1);
  }

  private static Fragment planFlow(FlowSpec flow) {
    var binding =
        new DatasetBinding(
            ContentHash.ZERO, Schema.of(new Schema.Column("value", ColumnType.INT64)));
    Plan plan =
        FlowCompiler.compile(
                FlowSource.of(flow.formatSource()), Map.of(), _ -> Optional.of(binding))
            .plan();
    List<Integer> liquidityIds =
        plan.getNodes().stream()
            .filter(node ->
                node instanceof Node.CrossSection call
                    && call.operator().getName().equals("cs_top"))
            .map(node -> node.arguments().getFirst())
            .toList();
    return FragmentPlanner.planFlow(plan, FeatureLoad.WIDE_KEY_COUNT, liquidityIds);
  }
}
