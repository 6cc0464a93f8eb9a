package io.fenceline.ingest.importer;

import io.fenceline.core.Times;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored versions of one record that release 0.5.0 may have deferred. Its exports show their
 * visible times, and not the source times that order the versions. Not thread-safe.
 */
final class DeferredVersions {
  private static final long MICROSECOND = 1_000;

  private record Group(List<RowVersion> versions, Set<Long> sourceTimes) {}

  private final NavigableMap<Long, Group> groupsByKnownTime = new TreeMap<>();
  private final Set<RowVersion> selectedVersions =
      Collections.newSetFromMap(new IdentityHashMap<>(0));

  void addVersion(RowVersion stored) {
    Group group =
        groupsByKnownTime.computeIfAbsent(
            stored.getKnownTime(), _ -> new Group(new ArrayList<>(), new HashSet<>()));
    group.versions().add(stored);
    group.sourceTimes().add(stored.sourceKnownTime());
  }

  /**
   * Gives a row with the stored time of a version that version's source time. It then repeats or
   * replaces the version, as it would without a stream. Of several, it prefers an equal one.
   *
   * @param tied the last version whose source time is that of {@code row}, if there is one
   */
  RowVersion restoreSourceTime(RowVersion row, BitSet ignoredColumns, @Nullable RowVersion tied) {
    Group group = groupsByKnownTime.get(row.sourceKnownTime());
    if (group == null) {
      return tied != null
          ? row
          : selectRoundedVersion(row, ignoredColumns)
              .map(original -> row.setSourceKnownTime(original.sourceKnownTime()))
              .orElse(row);
    }
    RowVersion original = group.versions().getFirst();
    if (tied != null || group.sourceTimes().size() > 1) {
      original =
          Stream.concat(group.versions().stream(), Stream.ofNullable(tied))
              .max(
                  Comparator.comparing(
                          (RowVersion each) -> each.hasEqualContent(row, ignoredColumns))
                      .thenComparing(each -> !selectedVersions.contains(each))
                      .thenComparingLong(RowVersion::sourceKnownTime))
              .orElseThrow();
      selectedVersions.add(original);
    }
    return row.setSourceKnownTime(original.sourceKnownTime());
  }

  /** Finds an equal version whose stored time rounds to the row's micro- or millisecond. */
  private Optional<RowVersion> selectRoundedVersion(RowVersion row, BitSet ignoredColumns) {
    long time = row.sourceKnownTime();
    long unit = time % Times.MILLISECOND == 0 ? Times.MILLISECOND : MICROSECOND;
    if (time % unit != 0) {
      return Optional.empty();
    }
    Optional<RowVersion> original =
        groupsByKnownTime.subMap(time - unit / 2, time + unit).values().stream()
            .flatMap(group -> group.versions().stream())
            .filter(each -> each.hasEqualContent(row, ignoredColumns))
            .min(Comparator.comparing(selectedVersions::contains));
    original.ifPresent(selectedVersions::add);
    return original;
  }
}
