package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.MissingColumns;
import io.fenceline.client.ingest.ImportApi.Overlap;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
    Deferral deferral) {
  /** Receives the rows that are not stored as they are. */
  interface Outcomes {
    void skipRow(RowVersion version);

    /** The row takes the values of {@code version}. */
    void fillRow(RowVersion version);

    /** {@code reason} is computed for the first refused row only, because it reads a file. */
    void refuseRow(RowVersion version, Supplier<String> reason);
  }

  /** What two equal rows share. */
  private record Content(long knownTime, boolean isDeleted, List<@Nullable Object> values) {}

  /** Both lists are in append order. */
  void resolveRows(List<RowVersion> stored, List<RowVersion> imported, Outcomes outcomes) {
    Map<Long, History> histories = new HashMap<>();
    for (RowVersion version : stored) {
      histories.computeIfAbsent(getIdentity(version), _ -> new History()).addVersion(version);
    }
    boolean needsRecordId =
        policy.comparesRecordIds()
            && !sources.hasRecordIds()
            && stored.stream().anyMatch(version -> version.getRecordId() != 0);
    for (RowVersion version : imported) {
      histories
          .computeIfAbsent(getIdentity(version), _ -> new History())
          .resolveRow(version, needsRecordId, outcomes);
    }
    for (History history : histories.values()) {
      history.finalizeVersions(outcomes);
      history.fillColumns(outcomes);
    }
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

  private long getIdentity(RowVersion version) {
    return policy.comparesRecordIds() ? version.getRecordId() : 0;
  }

  private String locateRow(RowVersion version) {
    return version.isStored() ? "a row of the dataset" : sources.locateRow(version.getOrdinal());
  }

  private List<Integer> listOmittedColumns(RowVersion version) {
    return IntStream.range(0, schema.columns().size())
        .filter(index -> !sources.hasColumn(version.getOrdinal(), getColumnName(index)))
        .boxed()
        .toList();
  }

  private String getColumnName(int index) {
    return schema.columns().get(index).name();
  }

  /** The versions of one record, or under {@code --repeats records}, the records. */
  private final class History {
    private final List<RowVersion> versions = new ArrayList<>();
    private final List<RowVersion> matchedVersions = new ArrayList<>();
    private final NavigableMap<Long, RowVersion> lastByKnownTime = new TreeMap<>();

    /** Counts the versions before the current file that none of its rows has matched yet. */
    private final Map<Content, Integer> unmatchedCounts = new HashMap<>();

    private List<Integer> ignoredColumns = List.of();
    private long fileStart = -1;
    private long nextRecordId;

    void addVersion(RowVersion version) {
      versions.add(version);
      lastByKnownTime.put(version.getKnownTime(), version);
      nextRecordId = Math.max(nextRecordId, version.getRecordId() + 1);
    }

    void resolveRow(RowVersion version, boolean needsRecordId, Outcomes outcomes) {
      if (sources.findFileStart(version.getOrdinal()) != fileStart) {
        startFile(version);
      }
      if (matchEarlierVersion(version)) {
        matchedVersions.add(version);
        return;
      }
      if (needsRecordId) {
        outcomes.refuseRow(
            version,
            () ->
                "has no record id, but the dataset's records with this key and event time do. Name"
                    + " the revised record in a --record-id column");
      }
      if (policy == RepeatPolicy.NUMBER_AS_RECORD) {
        version.batch().recordIds()[version.row()] = nextRecordId;
      } else if (!versions.isEmpty()) {
        checkRepeat(version, outcomes);
      }
      addVersion(version);
    }

    /**
     * Skips the matched rows, and defers the new revisions. A matched row that supersedes a
     * deferred one is stored again, because the deferral would otherwise reverse their order.
     */
    void finalizeVersions(Outcomes outcomes) {
      long minDeferredTime = Long.MAX_VALUE;
      for (RowVersion version : versions) {
        if (policy.acceptsRevisions()
            && !version.isStored()
            && deferral.isDeferred(version.getKnownTime())) {
          minDeferredTime = Math.min(minDeferredTime, version.getKnownTime());
        }
      }
      for (RowVersion version : matchedVersions) {
        if (version.getKnownTime() > minDeferredTime) {
          versions.add(version);
        } else {
          outcomes.skipRow(version);
        }
      }
      if (minDeferredTime != Long.MAX_VALUE) {
        // Restores the append order, which breaks ties of known time.
        versions.sort(
            Comparator.comparing((RowVersion version) -> !version.isStored())
                .thenComparingLong(RowVersion::getOrdinal));
        deferral.deferVersions(versions);
      }
    }

    /** Goes by known time, so that a revision takes no value that was known after it. */
    void fillColumns(Outcomes outcomes) {
      if (policy == RepeatPolicy.NUMBER_AS_RECORD
          || request.missingColumns() == MissingColumns.NULL) {
        return;
      }
      versions.sort((left, right) -> Long.compare(left.getKnownTime(), right.getKnownTime()));
      for (int index = 1; index < versions.size(); index++) {
        RowVersion previous = versions.get(index - 1);
        RowVersion version = versions.get(index);
        if (!version.isStored() && !version.isDeleted() && !previous.isDeleted()) {
          fillColumns(previous, version, outcomes);
        }
      }
    }

    private void fillColumns(RowVersion previous, RowVersion version, Outcomes outcomes) {
      List<Integer> lostColumns =
          listOmittedColumns(version).stream()
              .filter(index -> previous.values().get(index) != null)
              .toList();
      if (lostColumns.isEmpty()) {
        return;
      }
      if (request.missingColumns() == null) {
        outcomes.refuseRow(
            version,
            () ->
                ("revises %s, but the file omits its columns %s. Pass --missing-columns keep to"
                        + " keep their values, or --missing-columns null to make them null")
                    .formatted(
                        locateRow(previous),
                        lostColumns.stream().map(RepeatRules.this::getColumnName).toList()));
        return;
      }
      lostColumns.forEach(index -> version.values().set(index, previous.values().get(index)));
      outcomes.fillRow(version);
    }

    private void startFile(RowVersion first) {
      fileStart = sources.findFileStart(first.getOrdinal());
      unmatchedCounts.clear();
      if (versions.isEmpty()) {
        return;
      }
      ignoredColumns =
          request.missingColumns() == MissingColumns.NULL ? List.of() : listOmittedColumns(first);
      if (policy != RepeatPolicy.NUMBER_AS_RECORD || request.overlap() != Overlap.KEEP) {
        versions.forEach(version -> unmatchedCounts.merge(getContent(version), 1, Integer::sum));
      }
    }

    private boolean matchEarlierVersion(RowVersion version) {
      if (unmatchedCounts.isEmpty()) {
        return false;
      }
      Content content = getContent(version);
      Integer remainingCount = unmatchedCounts.computeIfPresent(content, (_, count) -> count - 1);
      if (remainingCount == null) {
        return false;
      }
      if (!policy.comparesRecordIds()) {
        return remainingCount >= 0;
      }
      RowVersion last = lastByKnownTime.get(version.getKnownTime());
      if (remainingCount < 0 && last != null && !getContent(last).equals(content)) {
        return false;
      }
      // After a new version of this file with the same known time, the row is needed to hide it.
      return last == null || last.isStored() || last.getOrdinal() < fileStart;
    }

    private Content getContent(RowVersion version) {
      List<@Nullable Object> values = new ArrayList<>(version.values());
      ignoredColumns.forEach(index -> values.set(index, null));
      // A deferred row has lost its known time. Repeated revisions are stored again, in order.
      boolean ignoresTime = !policy.acceptsRevisions() && deferral.covers(version.getKnownTime());
      return new Content(
          ignoresTime ? Long.MAX_VALUE : version.getKnownTime(), version.isDeleted(), values);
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
      RowVersion tied = lastByKnownTime.get(version.getKnownTime());
      if (tied != null && request.ties() == null && !getContent(tied).equals(getContent(version))) {
        outcomes.refuseRow(
            version,
            () ->
                ("has the known_time %s of %s, but other values, so it would hide that row at every"
                        + " as-of time. Add the column that tells them apart to --key, or pass"
                        + " --ties last to keep the last")
                    .formatted(Times.format(version.getKnownTime()), locateRow(tied)));
      }
    }
  }
}
