package io.fenceline.gateway.status;

import io.fenceline.core.Times;
import io.fenceline.protocol.admin.BackupState;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How much of the cluster's recent work a backup lacks. */
record BackupLag(long seconds, boolean isContinuous, @Nullable String destination) {
  private static final long MAX_CONTINUOUS_SECONDS = 60;

  /**
   * Returns the lag of each continuous backup, the greatest first. Without one, it returns that of
   * the last backup, if any.
   */
  static List<BackupLag> listLags(List<RegistryEntry> entries, long now) {
    List<BackupLag> lags =
        entries.stream()
            .map(entry -> createLag(entry, now))
            .sorted(Comparator.comparingLong(BackupLag::seconds).reversed())
            .toList();
    List<BackupLag> continuous = lags.stream().filter(BackupLag::isContinuous).toList();
    return continuous.isEmpty() ? lags : continuous;
  }

  /** A follower of release 0.6.0 names no destination, and has only the last backup's entry. */
  private static BackupLag createLag(RegistryEntry entry, long now) {
    BackupState state = entry.decodeValue(BackupState.class);
    return new BackupLag(
        Math.max(0, now - state.startTime()) / Times.SECOND,
        state.isContinuous()
            && (state.destination() == null || !entry.key().equals(BackupState.KEY)),
        state.destination());
  }

  Optional<String> findWarning() {
    if (!isContinuous || seconds < MAX_CONTINUOUS_SECONDS) {
      return Optional.empty();
    }
    return Optional.of(
        destination == null
            ? "The continuous backup is %d s behind. Start `cluster backup --follow` again, or take one without that option to end this warning"
                .formatted(seconds)
            : "The continuous backup to %s is %d s behind. Start `cluster backup --follow` again, or end this warning with `cluster backup '%s' --forget`"
                .formatted(destination, seconds, destination));
  }
}
