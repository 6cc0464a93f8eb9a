package io.fenceline.gateway.runs;

import io.fenceline.flow.model.ModelDataset;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.KeyRequirements;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Notes the keys that a flow needs and its datasets lack. It reads segments only if the sample of a
 * dataset does not have the key, and notes nothing that it cannot prove.
 *
 * @param readsOneSnapshot whether the run is neither live nor on seal
 */
record KeyChecker(BoundFlow flow, InputTimes inputTimes, boolean readsOneSnapshot) {
  List<String> describeMissingKeys() {
    var requirements = KeyRequirements.of(flow.plan());
    List<String> notes = new ArrayList<>();
    requirements
        .namedKeys()
        .forEach((key, inputs) ->
            inputs.stream()
                .filter(input -> isCheckable(input) && lacksKey(input, key))
                .forEach(input ->
                    notes.add(
                        "at_key(..., \"%s\") is always null, because input '%s' has no such key"
                            .formatted(key, input.getLabel()))));
    for (List<Input> pair : requirements.joinedInputs()) {
      if (pair.stream().allMatch(this::isCheckable)
          && hasNoCommonKey(pair.getFirst(), pair.getLast())) {
        notes.add(
            "The inputs '%s' and '%s' have no key in common, so an expression that combines them is always null. Read another key's value with at_key(x, name)"
                .formatted(pair.getFirst().getLabel(), pair.getLast().getLabel()));
      }
    }
    return notes;
  }

  /** A live dataset can get the key at any moment, except in a snapshot. */
  private boolean isCheckable(Input input) {
    if (input.upstream() != null) {
      return false;
    }
    DatasetInfo dataset = flow.getDataset(input);
    return (readsOneSnapshot || !dataset.isLive())
        && dataset.statistics().rowCount() > 0
        && !dataset.schema().equals(ModelDataset.SCHEMA);
  }

  private boolean lacksKey(Input input, String key) {
    return !getSampledKeys(input).contains(key)
        && findAllKeys(input).filter(keys -> !keys.contains(key)).isPresent();
  }

  private boolean hasNoCommonKey(Input first, Input second) {
    Set<String> secondKeys = getSampledKeys(second);
    return Collections.disjoint(secondKeys, getSampledKeys(first))
        && findAllKeys(first)
            .flatMap(keys -> findAllKeys(second).filter(other -> Collections.disjoint(keys, other)))
            .isPresent();
  }

  private Set<String> getSampledKeys(Input input) {
    return selectKeys(input, inputTimes.getSampledKeys(flow.getDataset(input)));
  }

  private Optional<Set<String>> findAllKeys(Input input) {
    return inputTimes.findAllKeys(flow.getDataset(input)).map(keys -> selectKeys(input, keys));
  }

  private static Set<String> selectKeys(Input input, Set<String> keys) {
    return input.keys() == null
        ? keys
        : input.keys().stream().filter(keys::contains).collect(Collectors.toSet());
  }
}
