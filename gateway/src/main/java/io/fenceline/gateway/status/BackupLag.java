package io.fenceline.gateway.status;

import io.fenceline.core.Times;
import io.fenceline.protocol.admin.BackupState;
import java.util.Optional;

/** How much of the cluster's recent work its last backup lacks. */
record BackupLag(long seconds, boolean isContinuous) {
  private static final long MAX_CONTINUOUS_SECONDS = 60;

  static BackupLag of(BackupState state, long now) {
    return new BackupLag(Math.max(0, now - state.startTime()) / Times.SECOND, state.isContinuous());
  }

  Optional<String> findWarning() {
    return isContinuous && seconds >= MAX_CONTINUOUS_SECONDS
        ? Optional.of(
            "The continuous backup is %d s behind. Start `cluster backup --follow` again, or take one without that option to end this warning"
                .formatted(seconds))
        : Optional.empty();
  }
}
