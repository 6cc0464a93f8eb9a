package io.fenceline.worker.bars;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.core.ContentHash;
import io.fenceline.engine.columns.StagedFragments;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.fragment.Column;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.fragment.FragmentPlanner;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.gate.ColumnChoice;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.worker.input.PlanCache;
import io.fenceline.worker.input.PlanHolderCache;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Cuts each flow into fragments once. Thread-safe. */
final class FragmentCache {
  private static final int MAX_FLOW_COUNT = 256;
  private static final int MAX_GROUP_COUNT = 32;

  /**
   * A flow, and the {@code isolationKey} of {@link FragmentPlanner#planIsolatedFlow} if it shares
   * no columns.
   */
  record Key(FlowDescriptor flow, @Nullable String isolationKey) {
    ColumnChoice getChoice() {
      return requireNonNullElse(flow.columns(), new ColumnChoice(1, List.of()));
    }

    /** Returns the key of the fragments of this run alone, for {@code keyCount} keys. */
    Key withKeyCount(long keyCount) {
      List<Integer> sharedIds = getChoice().isJoint() ? List.of() : getChoice().sharedNodeIds();
      return new Key(
          new FlowDescriptor(
              flow.flowId(),
              flow.definition(),
              flow.kernelVersion(),
              flow.inputKey(),
              flow.cost(),
              new ColumnChoice(keyCount, sharedIds),
              flow.checksIntegers()),
          isolationKey);
    }
  }

  /**
   * A flow's own fragment, and every column below it by id.
   *
   * @param unsplitRoot the fragment with stages instead of buckets, if they can replace them
   */
  record Fragments(
      Fragment root, Optional<Fragment> unsplitRoot, Map<ContentHash, Column> columns) {}

  private record CacheKey(
      ContentHash definitionHash, ColumnChoice choice, @Nullable String isolationKey) {}

  private final PlanCache plans;
  private final PlanHolderCache<CacheKey, Fragments> fragments =
      new PlanHolderCache<>(
          MAX_FLOW_COUNT,
          each ->
              listPlans(
                  Stream.concat(Stream.of(each.root), each.unsplitRoot.stream()), each.columns));

  /** By the definition of a group's first run. */
  private final PlanHolderCache<CacheKey, Column> jointColumns =
      new PlanHolderCache<>(
          MAX_GROUP_COUNT,
          each -> listPlans(Stream.of(each.fragment()), each.fragment().indexColumns()));

  FragmentCache(PlanCache plans) {
    this.plans = plans;
  }

  Fragments getFragments(Key key) {
    ColumnChoice choice = key.getChoice();
    Plan plan = plans.getPlan(key.flow());
    return fragments.getValue(
        new CacheKey(ContentHash.of(key.flow().definition()), choice, key.isolationKey()),
        () -> {
          Fragment root = planRoot(plan, key);
          Optional<Fragment> unsplit =
              StagedFragments.findUnsplitFragment(plan, root, choice.sharedNodeIds());
          Map<ContentHash, Column> columns = new HashMap<>(root.indexColumns());
          unsplit.ifPresent(fragment -> columns.putAll(fragment.indexColumns()));
          return new Fragments(root, unsplit, columns);
        });
  }

  private static List<Plan> listPlans(Stream<Fragment> roots, Map<ContentHash, Column> columns) {
    return Stream.concat(roots, columns.values().stream().map(Column::fragment))
        .map(Fragment::plan)
        .toList();
  }

  private Fragment planRoot(Plan plan, Key key) {
    ColumnChoice choice = key.getChoice();
    if (key.isolationKey() != null) {
      return FragmentPlanner.planIsolatedFlow(plan, choice.keyCount(), key.isolationKey());
    }
    return choice.isJoint()
        ? FragmentPlanner.planJointRun(plan, getJointColumn(key.flow(), choice))
        : FragmentPlanner.planFlow(plan, choice.keyCount(), choice.sharedNodeIds());
  }

  private Column getJointColumn(FlowDescriptor flow, ColumnChoice choice) {
    List<Map<String, Double>> parameters = requireNonNull(choice.jointParameters());
    FlowDefinition definition = FlowDefinition.decode(flow.definition());
    ContentHash firstHash =
        ContentHash.of(definition.withParameters(parameters.getFirst()).encode());
    return jointColumns.getValue(
        new CacheKey(firstHash, choice, null),
        () -> {
          List<Plan> members =
              parameters.stream()
                  .map(each -> plans.compileFlow(definition.withParameters(each).encode()).plan())
                  .toList();
          return FragmentPlanner.planJointColumn(
              members, choice.keyCount(), choice.sharedNodeIds());
        });
  }
}
