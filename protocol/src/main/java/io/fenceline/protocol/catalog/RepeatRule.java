package io.fenceline.protocol.catalog;

/** What a second row with one key and event time is, if rows have no record ids. */
public enum RepeatRule {
  UNSTATED,
  REVISIONS,
  RECORDS
}
