package io.fenceline.gateway.results;

import io.fenceline.client.results.Explanation;
import io.fenceline.client.results.Explanation.InputVersion;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.result.WindowResult;
import io.fenceline.flow.plan.FirstReleaseReads;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Splits one key's versions, ordered by record and known time, into those visible at an as-of time,
 * those that a release read before they were superseded, and those known later. Not thread-safe.
 */
final class VersionCollector {
  private static final int MAX_STRING_LENGTH = 200;
  private static final int HASH_BYTE_COUNT = 100;

  private final long asOfTime;
  private final NewestVersions visibleVersions;
  private final NewestVersions releasedVersions;
  private final NewestVersions laterVersions;
  private final FirstReleaseReads releaseReads;

  /** The versions known by the as-of time, if the generation is superseded; otherwise null. */
  private final @Nullable Set<ContentHash> knownVersionHashes;

  /** The newest known version so far of the current record. */
  private @Nullable InputVersion candidate;

  private static final class NewestVersions {
    final Deque<InputVersion> versions = new ArrayDeque<>();
    final int limit;
    long count;

    NewestVersions(int limit) {
      this.limit = limit;
    }

    void addVersion(InputVersion version) {
      versions.add(version);
      if (++count > limit) {
        versions.remove();
      }
    }
  }

  VersionCollector(Plan plan, Input input, long window, int limit, boolean isGenerationSuperseded) {
    asOfTime = plan.getSchedule().getAsOfTime(window);
    releaseReads = new FirstReleaseReads(plan, input, window);
    visibleVersions = new NewestVersions(limit);
    releasedVersions = new NewestVersions(limit);
    laterVersions = new NewestVersions(limit);
    knownVersionHashes = isGenerationSuperseded ? new HashSet<>() : null;
  }

  /** Adds versions of the generation that the value read. */
  void addBatch(RecordBatch batch) {
    for (int row = 0; row < batch.rowCount(); row++) {
      InputVersion version = describeVersion(batch, row);
      if (candidate != null
          && !(candidate.eventTime().equals(version.eventTime())
              && candidate.recordId() == version.recordId())) {
        finishRecord();
      }
      if (batch.knownTimes()[row] <= asOfTime) {
        replaceCandidate(version);
      } else if (knownVersionHashes == null) {
        laterVersions.addVersion(version);
      }
    }
  }

  /** Adds versions of the current generation, after all those of a superseded one. */
  void addCurrentBatch(RecordBatch batch) {
    Set<ContentHash> hashes = Objects.requireNonNull(knownVersionHashes);
    for (int row = 0; row < batch.rowCount(); row++) {
      InputVersion version = describeVersion(batch, row);
      if (!hashes.contains(hashVersion(version))) {
        laterVersions.addVersion(version);
      }
    }
  }

  long countRetainedVersions() {
    return (long) visibleVersions.versions.size()
        + releasedVersions.versions.size()
        + laterVersions.versions.size();
  }

  long estimateHashBytes() {
    return knownVersionHashes == null ? 0 : (long) HASH_BYTE_COUNT * knownVersionHashes.size();
  }

  /** Adds the key's row in a window of an upstream flow, if it has one. */
  void addWindow(WindowResult row) {
    if (row.getRowCount() > 0) {
      var version =
          new InputVersion(
              Times.toInstant(row.windowEnd()),
              0,
              Times.toInstant(row.asOfTime()),
              false,
              new LinkedHashMap<>(ValueExplainer.getValues(row, row.columnNames(), null)));
      (row.asOfTime() <= asOfTime ? visibleVersions : laterVersions).addVersion(version);
    }
  }

  Explanation.InputUsage buildUsage(
      String name,
      @Nullable Duration assumedKnownDelay,
      long from,
      long to,
      @Nullable Explanation upstream) {
    finishRecord();
    return new Explanation.InputUsage(
        name,
        assumedKnownDelay,
        Times.toInstant(from),
        Times.toInstant(to),
        visibleVersions.count,
        List.copyOf(visibleVersions.versions),
        laterVersions.count,
        List.copyOf(laterVersions.versions),
        upstream,
        releasedVersions.count,
        List.copyOf(releasedVersions.versions),
        knownVersionHashes != null,
        null);
  }

  private void replaceCandidate(InputVersion version) {
    if (candidate != null
        && releaseReads.readsVersion(
            Times.toNanos(candidate.eventTime()),
            Times.toNanos(candidate.knownTime()),
            Times.toNanos(version.knownTime()))) {
      releasedVersions.addVersion(candidate);
    }
    candidate = version;
    if (knownVersionHashes != null) {
      knownVersionHashes.add(hashVersion(version));
    }
  }

  /** The hash does not change if a column is added, reordered or widened. */
  private static ContentHash hashVersion(InputVersion version) {
    var values = new TreeMap<String, Object>();
    version
        .values()
        .forEach((name, value) -> {
          if (value != null) {
            values.put(name, value instanceof Long number ? (Object) number.doubleValue() : value);
          }
        });
    return ContentHash.of(
        List.of(
                version.eventTime(),
                version.recordId(),
                version.knownTime(),
                version.deleted(),
                values)
            .toString());
  }

  private void finishRecord() {
    if (candidate != null && !candidate.deleted()) {
      visibleVersions.addVersion(candidate);
    }
    candidate = null;
  }

  private static InputVersion describeVersion(RecordBatch batch, int row) {
    var values = new LinkedHashMap<String, @Nullable Object>();
    for (int index = 0; index < batch.columns().size(); index++) {
      Object value = batch.columns().get(index).getValue(row);
      if (value instanceof String text && text.length() > MAX_STRING_LENGTH) {
        value = "(%d characters, SHA-256 %s)".formatted(text.length(), ContentHash.of(text));
      }
      values.put(batch.schema().columns().get(index).name(), value);
    }
    return new InputVersion(
        Times.toInstant(batch.eventTimes()[row]),
        batch.recordIds()[row],
        Times.toInstant(batch.knownTimes()[row]),
        batch.deleted()[row],
        values);
  }
}
