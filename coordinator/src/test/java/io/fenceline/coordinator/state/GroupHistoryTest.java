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
  void descendsFromBackupThatItWasRestoredFromButNotFromLaterOne() {
    var restored = new GroupHistory(List.of(100L, BACKUP_TIME), List.of(8L, 901L), List.of(900L));

    assertThat(restored.isDescendantOf(BACKUP, BACKUP_TIME)).isTrue();
    assertThat(restored.isDescendantOf(BACKUP, BACKUP_TIME + 1)).isFalse();
    assertThat(BACKUP.isDescendantOf(restored, BACKUP_TIME + 1)).isFalse();
  }

  @Test
  void doesNotDescendFromBackupWhoseTokensAForcedRecoveryHasLost() {
    var recovered = new GroupHistory(List.of(100L), List.of(7L, 950L), List.of(900L));

    assertThat(recovered.isDescendantOf(BACKUP, BACKUP_TIME)).isFalse();
  }

  @Test
  void comparesOnlyTokensWithBackupOfEarlierRelease() {
    var released = new GroupHistory(List.of(), List.of(8L), List.of());
    var empty = new GroupHistory(List.of(900L), List.of(1L), List.of());

    assertThat(BACKUP.isDescendantOf(released, BACKUP_TIME)).isTrue();
    assertThat(empty.isDescendantOf(released, BACKUP_TIME)).isFalse();
  }
}
