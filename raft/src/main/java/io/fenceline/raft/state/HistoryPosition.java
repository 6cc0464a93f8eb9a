package io.fenceline.raft.state;

/**
 * Identifies a command of a group's log together with all commands before it. A Raft index and term
 * do not: coordinators whose volumes were all rolled back use the same ones again.
 *
 * @param termId identifies the command's term and all earlier ones; 0 below feature level 4
 * @param wallNanos the command's logged wall time
 */
public record HistoryPosition(long termId, long wallNanos) {
  /** Returns the position of the last command in {@code checkpoint}. */
  public static HistoryPosition readPosition(KeyValueStore checkpoint) {
    var records = new RecordStore(checkpoint);
    return new TermTable(records).getPosition(Replica.readAppliedTime(records));
  }
}
