package io.fenceline.testing.faults.history;

/** One version of an input record. A deletion has value 0; an unsent feed row has knownTime 0. */
public record Version(
    String key, long eventTime, long recordId, long knownTime, boolean deleted, long value) {
  public Version withKnownTime(long time) {
    return new Version(key, eventTime, recordId, time, deleted, value);
  }
}
