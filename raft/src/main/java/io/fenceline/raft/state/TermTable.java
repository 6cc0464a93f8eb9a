package io.fenceline.raft.state;

import io.fenceline.core.ContentHash;

/**
 * Records the terms of a group's log from feature level 4 on, and where each has ended.
 *
 * <p>Invariant: two logs that have a term's id agree up to the earlier of their ends of that term,
 * because one leader process writes a term. Confined to the thread that applies the log.
 */
final class TermTable {
  private static final Key CURRENT_KEY = Key.of(0).add("term");
  private static final Key ENDS_KEY = Key.of(0).add("term_ends");

  private final RecordStore records;
  private long termId;

  TermTable(RecordStore records) {
    this.records = records;
    termId = records.find(CURRENT_KEY, Long.class).orElse(0L);
  }

  boolean isEmpty() {
    return termId == 0;
  }

  /** Ends the current term with the command at {@code previous}. */
  void startTerm(LogTime previous, LogTime start) {
    records.put(ENDS_KEY.add(termId), previous.wallNanos());
    termId =
        ContentHash.of(termId + "\n" + previous.wallNanos() + "\n" + start.wallNanos()).toLong()
            | 1;
    records.put(CURRENT_KEY, termId);
  }

  HistoryPosition getPosition(LogTime applied) {
    return new HistoryPosition(termId, applied.wallNanos());
  }

  boolean containsPosition(HistoryPosition position, LogTime applied) {
    return position.wallNanos()
        <= (position.termId() == termId
            ? applied.wallNanos()
            : records.find(ENDS_KEY.add(position.termId()), Long.class).orElse(Long.MIN_VALUE));
  }
}
