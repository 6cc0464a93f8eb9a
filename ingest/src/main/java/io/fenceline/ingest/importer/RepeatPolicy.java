package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.Repeats;

/** What an import does with a new row that has the key and event time of another. */
enum RepeatPolicy {
  /** A revision if it has the other's record id. Of tied versions, the last is visible. */
  REVISE_BY_RECORD_ID,
  /** A revision, which must not tie with another. */
  REVISE,
  NUMBER_AS_RECORD,
  REFUSE_AS_AMBIGUOUS,
  /** Refused if it has the other's record id, because its known time is only assumed. */
  REFUSE_DELAYED_REVISION;

  static RepeatPolicy select(ImportRules rules, boolean hasRecordIds) {
    Repeats repeats = rules.repeats();
    if (!hasRecordIds && repeats != Repeats.REVISIONS) {
      return repeats == null ? REFUSE_AS_AMBIGUOUS : NUMBER_AS_RECORD;
    }
    if (rules.knownDelayNanos() != null) {
      return REFUSE_DELAYED_REVISION;
    }
    return hasRecordIds ? REVISE_BY_RECORD_ID : REVISE;
  }

  /** Tells whether rows with different record ids are unrelated. */
  boolean comparesRecordIds() {
    return this != NUMBER_AS_RECORD && this != REFUSE_AS_AMBIGUOUS;
  }

  boolean acceptsRevisions() {
    return this == REVISE || this == REVISE_BY_RECORD_ID;
  }
}
