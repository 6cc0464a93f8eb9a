package io.fenceline.flow;

import io.fenceline.core.schedule.Calendar;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Resolves the names that a flow takes from the catalog. */
public interface FlowEnvironment {
  Optional<DatasetBinding> findDataset(String name);

  /** Finds a calendar that a user added. The compiler resolves built-in calendars itself. */
  default Optional<Calendar> findCalendar(String name) {
    return Optional.empty();
  }

  /** Finds the content of a plug-in's jar. */
  default Optional<byte[]> findPlugin(String name) {
    return Optional.empty();
  }

  /** Lists the feature names of each version of a model. Called only to check their order. */
  default Set<List<String>> listFeatureNames(String model) {
    return Set.of();
  }

  /** Lists the datasets. Called only to suggest a name in an error message. */
  default Collection<String> listDatasetNames() {
    return List.of();
  }
}
