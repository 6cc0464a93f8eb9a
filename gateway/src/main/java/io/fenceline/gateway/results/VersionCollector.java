package io.fenceline.gateway.results;

import io.fenceline.client.results.Explanation;
import io.fenceline.client.results.Explanation.InputVersion;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.result.WindowResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits one key's versions, ordered by record and known time, into those visible at an as-of time
 * and those known later. Not thread-safe.
 */
final class VersionCollector {
  private static final int MAX_STRING_LENGTH = 200;

  private final long asOfTime;
  private final NewestVersions visibleVersions;
  private final NewestVersions laterVersions;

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

  VersionCollector(long asOfTime, int limit) {
    this.asOfTime = asOfTime;
    visibleVersions = new NewestVersions(limit);
    laterVersions = new NewestVersions(limit);
  }

  void addBatch(RecordBatch batch) {
    for (int row = 0; row < batch.rowCount(); row++) {
      InputVersion version = describeVersion(batch, row);
      if (candidate != null
          && !(candidate.eventTime().equals(version.eventTime())
              && candidate.recordId() == version.recordId())) {
        finishRecord();
      }
      if (batch.knownTimes()[row] <= asOfTime) {
        candidate = version;
      } else {
        laterVersions.addVersion(version);
      }
    }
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
        upstream);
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
