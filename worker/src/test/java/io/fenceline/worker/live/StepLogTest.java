package io.fenceline.worker.live;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.protocol.gate.InputState;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StepLogTest {
  private static final InputState INPUTS = new InputState(ContentHash.ZERO, List.of());

  private final StepLog<String> log = new StepLog<>();

  @Test
  void findsOnlyAnEntryWithTheRequiredRevisionsAndKeys() {
    log.addEntry(new StepLog.Entry<>(10, 5, Set.of("A", "B"), INPUTS, 1, "narrow"));

    assertThat(log.findEntry(10, 5, Set.of("A")).content()).isEqualTo("narrow");
    assertThat(log.findEntry(10, 4, Set.of("A"))).isNull();
    assertThat(log.findEntry(10, 5, Set.of("C"))).isNull();
    assertThat(log.findEntry(10, 5, null)).isNull();
  }

  @Test
  void keepsTheEntryThatCoversTheOther() {
    log.addEntry(new StepLog.Entry<>(10, 5, Set.of("A"), INPUTS, 1, "narrow"));
    log.addEntry(new StepLog.Entry<>(10, 2, null, INPUTS, 7, "wide"));
    log.addEntry(new StepLog.Entry<>(10, 5, Set.of("A"), INPUTS, 1, "narrow"));

    assertThat(log.findEntry(10, 5, Set.of("A")).content()).isEqualTo("wide");
    assertThat(log.getByteCount()).isEqualTo(7);
  }

  @Test
  void keepsTheHorizonAndTheUnreadSteps() {
    addSteps(200, 1);

    log.trimEntries(30, 50, Long.MAX_VALUE);
    long unreadByteCount = log.getByteCount();
    log.trimEntries(30, Long.MAX_VALUE, Long.MAX_VALUE);

    assertThat(unreadByteCount).isEqualTo(150);
    assertThat(log.findEntry(169, 169, null)).isNotNull();
    assertThat(log.findEntry(150, 150, null)).isNull();
  }

  @Test
  void boundsItsBytesWhateverTheHorizon() {
    addSteps(200, 1 << 20);

    log.trimEntries(100_000, Long.MAX_VALUE, Long.MAX_VALUE);

    assertThat(log.getByteCount()).isEqualTo(StepLog.MAX_BYTE_COUNT);
  }

  @Test
  void dropsEvenUnreadStepsAboveTheWorkersLimit() {
    addSteps(200, 1);

    log.trimEntries(1_000, 0, 20);

    assertThat(log.getByteCount()).isEqualTo(20);
    assertThat(log.findEntry(180, 180, null)).isNotNull();
  }

  @Test
  void dividesTheBudgetEquallyAmongTheLogsThatExceedTheirPart() {
    assertThat(StepBudget.computeLogByteLimit(100, new long[] {70, 10, 500, 20})).isEqualTo(35);
  }

  private void addSteps(int stepCount, int byteCount) {
    for (long step = 0; step < stepCount; step++) {
      log.addEntry(new StepLog.Entry<>(step, step, null, INPUTS, byteCount, "step"));
    }
  }
}
