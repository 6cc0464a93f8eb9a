package io.fenceline.raft.state;

import java.util.List;

/** A state machine that appends each command to a list, and replies with the entry's time. */
public final class ListMachine implements StateMachine<String> {
  public static final String EPOCH_MARKER = "epoch";

  private static final Key VALUES = Key.of(1);

  private final RecordStore records;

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
    applyCommand(EPOCH_MARKER, time);
  }
}
