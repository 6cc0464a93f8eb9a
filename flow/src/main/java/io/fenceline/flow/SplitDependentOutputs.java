package io.fenceline.flow;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.check.FlowChecker;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.syntax.CompileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Completes the {@link CompiledFlow#splitDependentOutputs} of a stored flow. A binding from before
 * release 0.6.0 lists none, and one of 0.6.0 lacks those that such a flow passes on. Not
 * thread-safe.
 */
public final class SplitDependentOutputs {
  /** A stored flow, compiled with its own bindings. */
  public interface Flow {
    FlowDefinition definition();

    Plan plan();

    List<String> splitDependentOutputs();
  }

  private final BiFunction<UpstreamBinding, ContentHash, Flow> inputLoader;
  private final Map<ContentHash, List<String>> outputsByFlowId = new HashMap<>();

  /** {@code inputLoader} takes the binding and the id of an input flow. */
  public SplitDependentOutputs(BiFunction<UpstreamBinding, ContentHash, Flow> inputLoader) {
    this.inputLoader = inputLoader;
  }

  public List<String> listOutputs(Flow flow) {
    FlowDefinition stored = flow.definition();
    if (LanguageVersion.of(stored.formatVersion()).isAtLeast(LanguageVersion.V6)) {
      return flow.splitDependentOutputs();
    }
    Map<String, DatasetBinding> bindings = new TreeMap<>(stored.datasets());
    bindings.replaceAll((_, binding) -> completeBinding(binding));
    if (bindings.equals(stored.datasets())) {
      return flow.splitDependentOutputs();
    }
    var definition =
        new FlowDefinition(
            stored.formatVersion(),
            stored.source(),
            stored.parameters(),
            bindings,
            stored.calendars(),
            stored.plugins(),
            stored.calendarChanges(),
            stored.rowCalendars());
    try {
      return FlowChecker.checkFlow(definition, definition).splitDependentOutputs();
    } catch (CompileException _) {
      // Its submission would have been refused, so none of its outputs is proved.
      return flow.plan().getOutputNames();
    }
  }

  private DatasetBinding completeBinding(DatasetBinding binding) {
    UpstreamBinding upstream = binding.upstream();
    if (upstream == null) {
      return binding;
    }
    List<String> outputs = outputsByFlowId.get(binding.datasetId());
    if (outputs == null) {
      outputs = listOutputs(inputLoader.apply(upstream, binding.datasetId()));
      outputsByFlowId.put(binding.datasetId(), outputs);
    }
    return requireNonNullElse(upstream.splitDependentOutputs(), List.of()).containsAll(outputs)
        ? binding
        : new DatasetBinding(
            binding.datasetId(), binding.schema(), upstream.withSplitDependentOutputs(outputs));
  }
}
