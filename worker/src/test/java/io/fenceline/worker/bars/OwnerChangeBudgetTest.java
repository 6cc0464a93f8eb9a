package io.fenceline.worker.bars;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import org.junit.jupiter.api.Test;

class OwnerChangeBudgetTest {
  private long nowNanos;
  private final OwnerChangeBudget budget = new OwnerChangeBudget(() -> nowNanos);

  @Test
  void coversTwoFaultsAndRefillsAfterAnyNumberOfChanges() {
    budget.recordChange();
    budget.recordChange();
    assertThat(budget.isSpent()).isFalse();

    for (int count = 0; count < 100; count++) {
      budget.recordChange();
    }
    assertThat(budget.isSpent()).isTrue();

    nowNanos += 10 * Times.SECOND;
    assertThat(budget.isSpent()).isFalse();
  }
}
