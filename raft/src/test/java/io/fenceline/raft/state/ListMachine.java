package io.fenceline.raft.state;

import java.util.List;

/** A state machine that appends each command to a list, and replies with the entry's time. */
public final class ListMachine implements StateMachine<String> {
  public static final String EPOCH_MARKER = "epoch";

  private static final Key VALUES = Key.of(1);

  private final RecordStore records;
  private LogTime epochTime = LogTime.ZERO;

  public ListMachine(KeyValueStore store) {
    records = new RecordStore(store);
  }

  public List<String> listValues() {
    return records.listPrefix(VALUES, String.class);
  }

  @Override
  public Object applyCommand(String command, LogTime time) {
    records.put(VALUES.add(time.wallNanos()), command);
    return time;
  }

  @Override
  public void startTokenEpoch(LogTime time) {
    epochTime = time;
    applyCommand(EPOCH_MARKER, time);
  }

  /** Returns the time of the last token epoch that this instance has applied. */
  public LogTime getEpochTime() {
    return epochTime;
  }
}
