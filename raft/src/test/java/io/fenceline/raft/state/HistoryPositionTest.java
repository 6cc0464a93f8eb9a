package io.fenceline.raft.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryPositionTest {
  private static final List<LoggedCommand<String>> ORIGINAL_LOG =
      List.of(createCommand(10), createCommand(20), createCommand(30));

  /** The original's first command, and then those of a leader after a rollback. */
  private static final List<LoggedCommand<String>> ROLLED_BACK_LOG =
      List.of(createCommand(10), createTermStart(40), createCommand(50), createCommand(60));

  @Test
  void logContainsItsPrefixesAndNoLostCommand() {
    Replica<String, ListMachine> rolledBack = applyLog(ROLLED_BACK_LOG);

    for (int count = 1; count <= ROLLED_BACK_LOG.size(); count++) {
      assertThat(rolledBack.containsPosition(findPosition(ROLLED_BACK_LOG.subList(0, count))))
          .isTrue();
    }
    assertThat(rolledBack.containsPosition(findPosition(ORIGINAL_LOG))).isFalse();
    assertThat(applyLog(ORIGINAL_LOG).containsPosition(rolledBack.getPosition())).isFalse();
    assertThat(applyLog(ORIGINAL_LOG.subList(0, 2)).containsPosition(findPosition(ORIGINAL_LOG)))
        .isFalse();
  }

  @Test
  void logLacksPositionOfMirrorThatAppliedPartsOfTwoLogs() {
    HistoryPosition mixed =
        findPosition(
            List.of(createCommand(10), createCommand(20), createTermStart(40), createCommand(50)));

    assertThat(applyLog(ROLLED_BACK_LOG).containsPosition(mixed)).isFalse();
  }

  @Test
  void checkpointKeepsItsPositionAndEarlierTerms() {
    var store = new InMemoryKeyValueStore();
    var replica = new Replica<>(store, ListMachine::new, new ManualClock());
    ROLLED_BACK_LOG.forEach(replica::applyEntry);
    replica.flushState();

    assertThat(HistoryPosition.readPosition(store)).isEqualTo(replica.getPosition());
    assertThat(
            new Replica<>(store, ListMachine::new, new ManualClock())
                .containsPosition(findPosition(ORIGINAL_LOG.subList(0, 1))))
        .isTrue();
  }

  @Test
  void previousFeatureLevelRecordsNoTerm() {
    var command = new LoggedCommand<>(new LogTime(0, 10, LogPolicy.PREVIOUS), "a");

    assertThat(findPosition(List.of(command)).termId()).isZero();
  }

  private static HistoryPosition findPosition(List<LoggedCommand<String>> log) {
    return applyLog(log).getPosition();
  }

  private static Replica<String, ListMachine> applyLog(List<LoggedCommand<String>> log) {
    var replica = new Replica<>(new InMemoryKeyValueStore(), ListMachine::new, new ManualClock());
    log.forEach(command ->
        replica.applyEntry(LoggedCommand.decode(ByteBuffer.wrap(command.encode()), String.class)));
    return replica;
  }

  private static LoggedCommand<String> createCommand(long wallNanos) {
    return new LoggedCommand<>(new LogTime(0, wallNanos), "a");
  }

  private static LoggedCommand<String> createTermStart(long wallNanos) {
    return new LoggedCommand<>(new LogTime(0, wallNanos), null, null, true);
  }
}
