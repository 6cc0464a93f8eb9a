package io.fenceline.engine.columns;

import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.engine.staged.StagedPlan;
import io.fenceline.flow.fragment.Column;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.fragment.FragmentPlanner;
import io.fenceline.flow.plan.Plan;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What planning a run needs to know of the stages of its fragments. */
public final class StagedFragments {
  /** The rows that replace a flow's columns with buckets may take this much more memory. */
  private static final long MAX_EXTRA_BYTE_COUNT = 32 << 20;

  /** The part of a task's estimated CPU nanoseconds that its threads divide by keys. */
  public record StageCost(long warmUpNanos, long windowNanos) {}

  private StagedFragments() {}

  /**
   * Returns the fragment in which stages compute what {@code split} reads from buckets, if they
   * can. It needs the bars of all keys on one host, but encodes and sends no column.
   */
  public static Optional<Fragment> findUnsplitFragment(
      Plan plan, Fragment split, List<Integer> sharedIds) {
    if (!split.allowsStages()
        || (streamPlans(split, Column.Purpose.SPLITTING).findAny().isEmpty()
            && streamPlans(split, Column.Purpose.REDUCING).findAny().isEmpty())) {
      return Optional.empty();
    }
    long keyCount = split.keyCount();
    Fragment unsplit = FragmentPlanner.planUnsplitFlow(plan, keyCount, sharedIds);
    StagedPlan staged = StagedPlan.of(unsplit, keyCount);
    long maxByteCount =
        Stream.concat(Stream.of(split.plan()), streamPlans(split, Column.Purpose.REDUCING))
                .mapToLong(each -> each.estimateMemoryBytes(keyCount))
                .sum()
            + MAX_EXTRA_BYTE_COUNT;
    return (staged.hasStages() || streamPlans(split, Column.Purpose.SPLITTING).findAny().isEmpty())
            && staged.getRowPlan().estimateMemoryBytes(keyCount) <= maxByteCount
        ? Optional.of(unsplit)
        : Optional.empty();
  }

  private static Stream<Plan> streamPlans(Fragment fragment, Column.Purpose purpose) {
    return fragment.columns().stream()
        .filter(column -> column.purpose() == purpose)
        .map(column -> column.fragment().plan());
  }

  /** Stages keep no state between the prefixes of a task, so a prefix must outweigh its warm-up. */
  public static long countMinPrefixWindows(Plan plan) {
    return Math.max(1, plan.getLookbackBars() / plan.getSchedule().getMaxBarsPerWindow());
  }

  /** Estimates the bar blocks of {@code windowCount} windows with their lookback. */
  public static long estimateBarBytes(Fragment fragment, long windowCount) {
    Plan plan = fragment.plan();
    double barCount =
        plan.getAggregates().stream().mapToInt(InputUsage.indexLookbacks(plan)).asLongStream().sum()
            + (double) plan.getAggregates().size()
                * windowCount
                * plan.getSchedule().getMaxBarsPerWindow();
    return (long) (barCount * Double.BYTES * fragment.keyCount());
  }

  public static StageCost estimateStageCost(Fragment fragment) {
    long keyCount = fragment.keyCount();
    Plan plan = fragment.plan();
    Plan rowPlan = StagedPlan.of(fragment, keyCount).getRowPlan();
    long warmUpNanos = plan.estimateWarmUpCost(keyCount) - rowPlan.estimateWarmUpCost(keyCount);
    long windowNanos = plan.estimateWindowCost(keyCount) - rowPlan.estimateWindowCost(keyCount);
    return new StageCost(
        (long) (Math.max(0, warmUpNanos) * fragment.selectedFraction()),
        (long) (Math.max(0, windowNanos) * fragment.selectedFraction()));
  }
}
