package io.fenceline.reference;

import java.util.Map;

/**
 * One version of a record.
 *
 * @param values a {@code Double} or {@code String} by column name; a null value is absent
 */
public record RecordVersion(
    String key,
    long eventTime,
    long recordId,
    long knownTime,
    boolean deleted,
    Map<String, Object> values) {
  /** Creates a version with record id 0 that is not deleted. */
  public static RecordVersion of(
      String key, long eventTime, long knownTime, Map<String, Object> values) {
    return new RecordVersion(key, eventTime, 0, knownTime, false, values);
  }
}
