package io.fenceline.gateway.flows;

import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tells a client which records a flow's outputs read. It omits the inputs that are flows. */
public final class OutputReads {
  private OutputReads() {}

  /** Lists, for the name of each output, the names of its datasets. */
  public static Map<String, List<String>> listDatasets(Plan plan) {
    List<Input> inputs = plan.getInputs();
    List<BitSet> reads = new ArrayList<>();
    for (Node node : plan.getNodes()) {
      var indexes = new BitSet();
      node.arguments().forEach(argument -> indexes.or(reads.get(argument)));
      switch (node) {
        case Node.Aggregate aggregate ->
            aggregate.streamInputs().forEach(input -> indexes.set(inputs.indexOf(input)));
        // Its state can have a later id.
        case Node.Prior _ -> indexes.set(0, inputs.size());
        default -> {}
      }
      reads.add(indexes);
    }
    Map<String, List<String>> namesByOutput = new TreeMap<>();
    plan.getOutputs()
        .forEach(output ->
            namesByOutput.put(
                output.name(),
                reads.get(output.node()).stream()
                    .mapToObj(inputs::get)
                    .filter(input -> input.upstream() == null)
                    .map(Input::name)
                    .toList()));
    return namesByOutput;
  }

  /** Lists the keys of each dataset whose {@code input} statement has some. */
  public static Map<String, List<String>> listKeys(Plan plan) {
    Map<String, List<String>> keysByDataset = new TreeMap<>();
    for (Input input : plan.getInputs()) {
      if (input.upstream() == null && input.keys() != null) {
        keysByDataset.put(input.name(), input.keys());
      }
    }
    return keysByDataset;
  }
}
