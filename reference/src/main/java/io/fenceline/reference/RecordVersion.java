package io.fenceline.reference;

import io.fenceline.flow.plan.Input;
import java.util.Map;

/**
 * One version of a record.
 *
 * @param knownTime decides which of a record's visible versions is in a view
 * @param values a {@code Double} or {@code String} by column name; a null value is absent
 */
public record RecordVersion(
    String key,
    long eventTime,
    long recordId,
    long knownTime,
    boolean deleted,
    Map<String, Object> values,
    long visibleTime) {
  /** Creates a version that is visible at its known time. */
  public RecordVersion(
      String key,
      long eventTime,
      long recordId,
      long knownTime,
      boolean deleted,
      Map<String, Object> values) {
    this(key, eventTime, recordId, knownTime, deleted, values, knownTime);
  }

  /** Returns the version as a commit with {@code stamp} stores it. */
  public RecordVersion withStamp(long stamp) {
    return new RecordVersion(
        key, eventTime, recordId, knownTime, deleted, values, Math.max(knownTime, stamp));
  }

  /** Returns the time from which the views of {@code input} include it. */
  long getTime(Input input) {
    return input.isAsStated() ? knownTime : visibleTime;
  }

  /** Creates a version with record id 0 that is not deleted. */
  public static RecordVersion of(
      String key, long eventTime, long knownTime, Map<String, Object> values) {
    return new RecordVersion(key, eventTime, 0, knownTime, false, values);
  }
}
