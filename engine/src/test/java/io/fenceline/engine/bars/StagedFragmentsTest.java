package io.fenceline.engine.bars;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.engine.columns.StagedFragments;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.fragment.FragmentPlanner;
import io.fenceline.flow.plan.Plan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StagedFragmentsTest {
  private static final int KEY_COUNT = 8_000;

  private final Plan plan =
      AggregatorFixture.compileStatements(
          "window 10s\noutput x = cs_rank(ts_mean(log(last(trades.price)), 9000))");

  @Test
  void stagesReplaceBucketsAndHaveMostOfTheWarmUp() {
    Fragment split = FragmentPlanner.planFlow(plan, KEY_COUNT, List.of());

    Fragment unsplit = StagedFragments.findUnsplitFragment(plan, split, List.of()).orElseThrow();

    assertThat(split.columns()).allMatch(column -> column.bucketCount() > 1).isNotEmpty();
    assertThat(unsplit.columns()).isEmpty();
    assertThat(StagedFragments.estimateStageCost(unsplit).warmUpNanos())
        .isGreaterThan(unsplit.estimateWarmUpCost() * 9 / 10);
    assertThat(StagedFragments.estimateBarBytes(unsplit, 100) / (Double.BYTES * KEY_COUNT))
        .isEqualTo(8_999 + 1_000);
  }

  @Test
  void shortLookbackBesideALongOneLeavesItsBarsInBuckets() {
    Plan twoLookbacks =
        AggregatorFixture.compileStatements(
            """
            window 10s
            let usual = ts_mean(log(last(trades.price)), 9000)
            output x = cs_rank(usual) + cs_rank(ts_sum(sum(trades.size), 20))
            """);
    List<Integer> usualIds =
        IntStream.range(0, twoLookbacks.getNodes().size())
            .filter(id -> twoLookbacks.getReach(id) == 8_999)
            .boxed()
            .toList();

    for (List<Integer> sharedIds : List.of(List.<Integer>of(), usualIds)) {
      Fragment split = FragmentPlanner.planFlow(twoLookbacks, KEY_COUNT, sharedIds);
      Fragment unsplit =
          StagedFragments.findUnsplitFragment(twoLookbacks, split, sharedIds).orElseThrow();

      assertThat(split.plan().getAggregates()).isEmpty();
      assertThat(split.columns()).hasSize(2).allMatch(column -> column.bucketCount() == 16);
      assertThat(unsplit.columns()).hasSameSizeAs(sharedIds);
    }
  }

  @Test
  void verificationKeepsItsBuckets() {
    Fragment isolated = FragmentPlanner.planIsolatedFlow(plan, KEY_COUNT, "run");

    assertThat(isolated.columns()).isNotEmpty();
    assertThat(StagedFragments.findUnsplitFragment(plan, isolated, List.of())).isEmpty();
  }

  @Test
  void lookbackThatIsTooLongForAStageKeepsItsBuckets() {
    Plan longPlan =
        AggregatorFixture.compileStatements(
            "window 10s\noutput x = cs_rank(ts_mean(last(trades.price), 1000000))");
    Fragment split = FragmentPlanner.planFlow(longPlan, KEY_COUNT, List.of());

    assertThat(split.columns()).isNotEmpty();
    assertThat(StagedFragments.findUnsplitFragment(longPlan, split, List.of())).isEmpty();
  }
}
