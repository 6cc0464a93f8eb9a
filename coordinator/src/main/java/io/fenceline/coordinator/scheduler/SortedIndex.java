package io.fenceline.coordinator.scheduler;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Sorts mutable items by an immutable entry for each. Not thread-safe. */
final class SortedIndex<T, E> {
  private final Map<T, E> entriesByItem = new HashMap<>();
  private final NavigableSet<E> entries;

  /** {@code order} must distinguish the entries of any two items. */
  SortedIndex(Comparator<E> order) {
    entries = new TreeSet<>(order);
  }

  /** Replaces the entry of {@code item}, or removes it if {@code entry} is null. */
  void setEntry(T item, @Nullable E entry) {
    E oldEntry = entry == null ? entriesByItem.remove(item) : entriesByItem.put(item, entry);
    if (oldEntry != null) {
      entries.remove(oldEntry);
    }
    if (entry != null) {
      entries.add(entry);
    }
  }

  @Nullable E findFirstEntry() {
    return entries.isEmpty() ? null : entries.first();
  }

  /** Returns a view, in order. */
  Collection<E> listEntries() {
    return entries;
  }
}
