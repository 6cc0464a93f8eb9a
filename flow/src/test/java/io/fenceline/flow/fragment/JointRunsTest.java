package io.fenceline.flow.fragment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JointRunsTest {
  private static final String SIGNAL = "cs_sum(ts_median(price, n, min_count = 1) * weight)";

  @Test
  void keepsTheRunsOfOneSignalInOneGroup() {
    List<Plan> plans =
        IntStream.range(0, 60)
            .mapToObj(index -> compileFlow(SIGNAL, 20 + index % 6, 2 + index / 6))
            .toList();

    List<List<Integer>> groups = JointRuns.chooseGroups(plans, 1_000, 500);

    assertThat(groups).hasSize(2);
    assertThat(groups)
        .allMatch(group -> group.stream().map(index -> index % 6).distinct().count() == 3);
  }

  @Test
  void joinsNoRunsThatShareLittle() {
    List<Plan> plans = IntStream.range(20, 40).mapToObj(n -> compileFlow(SIGNAL, n, 2)).toList();

    assertThat(JointRuns.chooseGroups(plans, 1_000, 500)).isEmpty();
  }

  @Test
  void joinsNoRunsWhoseStateIsLarge() {
    List<Plan> plans = List.of(compileFlow(SIGNAL, 5_000, 2), compileFlow(SIGNAL, 5_000, 3));

    assertThat(JointRuns.chooseGroups(plans, 10, 500)).hasSize(1);
    assertThat(JointRuns.chooseGroups(plans, 100_000, 1)).isEmpty();
  }

  @Test
  void joinsOnlyGlobalOutputs() {
    assertThat(JointRuns.canJoin(compileFlow(SIGNAL, 20, 2))).isTrue();
    assertThat(JointRuns.canJoin(compileFlow("price * weight", 20, 2))).isFalse();
  }

  @Test
  void refusesAColumnThatLacksTheRunsOutput() {
    Column column =
        FragmentPlanner.planJointColumn(
            List.of(compileFlow(SIGNAL, 20, 2), compileFlow(SIGNAL, 20, 3)), 10, List.of());

    assertThatThrownBy(() -> FragmentPlanner.planJointRun(compileFlow(SIGNAL, 20, 4), column))
        .hasMessageContaining("lacks an output");
  }

  private static Plan compileFlow(String output, double n, double weight) {
    String text =
        "input trades\nbar 1m\nparam n = 1\nparam weight = 1\nlet price = last(trades.price)\n";
    var dataset =
        new DatasetBinding(
            ContentHash.ZERO, Schema.of(new Schema.Column("price", ColumnType.FLOAT64)));
    return FlowCompiler.compile(
            FlowSource.of(text + "output y = " + output),
            Map.of("n", n, "weight", weight),
            _ -> Optional.of(dataset))
        .plan();
  }
}
