package io.fenceline.gateway.flows;

import io.fenceline.flow.model.ModelDataset;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** How a flow reads each of its inputs, other than models. Immutable. */
public final class InputReads {
  private final BoundFlow flow;
  private final List<Input> dataInputs;
  private final Set<Input> aggregated = new HashSet<>();
  private final Set<Input> readAtCurrentBar = new HashSet<>();
  private final Set<Input> requiredAtCurrentBar = new HashSet<>();
  private final Set<Input> released = new HashSet<>();

  public InputReads(BoundFlow flow) {
    this.flow = flow;
    Plan plan = flow.plan();
    dataInputs =
        plan.getInputs().stream()
            .filter(input -> !flow.getDataset(input).schema().equals(ModelDataset.SCHEMA))
            .toList();
    boolean[] isCurrent = new boolean[plan.getNodes().size()];
    boolean[] isReleased = new boolean[isCurrent.length];
    plan.getOutputs().forEach(output -> isCurrent[output.node()] = true);
    plan.getFilter().ifPresent(node -> isCurrent[node] = true);
    plan.getRowKeyIds().forEach(node -> isCurrent[node] = true);
    boolean[] isRequired = isCurrent.clone();
    for (int id = isCurrent.length - 1; id >= 0; id--) {
      Node node = plan.getNodes().get(id);
      if (node instanceof Node.Release || (isCurrent[id] && !isLag(node))) {
        node.arguments().forEach(argument -> isCurrent[argument] = true);
      }
      if (node instanceof Node.Release || (isReleased[id] && !isLag(node))) {
        node.arguments().forEach(argument -> isReleased[argument] = true);
      }
      if (isRequired[id]
          && !(node instanceof Node.TimeSeries || node instanceof Node.AdjustmentFactor)) {
        node.arguments().forEach(argument -> isRequired[argument] = true);
      }
      if (node instanceof Node.Aggregate aggregate) {
        if (isRequired[id] && aggregate.maxAge() == 0) {
          requiredAtCurrentBar.add(aggregate.input());
        }
        if (isReleased[id]) {
          aggregate.streamInputs().forEach(released::add);
        }
        if (aggregate.maxAge() == 0) {
          aggregated.add(aggregate.input());
        }
        if (isCurrent[id]) {
          aggregate.streamInputs().forEach(readAtCurrentBar::add);
        }
      }
    }
  }

  /** Lists the datasets of which a window reads the records of its last bar. */
  public List<Input> listCurrentBarInputs() {
    return dataInputs.stream()
        .filter(input -> input.upstream() == null && readAtCurrentBar.contains(input))
        .toList();
  }

  /** Returns whether an aggregate folds the input bar by bar, unlike {@code latest} and joins. */
  public boolean isAggregated(Input input) {
    return aggregated.contains(input);
  }

  /** Returns whether an output aggregates the input's last bar outside any time series. */
  public boolean isRequiredAtCurrentBar(Input input) {
    return requiredAtCurrentBar.contains(input);
  }

  /** Returns whether a state or {@code first_release} reads each bar of the input as it ends. */
  public boolean isReleased(Input input) {
    return released.contains(input);
  }

  /** Lists the datasets that set a default range: the aggregated ones, or all if there is none. */
  public List<DatasetInfo> listRangeDatasets() {
    return listDatasets(input -> aggregated.isEmpty() || isAggregated(input));
  }

  /** Lists the datasets that set no range, because only {@code latest} or a join reads them. */
  public List<DatasetInfo> listLookupDatasets() {
    return listDatasets(input -> !aggregated.isEmpty() && !isAggregated(input));
  }

  private List<DatasetInfo> listDatasets(Predicate<Input> isSelected) {
    return dataInputs.stream()
        .filter(isSelected)
        .map(flow::getDataset)
        .filter(dataset -> dataset.statistics().rowCount() > 0)
        .toList();
  }

  private static boolean isLag(Node node) {
    return node instanceof Node.TimeSeries call
        && call.operator().getName().equals("lag")
        && call.options().getInt("n") > 0;
  }
}
