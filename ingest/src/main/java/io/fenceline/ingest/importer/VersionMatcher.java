package io.fenceline.ingest.importer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Pairs the rows of one file with equal earlier versions, each at most once. Not thread-safe. */
final class VersionMatcher {
  enum Match {
    NONE,
    EQUAL,
    /** Equal, except in columns that the earlier version's source lacks. */
    EQUAL_WITH_ADDED_COLUMNS,
    /** Equal only to versions that other rows have matched. */
    SURPLUS
  }

  private static final long UNKNOWN_TIME = Long.MAX_VALUE;

  private final long maxUnknownTime;
  private final Map<Long, List<Group>> groupsByTime = new HashMap<>();
  private final Set<RowVersion> matchedVersions =
      Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * @param hasUnknownTime selects the versions that also match rows with an earlier known time
   * @param acceptsAddedColumns whether a column that an earlier version omits equals any value
   */
  VersionMatcher(
      List<RowVersion> earlierVersions,
      Predicate<RowVersion> hasUnknownTime,
      boolean acceptsAddedColumns) {
    maxUnknownTime =
        earlierVersions.stream()
            .filter(hasUnknownTime)
            .mapToLong(RowVersion::getKnownTime)
            .max()
            .orElse(Long.MIN_VALUE);
    record GroupKey(long time, BitSet omittedColumns) {}
    Map<GroupKey, Group> groups = new LinkedHashMap<>();
    var noColumns = new BitSet();
    for (RowVersion version : earlierVersions) {
      BitSet omitted = acceptsAddedColumns ? version.omittedColumns() : noColumns;
      long knownTime = version.sourceKnownTime();
      for (long time :
          hasUnknownTime.test(version) ? List.of(knownTime, UNKNOWN_TIME) : List.of(knownTime)) {
        groups
            .computeIfAbsent(new GroupKey(time, omitted), _ -> new Group(omitted))
            .versions
            .add(version);
      }
    }
    groups.forEach(
        (key, group) -> groupsByTime.computeIfAbsent(key.time, _ -> new ArrayList<>()).add(group));
    for (List<Group> each : groupsByTime.values()) {
      each.sort(Comparator.comparingInt(group -> group.omittedColumns.cardinality()));
    }
  }

  /** Does not compare {@code ignoredColumns}. */
  Match matchRow(RowVersion row, BitSet ignoredColumns) {
    Match match = matchRow(row, row.sourceKnownTime(), ignoredColumns);
    return match == Match.NONE && row.sourceKnownTime() < maxUnknownTime
        ? matchRow(row, UNKNOWN_TIME, ignoredColumns)
        : match;
  }

  private Match matchRow(RowVersion row, long time, BitSet ignoredColumns) {
    Match match = Match.NONE;
    for (Group group : groupsByTime.getOrDefault(time, List.of())) {
      Deque<RowVersion> candidates = group.findEqualVersions(row, ignoredColumns);
      if (candidates == null) {
        continue;
      }
      match = Match.SURPLUS;
      while (!candidates.isEmpty()) {
        RowVersion candidate = candidates.remove();
        if (matchedVersions.add(candidate)) {
          return row.hasEqualContent(candidate, ignoredColumns)
              ? Match.EQUAL
              : Match.EQUAL_WITH_ADDED_COLUMNS;
        }
      }
    }
    return match;
  }

  /** The earlier versions that have one time and omit the same columns. */
  private static final class Group {
    private final BitSet omittedColumns;
    private final List<RowVersion> versions = new ArrayList<>();
    private final Map<BitSet, Map<List<@Nullable Object>, Deque<RowVersion>>> indexesByMask =
        new HashMap<>();

    Group(BitSet omittedColumns) {
      this.omittedColumns = omittedColumns;
    }

    @Nullable Deque<RowVersion> findEqualVersions(RowVersion row, BitSet ignoredColumns) {
      var mask = (BitSet) ignoredColumns.clone();
      // Rows that each have their own column, such as bids and asks in two files, are no overlap.
      if (row.omittedColumns().stream().allMatch(omittedColumns::get)) {
        mask.or(omittedColumns);
      }
      return indexesByMask.computeIfAbsent(mask, this::indexVersions).get(row.getContent(mask));
    }

    private Map<List<@Nullable Object>, Deque<RowVersion>> indexVersions(BitSet mask) {
      Map<List<@Nullable Object>, Deque<RowVersion>> index = new HashMap<>();
      for (RowVersion version : versions) {
        index.computeIfAbsent(version.getContent(mask), _ -> new ArrayDeque<>(1)).add(version);
      }
      return index;
    }
  }
}
