package io.fenceline.raft.storage;

/** The term and index of a log's last entry, ordered by how up to date that log is. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  public static final LogPosition EMPTY = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term == other.term ? Long.compare(index, other.index) : Long.compare(term, other.term);
  }

  public boolean isAtLeast(LogPosition other) {
    return compareTo(other) >= 0;
  }
}
