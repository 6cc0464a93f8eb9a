package io.fenceline.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.blob.GroupHistory;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupHistoryTest {
  private static final long BACKUP_TIME = 500;
  private static final GroupHistory BACKUP =
      new GroupHistory(List.of(100L), List.of(8L), List.of());

  @Test
  void descendsFromBackupThatItWasRestoredFromButNotViceVersa() {
    var restored = new GroupHistory(List.of(100L, BACKUP_TIME), List.of(8L, 901L), List.of(900L));

    assertThat(restored.isDescendantOf(BACKUP)).isTrue();
    assertThat(BACKUP.isDescendantOf(restored)).isFalse();
  }

  @Test
  void doesNotDescendFromBackupWhoseTokensAForcedRecoveryHasLost() {
    var recovered = new GroupHistory(List.of(100L), List.of(7L, 950L), List.of(900L));

    assertThat(recovered.isDescendantOf(BACKUP)).isFalse();
  }

  @Test
  void comparesOnlyTokensWithBackupOfEarlierRelease() {
    var released = new GroupHistory(List.of(), List.of(8L), List.of());
    var empty = new GroupHistory(List.of(900L), List.of(1L), List.of());

    assertThat(BACKUP.isDescendantOf(released)).isTrue();
    assertThat(empty.isDescendantOf(released)).isFalse();
  }
}
