package io.fenceline.raft.state;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where restores and forced recoveries have truncated a group's log since release 0.5.0.
 *
 * @param wallTimes for each token epoch, the logged wall time of the last entry before it
 */
public record LogCutoffs(List<Long> wallTimes) {
  private static final Key KEY = Key.of(0).add("cutoffs");

  static LogCutoffs readCutoffs(RecordStore records) {
    return records.find(KEY, LogCutoffs.class).orElse(new LogCutoffs(List.of()));
  }

  static void addCutoff(RecordStore records, long wallNanos) {
    List<Long> earlierTimes = readCutoffs(records).wallTimes();
    records.put(
        KEY, new LogCutoffs(Stream.concat(earlierTimes.stream(), Stream.of(wallNanos)).toList()));
  }

  /** Returns whether the first cutoff since {@code checkpoint} has dropped one of its entries. */
  public boolean dropsEntriesOf(KeyValueStore checkpoint) {
    var records = new RecordStore(checkpoint);
    int index = readCutoffs(records).wallTimes().size();
    return index < wallTimes.size()
        && wallTimes.get(index) < Replica.readAppliedTime(records).wallNanos();
  }
}
