package io.fenceline.ingest.importer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Pairs the rows of one file with equal earlier versions, each at most once. Not thread-safe. */
final class VersionMatcher {
  enum Match {
    NONE,
    EQUAL,
    /** Equal, except in columns that the earlier version's source lacks. */
    EQUAL_WITH_ADDED_COLUMNS,
    /** Equal, except in nulls of {@link LegacyRows}, which their source may lack. */
    EQUAL_EXCEPT_LEGACY_NULLS,
    /** Equal, except that the earlier version is known later and its source time is unknown. */
    EQUAL_EXCEPT_LEGACY_TIME,
    /** Equal only to versions that other rows have matched. */
    SURPLUS
  }

  private static final long UNKNOWN_TIME = Long.MAX_VALUE;

  private final LegacyRows legacyRows;
  private final boolean acceptsAddedColumns;
  private final Map<Long, List<Group>> groupsByTime = new HashMap<>();
  private final Set<Group> searchedGroups = new HashSet<>();

  /** With {@code acceptsAddedColumns}, a column that an earlier version omits equals any value. */
  VersionMatcher(LegacyRows legacyRows, boolean acceptsAddedColumns) {
    this.legacyRows = legacyRows;
    this.acceptsAddedColumns = acceptsAddedColumns;
  }

  /** Adds the versions since the previous call, and lets every version match again. */
  void startFile(List<RowVersion> newVersions) {
    searchedGroups.forEach(group -> group.indexesByMask.clear());
    searchedGroups.clear();
    for (RowVersion version : newVersions) {
      var omitted = new BitSet();
      if (acceptsAddedColumns) {
        omitted.or(version.omittedColumns());
        omitted.or(legacyRows.findPossibleOmissions(version));
      }
      addVersion(version, version.sourceKnownTime(), omitted);
      if (legacyRows.hasUnknownSourceTime(version)) {
        addVersion(version, UNKNOWN_TIME, omitted);
      }
    }
  }

  /** Does not compare {@code ignoredColumns}. */
  Match matchRow(RowVersion row, BitSet ignoredColumns) {
    Match match = matchEqualTime(row, ignoredColumns);
    return match == Match.NONE && equalsLaterLegacyRow(row, ignoredColumns)
        ? Match.EQUAL_EXCEPT_LEGACY_TIME
        : match;
  }

  private void addVersion(RowVersion version, long time, BitSet omitted) {
    List<Group> groups = groupsByTime.computeIfAbsent(time, _ -> new ArrayList<>());
    for (Group group : groups) {
      if (group.omittedColumns.equals(omitted)) {
        group.versions.add(version);
        return;
      }
    }
    groups.add(new Group(omitted));
    groups.getLast().versions.add(version);
    groups.sort(Comparator.comparingInt(group -> group.omittedColumns.cardinality()));
  }

  private Match matchEqualTime(RowVersion row, BitSet ignoredColumns) {
    Match match = Match.NONE;
    for (Group group : groupsByTime.getOrDefault(row.sourceKnownTime(), List.of())) {
      searchedGroups.add(group);
      Deque<RowVersion> candidates = group.findEqualVersions(row, ignoredColumns);
      if (candidates != null) {
        if (!candidates.isEmpty()) {
          return classifyMatch(row, candidates.removeFirst(), ignoredColumns);
        }
        match = Match.SURPLUS;
      }
    }
    return match;
  }

  private boolean equalsLaterLegacyRow(RowVersion row, BitSet ignoredColumns) {
    for (Group group : groupsByTime.getOrDefault(UNKNOWN_TIME, List.of())) {
      Deque<RowVersion> candidates = group.findEqualVersions(row, ignoredColumns);
      if (candidates != null
          && candidates.stream()
              .anyMatch(legacy -> legacy.getKnownTime() > row.sourceKnownTime())) {
        return true;
      }
    }
    return false;
  }

  private static Match classifyMatch(RowVersion row, RowVersion candidate, BitSet ignoredColumns) {
    if (row.hasEqualContent(candidate, ignoredColumns)) {
      return Match.EQUAL;
    }
    var mask = (BitSet) ignoredColumns.clone();
    mask.or(candidate.omittedColumns());
    return row.hasEqualContent(candidate, mask)
        ? Match.EQUAL_WITH_ADDED_COLUMNS
        : Match.EQUAL_EXCEPT_LEGACY_NULLS;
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
