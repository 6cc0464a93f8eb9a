package io.fenceline.raft.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PolicySelectorTest {
  private static final LogPolicy PREVIOUS = LogPolicy.CURRENT;
  private static final LogPolicy NEXT =
      new LogPolicy(
          PREVIOUS.featureLevel() + 1,
          PREVIOUS.leaseNanos(),
          PREVIOUS.recovery(),
          PREVIOUS.rollUps(),
          PREVIOUS.gate(),
          PREVIOUS.catalog());

  private final PolicySelector selector = new PolicySelector(PREVIOUS, NEXT);

  @Test
  void newGroupLogsTheCurrentPolicy() {
    assertThat(selector.selectPolicy(LogTime.ZERO)).isEqualTo(NEXT);
  }

  @Test
  void existingGroupLogsThePreviousPolicyUntilARaiseIsApplied() {
    var applied = new LogTime(1, 1, PREVIOUS);
    assertThat(selector.selectPolicy(new LogTime(1, 1, LogPolicy.RELEASE_0_3))).isEqualTo(PREVIOUS);
    selector.raiseLevel(() -> assertThat(selector.selectPolicy(applied)).isEqualTo(NEXT));
    assertThat(selector.selectPolicy(applied)).isEqualTo(PREVIOUS);
    assertThat(selector.selectPolicy(new LogTime(2, 2, NEXT))).isEqualTo(NEXT);
  }

  @Test
  void commandThatWasStampedBeforeARaiseDoesNotUndoIt() {
    assertThat(PolicySelector.advanceTime(new LogTime(2, 2, NEXT), new LogTime(1, 1, PREVIOUS)))
        .isEqualTo(new LogTime(2, 3, NEXT));
  }

  @Test
  void firstCommandOfAnOldLogKeepsItsPolicy() {
    var logged = new LogTime(1, 1, LogPolicy.RELEASE_0_3);
    assertThat(PolicySelector.advanceTime(LogTime.ZERO, logged)).isEqualTo(logged);
  }
}
