package io.fenceline.ingest.importer;

import static java.util.Objects.requireNonNull;

import io.fenceline.client.ingest.ImportApi.MissingColumns;
import io.fenceline.core.Times;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stored and imported versions of one record, in the order of their files' known times.
 *
 * <p>Invariant: unless a row is refused, readers see the versions' values in that order, whatever
 * the order of their imports and whichever of them are late. Not thread-safe.
 */
final class RevisionChain {
  private static final Comparator<RowVersion> SOURCE_ORDER =
      Comparator.comparingLong(RowVersion::sourceKnownTime)
          .thenComparing(version -> !version.isStored())
          .thenComparingLong(RowVersion::getOrdinal);

  private final RepeatRules rules;
  private final List<RowVersion> versions;
  private final RepeatRules.Outcomes outcomes;
  private final Set<RowVersion> restatedVersions =
      Collections.newSetFromMap(new IdentityHashMap<>(0));

  RevisionChain(RepeatRules rules, List<RowVersion> versions, RepeatRules.Outcomes outcomes) {
    this.rules = rules;
    this.versions = versions.stream().sorted(SOURCE_ORDER).toList();
    this.outcomes = outcomes;
  }

  /** Decides the omitted values and the stored times of the imported versions. */
  void resolveVersions() {
    if (rules.request().missingColumns() != MissingColumns.NULL) {
      resolveOmittedColumns();
    }
    refuseUnorderedVersions();
    new VersionTimes(rules.frontiers(), versions, restatedVersions).assignTimes(outcomes);
  }

  /** Refuses a new version that can precede or follow a stored one with other values. */
  private void refuseUnorderedVersions() {
    List<RowVersion> unordered =
        versions.stream().filter(rules.legacyRows()::hasUnknownSourceTime).toList();
    for (RowVersion version : versions) {
      if (!version.isStored()
          && unordered.stream()
              .anyMatch(stored ->
                  version.sourceKnownTime() < stored.getKnownTime()
                      && !version.hasEqualContent(stored, new BitSet()))) {
        refuseUnknownOrder(version, unordered.getLast());
      }
    }
  }

  private void refuseUnknownOrder(RowVersion imported, RowVersion stored) {
    outcomes.refuseRow(
        imported,
        () ->
            ("has known_time %1$s, and the dataset has a version with known_time %2$s that a release"
                    + " before 0.5.0 may have made known later than its file did. Leave the row out if it is a"
                    + " repeat or the older one, or else give it a known_time after %2$s. To keep all known times, import"
                    + " the files into a new dataset")
                .formatted(
                    Times.format(imported.sourceKnownTime()), Times.format(stored.getKnownTime())));
  }

  private void resolveOmittedColumns() {
    RowVersion imported = null;
    // The previous version, if its values are new, and the previous stored version's old values.
    RowVersion changed = null;
    List<@Nullable Object> storedValues = null;
    for (int index = 0; index < versions.size(); index++) {
      RowVersion version = versions.get(index);
      if (!version.isStored()) {
        if (index > 0 && !version.isDeleted() && !versions.get(index - 1).isDeleted()) {
          fillColumns(versions.get(index - 1), version);
        }
        imported = version;
        changed = version.isDeleted() ? version.withNullValues() : version;
        continue;
      }

      // Of tied stored versions, the last is visible, and has the columns of all.
      BitSet omittedColumns = version.omittedColumns();
      while (hasTiedSuccessor(index) && versions.get(index + 1).isStored()) {
        version = versions.get(++index);
        omittedColumns = (BitSet) omittedColumns.clone();
        omittedColumns.and(version.omittedColumns());
      }
      List<Integer> staleColumns =
          changed == null
              ? List.of()
              : listStaleColumns(changed, version, omittedColumns, storedValues);
      if (changed != null
          && !hasTiedSuccessor(index)
          && rules.legacyRows().canOmitColumns(version)) {
        var unknownColumns = new BitSet();
        unknownColumns.set(0, version.values().size());
        unknownColumns.andNot(version.omittedColumns());
        refuseUnknownOmissions(
            requireNonNull(imported),
            version,
            listStaleColumns(changed, version, unknownColumns, storedValues));
      }
      storedValues = version.isDeleted() ? null : version.values();
      if (staleColumns.isEmpty()) {
        changed = null;
        continue;
      }
      storedValues = new ArrayList<>(version.values());
      copyValues(requireNonNull(changed), version, staleColumns);
      changed = version;
      if (!hasTiedSuccessor(index)) {
        restateVersion(requireNonNull(imported), version, staleColumns);
      }
    }
  }

  private void refuseUnknownOmissions(
      RowVersion imported, RowVersion stored, List<Integer> columns) {
    if (!columns.isEmpty()) {
      outcomes.refuseRow(
          imported,
          () ->
              ("precedes the dataset's revision with known_time %s, which is null or unchanged in the columns %s. A release before"
                      + " 0.5.0 did not record whether its file omitted them. Pass --missing-columns null to leave it as it is,"
                      + " or add that revision to this import, with all its values, and pass --ties last")
                  .formatted(Times.format(stored.sourceKnownTime()), listNames(columns)));
    }
  }

  private boolean hasTiedSuccessor(int index) {
    return index + 1 < versions.size()
        && versions.get(index + 1).sourceKnownTime() == versions.get(index).sourceKnownTime();
  }

  /**
   * Lists the columns in which {@code stored} has the {@code oldValues} of its former predecessor,
   * if it had one, and not those of {@code previous}.
   */
  private static List<Integer> listStaleColumns(
      RowVersion previous,
      RowVersion stored,
      BitSet omittedColumns,
      @Nullable List<@Nullable Object> oldValues) {
    if (stored.isDeleted()) {
      return List.of();
    }
    return listChangedColumns(previous, stored, omittedColumns).stream()
        .filter(index ->
            Objects.equals(
                stored.values().get(index), oldValues == null ? null : oldValues.get(index)))
        .toList();
  }

  private void fillColumns(RowVersion previous, RowVersion version) {
    List<Integer> lostColumns = listChangedColumns(previous, version, version.omittedColumns());
    if (lostColumns.isEmpty()) {
      return;
    }
    if (rules.request().missingColumns() == null) {
      outcomes.refuseRow(
          version,
          () ->
              ("revises %s, but omits its columns %s. Pass --missing-columns keep to keep their"
                      + " values, or --missing-columns null to make them null")
                  .formatted(rules.locateRow(previous), listNames(lostColumns)));
      return;
    }
    copyValues(previous, version, lostColumns);
    outcomes.fillRow(version);
  }

  /** Stores {@code stored} again, with the values that it has taken from {@code imported}. */
  private void restateVersion(RowVersion imported, RowVersion stored, List<Integer> columns) {
    boolean keepsValues = rules.request().missingColumns() == MissingColumns.KEEP;
    if (keepsValues && !rules.repeatedCopies().containsVersion(stored)) {
      restatedVersions.add(stored);
      return;
    }
    long storedTime = stored.sourceKnownTime();
    List<String> names = listNames(columns);
    if (keepsValues) {
      outcomes.refuseRow(
          imported,
          () ->
              ("precedes the dataset's revision with known_time %s, which omitted the columns %s. A skipped row may have"
                      + " stated their values since, unless it came from an export. Pass --missing-columns null to leave that"
                      + " revision as it is, or add it to this import with the values that it should have, and pass --ties last")
                  .formatted(Times.format(storedTime), names));
      return;
    }
    outcomes.refuseRow(
        imported,
        () ->
            ("precedes the dataset's revision with known_time %s, which omitted the columns %s. Pass"
                    + " --missing-columns keep to carry this row's values into it, or --missing-columns null to leave it as it is")
                .formatted(Times.format(storedTime), names));
  }

  private static void copyValues(RowVersion source, RowVersion target, List<Integer> columns) {
    columns.forEach(index -> target.values().set(index, source.values().get(index)));
  }

  private static List<Integer> listChangedColumns(
      RowVersion previous, RowVersion version, BitSet columns) {
    return columns.isEmpty()
        ? List.of()
        : columns.stream()
            .filter(
                index -> !Objects.equals(previous.values().get(index), version.values().get(index)))
            .boxed()
            .toList();
  }

  private List<String> listNames(List<Integer> columnIndexes) {
    return columnIndexes.stream().map(index -> rules.schema().columns().get(index).name()).toList();
  }
}
