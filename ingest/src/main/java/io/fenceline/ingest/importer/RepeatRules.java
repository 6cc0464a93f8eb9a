package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.MissingColumns;
import io.fenceline.client.ingest.ImportApi.Overlap;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.AssignedIds;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.importer.VersionMatcher.Match;
import io.fenceline.ingest.mapping.PeriodLengths;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides the outcome of the imported rows of one key and event time. A file is compared with the
 * stored rows and the files before it, so that importing files together or one by one is the same.
 *
 * @param schema the import's columns, followed by the dataset's other columns
 */
record RepeatRules(
    RepeatPolicy policy,
    ImportRequest request,
    ImportSources sources,
    Schema schema,
    ImportFrontiers frontiers,
    LegacyRows legacyRows,
    RepeatedCopies repeatedCopies) {
  private static final int FILLED_BYTE_COUNT = 64 << 20;

  /** A filled cell is held as a boxed value, and then in a batch. */
  private static final int BYTES_PER_FILLED_CELL = 40;

  private static final int FIXED_FIELD_COUNT = 6;

  /** Receives the rows that are not stored as they are. */
  interface Outcomes {
    void skipRow(RowVersion version);

    /** The row takes the values of {@code version}. */
    void fillRow(RowVersion version);

    /** The imported {@code version} gets the times of {@link VersionTimes}. */
    void setRowTimes(RowVersion version, long storedTime, long supersededTime);

    /** The stored {@code version} is appended again, with its new values and these times. */
    void restateRow(RowVersion version, long storedTime, long supersededTime);

    /** An imported row hides the stored {@code version}, whose known time it has. */
    void hideRow(RowVersion version);

    void addNote(String note);

    /** {@code reason} is computed for the first refused row only, because it reads a file. */
    void refuseRow(RowVersion version, Supplier<String> reason);
  }

  /** Both lists are in append order. */
  void resolveRows(List<RowVersion> stored, List<RowVersion> imported, Outcomes outcomes) {
    Map<Long, History> histories = new HashMap<>();
    for (RowVersion version : stored) {
      histories.computeIfAbsent(getIdentity(version), _ -> new History()).addVersion(version);
    }
    boolean lacksRecordIds = policy.comparesRecordIds() && !sources.hasRecordIds();
    // A revision without an id names the only record, if that had no id either.
    long defaultId =
        stored.stream()
            .mapToLong(RowVersion::getRecordId)
            .filter(id -> id == 0 || AssignedIds.isReserved(id))
            .min()
            .orElse(0);
    boolean needsRecordId =
        lacksRecordIds && stored.stream().anyMatch(version -> version.getRecordId() != defaultId);
    for (RowVersion version : imported) {
      if (lacksRecordIds) {
        version.batch().recordIds()[version.row()] = defaultId;
      } else if (isAmbiguousIndex(version.getRecordId(), histories.keySet())) {
        outcomes.refuseRow(
            version, () -> AssignedIds.describeAmbiguousIndex(version.getRecordId()));
      }
    }
    Set<Long> assignedIds = findPossiblyAssignedIds(stored);
    for (RowVersion version : imported) {
      History history = histories.computeIfAbsent(getIdentity(version), _ -> new History());
      boolean isNew =
          history.resolveRow(history.restoreSourceTime(version), needsRecordId, outcomes);
      if (isNew && assignedIds.contains(version.getRecordId())) {
        outcomes.refuseRow(version, () -> AssignedIds.describeLegacyId(version.getRecordId()));
      }
    }
    histories.values().forEach(history -> history.finalizeVersions(outcomes));
  }

  /** Returns how many rows with kept values a partition can hold in memory. */
  int getMaxFilledRowCount() {
    return Math.ceilDiv(
        FILLED_BYTE_COUNT, BYTES_PER_FILLED_CELL * (FIXED_FIELD_COUNT + schema.columns().size()));
  }

  FencelineException createError(ErrorCode code, RecordBatch batch, int row, String reason) {
    return new FencelineException(
        code,
        "%s: key '%s' at event_time %s %s"
            .formatted(
                sources.locateRow(batch.ordinals()[row]),
                batch.getKey(row),
                Times.format(batch.eventTimes()[row]),
                reason));
  }

  /**
   * Returns the ids that an imported row can share with one of {@link LegacyRows} by chance. Those
   * were assigned only under {@code --repeats records}: by a feed, or by an import from 0 on.
   */
  private Set<Long> findPossiblyAssignedIds(List<RowVersion> stored) {
    if (policy != RepeatPolicy.REVISE_BY_RECORD_ID
        || request.repeats() == Repeats.REVISIONS
        || legacyRows.rowCount() == 0) {
      return Set.of();
    }
    Set<Long> ids =
        stored.stream()
            .filter(legacyRows::containsRow)
            .map(RowVersion::getRecordId)
            .filter(id -> id >= 0 && id < legacyRows.rowCount())
            .collect(Collectors.toSet());
    return sources.getRepeats() == Repeats.RECORDS || (ids.contains(0L) && ids.contains(1L))
        ? ids
        : Set.of();
  }

  private boolean isAmbiguousIndex(long recordId, Set<Long> storedIds) {
    return AssignedIds.canBeIndex(recordId)
        && request.overlap() != Overlap.KEEP
        && storedIds.contains(AssignedIds.START + recordId)
        && !storedIds.contains(recordId);
  }

  private long getIdentity(RowVersion version) {
    return policy.comparesRecordIds() ? version.getRecordId() : 0;
  }

  String locateRow(RowVersion version) {
    return version.isStored() ? "a row of the dataset" : sources.locateRow(version.getOrdinal());
  }

  /** The columns in which an imported row equals any value. */
  private BitSet getIgnoredColumns(RowVersion version) {
    return request.missingColumns() == MissingColumns.NULL
        ? new BitSet()
        : version.omittedColumns();
  }

  /** The versions of one record, or under {@code --repeats records}, the records. */
  private final class History {
    private final List<RowVersion> versions = new ArrayList<>();
    private final Map<Long, RowVersion> lastByKnownTime = new HashMap<>();

    private @Nullable DeferredVersions deferredVersions;

    /** Holds the versions before the current file. */
    private @Nullable VersionMatcher matcher;

    private int indexedVersionCount;
    private long fileStart = -1;
    private long nextRecordId = AssignedIds.START;

    void addVersion(RowVersion version) {
      versions.add(version);
      lastByKnownTime.put(version.sourceKnownTime(), version);
      if (legacyRows.hasDeferredExports()
          && version.isStored()
          && version.getKnownTime() != version.sourceKnownTime()) {
        deferredVersions = Objects.requireNonNullElseGet(deferredVersions, DeferredVersions::new);
        deferredVersions.addVersion(version);
      }
      if (policy == RepeatPolicy.NUMBER_AS_RECORD) {
        nextRecordId = Math.max(nextRecordId, findIdAfter(version));
      }
    }

    /** Continues the indexes of rows without ids, which 0.4.0 stored as 0, 1, 2. */
    private long findIdAfter(RowVersion version) {
      long id = version.getRecordId();
      if (AssignedIds.isReserved(id)) {
        return id + 1;
      }
      long nextIndex = nextRecordId - AssignedIds.START;
      boolean isIndex =
          AssignedIds.canBeIndex(id)
              && (id == 0
                  || id < nextIndex
                  || (id == nextIndex && legacyRows.containsRow(version)));
      return isIndex ? AssignedIds.START + id + 1 : AssignedIds.SEQUENCE_START;
    }

    RowVersion restoreSourceTime(RowVersion version) {
      return deferredVersions == null
          ? version
          : deferredVersions.restoreSourceTime(
              version, getIgnoredColumns(version), lastByKnownTime.get(version.sourceKnownTime()));
    }

    /** Returns false if {@code version} repeats an earlier one. */
    boolean resolveRow(RowVersion version, boolean needsRecordId, Outcomes outcomes) {
      if (sources.findFileStart(version.getOrdinal()) != fileStart) {
        startFile(version);
      }
      if (matchEarlierVersion(version, outcomes)) {
        if (statesCopiedValue(version)) {
          repeatedCopies.addVersion(
              Objects.requireNonNull(lastByKnownTime.get(version.sourceKnownTime())));
        }
        outcomes.skipRow(version);
        return false;
      }
      if (needsRecordId) {
        outcomes.refuseRow(
            version,
            () ->
                "has no record id, but the dataset's records with this key and event time do. Name"
                    + " the revised record in a --record-id column");
      }
      if (policy == RepeatPolicy.NUMBER_AS_RECORD) {
        version.batch().recordIds()[version.row()] = AssignedIds.requireReserved(nextRecordId);
      } else if (!versions.isEmpty()) {
        checkPeriod(version, outcomes);
        checkRepeat(version, outcomes);
        RowVersion tied = lastByKnownTime.get(version.sourceKnownTime());
        if (tied != null && tied.isStored() && differsFromTie(version)) {
          outcomes.hideRow(tied);
          sources.acceptLateRow(version.getOrdinal());
        }
      }
      addVersion(version);
      return true;
    }

    void finalizeVersions(Outcomes outcomes) {
      if (policy.acceptsRevisions() && versions.size() > 1) {
        new RevisionChain(RepeatRules.this, versions, outcomes).resolveVersions();
      }
    }

    private void startFile(RowVersion first) {
      fileStart = sources.findFileStart(first.getOrdinal());
      boolean isNumbered = policy == RepeatPolicy.NUMBER_AS_RECORD;
      if (versions.isEmpty() || (isNumbered && request.overlap() == Overlap.KEEP)) {
        return;
      }
      if (matcher == null) {
        matcher = new VersionMatcher(legacyRows, isNumbered);
      }
      matcher.startFile(versions.subList(indexedVersionCount, versions.size()));
      indexedVersionCount = versions.size();
    }

    private boolean matchEarlierVersion(RowVersion version, Outcomes outcomes) {
      Match match =
          matcher == null ? Match.NONE : matcher.matchRow(version, getIgnoredColumns(version));
      if (match == Match.EQUAL_WITH_ADDED_COLUMNS) {
        outcomes.addNote(
            "Some skipped rows have values in columns that the rows which they repeat lack. To store those values, run `dataset revert` and import the wider file first");
      }
      if (match == Match.EQUAL_EXCEPT_LEGACY_NULLS) {
        outcomes.refuseRow(
            version,
            () ->
                "equals a row of the dataset except where that row is null, and a release before 0.5.0 did not"
                    + " record whether its file had those columns. Leave the row out if it is a repeat, or import"
                    + " only the new rows with --overlap keep");
      }
      if (match == Match.EQUAL_EXCEPT_LEGACY_TIME && !policy.acceptsRevisions()) {
        outcomes.refuseRow(
            version,
            () ->
                "equals a row of the dataset that is known later, and a release before 0.5.0 did not record whether"
                    + " its file had that known time. Leave the row out if it is a repeat, or import only the new rows"
                    + " with --repeats records --overlap keep. To keep all known times, import the files into a new dataset");
      }
      if (match == Match.NONE
          || (statesCopiedValue(version) && canStoreRepeat(version))
          || match == Match.EQUAL_EXCEPT_LEGACY_TIME
          || (match == Match.SURPLUS && (!policy.comparesRecordIds() || differsFromTie(version)))) {
        return false;
      }
      // After a new version of this file with the same known time, the row is needed to hide it.
      RowVersion last = lastByKnownTime.get(version.sourceKnownTime());
      return !policy.comparesRecordIds()
          || last == null
          || last.isStored()
          || last.getOrdinal() < fileStart;
    }

    /** An export must add nothing, and sealed history cannot gain a version. */
    private boolean canStoreRepeat(RowVersion version) {
      return version.sourceKnownTime() > frontiers.statedFrontier()
          && !sources.canBeExportRow(version.getOrdinal());
    }

    /**
     * Tells whether the row is the first to state a value that the stored versions of its known
     * time have only copied. A late older vintage must then not replace that value.
     */
    private boolean statesCopiedValue(RowVersion version) {
      long knownTime = version.sourceKnownTime();
      RowVersion last = lastByKnownTime.get(knownTime);
      if (!policy.acceptsRevisions()
          || last == null
          || last.omittedColumns().isEmpty()
          || version.isDeleted()) {
        return false;
      }
      return last.omittedColumns().stream()
          .filter(index -> !version.omittedColumns().get(index))
          .filter(index -> last.values().get(index) != null || version.values().get(index) != null)
          .anyMatch(index ->
              versions.stream()
                  .filter(each -> each.sourceKnownTime() == knownTime)
                  .allMatch(each -> each.omittedColumns().get(index)));
    }

    /** Compares with the last version that has the same known time, if there is one. */
    private boolean differsFromTie(RowVersion version) {
      RowVersion tied = lastByKnownTime.get(version.sourceKnownTime());
      return tied != null && !version.hasEqualContent(tied, getIgnoredColumns(version));
    }

    private void checkPeriod(RowVersion version, Outcomes outcomes) {
      String period = PeriodLengths.findPeriodName(version.batch(), version.row());
      if (period != null) {
        versions.stream()
            .filter(RowVersion::isStored)
            .flatMap(each -> PeriodLengths.findConflict(period, each.batch(), each.row()).stream())
            .findFirst()
            .ifPresent(reason -> outcomes.refuseRow(version, () -> reason));
      }
    }

    private void checkRepeat(RowVersion version, Outcomes outcomes) {
      RowVersion earlier = versions.getLast();
      switch (policy) {
        case REVISE_BY_RECORD_ID, NUMBER_AS_RECORD -> {}
        case REVISE -> checkTie(version, outcomes);
        case REFUSE_AS_AMBIGUOUS ->
            outcomes.refuseRow(
                version,
                () ->
                    ("repeats %s. Say what a repeat is with --repeats revisions or --repeats"
                            + " records, or name a --record-id column. If another column has the time of day,"
                            + " join them, as in --event-time Date,Time")
                        .formatted(locateRow(earlier)));
        case REFUSE_DELAYED_REVISION ->
            outcomes.refuseRow(
                version,
                () ->
                    ("is a revision of %s. --known-delay would date it as early as its original;"
                            + " revisions need a --known-time column")
                        .formatted(locateRow(earlier)));
      }
    }

    private void checkTie(RowVersion version, Outcomes outcomes) {
      RowVersion tied = lastByKnownTime.get(version.sourceKnownTime());
      if (tied != null && request.ties() == null && differsFromTie(version)) {
        outcomes.refuseRow(
            version,
            () ->
                ("has the known_time %s of %s, but other values, so it would hide that row at every"
                        + " as-of time. Add the column that tells them apart to --key, or pass"
                        + " --ties last to keep the last")
                    .formatted(Times.format(version.sourceKnownTime()), locateRow(tied)));
      }
    }
  }
}
