package io.fenceline.flow;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.CalendarChange;
import io.fenceline.flow.model.TreeScorers;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Resolves the names that a flow takes from the catalog. */
public interface FlowEnvironment {
  Optional<DatasetBinding> findDataset(String name);

  /** Finds a calendar as a user added it. The compiler resolves built-in calendars itself. */
  default Optional<Calendar> findCalendar(String name) {
    return Optional.empty();
  }

  /** Lists the changes of the calendars with {@link BuiltInCalendars#getChangeKey}. */
  default List<CalendarChange> listCalendarChanges(ContentHash changeKey) {
    return List.of();
  }

  /** Finds the content of a plug-in's jar. */
  default Optional<byte[]> findPlugin(String name) {
    return Optional.empty();
  }

  /** Lists the feature names of each version of a model. Called only to check their order. */
  default Set<List<String>> listFeatureNames(String model) {
    return Set.of();
  }

  /** Returns what the plan's {@code predict} calls load their models with. */
  default TreeScorers getTreeScorers() {
    return TreeScorers.WITHOUT_STORE;
  }

  /** Lists the datasets. Called only to suggest a name in an error message. */
  default Collection<String> listDatasetNames() {
    return List.of();
  }

  /**
   * Tells whether the flow has been accepted before. The refusals that depend on a calendar's
   * sessions then do not apply, because a change of the calendar must keep its results readable.
   */
  default boolean isStored() {
    return false;
  }

  default Calendar applyChanges(Calendar original) {
    return original.applyChanges(listCalendarChanges(BuiltInCalendars.getChangeKey(original)));
  }
}
