package io.fenceline.gateway.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Codec;
import io.fenceline.core.Times;
import io.fenceline.protocol.admin.BackupState;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupLagTest {
  private static final long NOW = 1_000 * Times.SECOND;

  @Test
  void eachFollowerHasItsOwnLagAndWarning() {
    List<BackupLag> lags =
        listLags(
            createEntry(BackupState.formatFollowerKey("local"), 1, true, "local"),
            createEntry(BackupState.formatFollowerKey("remote"), 70, true, "remote"),
            createEntry(BackupState.KEY, 0, false, "nightly"));

    assertThat(lags).extracting(BackupLag::seconds).containsExactly(70L, 1L);
    assertThat(lags.getFirst().findWarning().orElseThrow()).contains("to remote is 70 s behind");
    assertThat(lags.getLast().findWarning()).isEmpty();
  }

  @Test
  void forgottenFollowerKeepsOnlyTheAgeOfTheLastBackup() {
    assertThat(listLags(createEntry(BackupState.KEY, 70, true, "remote")))
        .containsExactly(new BackupLag(70, false, "remote"));
  }

  @Test
  void warnsOfFollowerOfThePreviousRelease() {
    assertThat(listLags(createEntry(BackupState.KEY, 70, true, null)).getFirst().findWarning())
        .isPresent();
  }

  private static List<BackupLag> listLags(RegistryEntry... entries) {
    return BackupLag.listLags(List.of(entries), NOW);
  }

  private static RegistryEntry createEntry(
      String key, long ageSeconds, boolean isContinuous, String destination) {
    var state = new BackupState(NOW - ageSeconds * Times.SECOND, isContinuous, destination, 0);
    return new RegistryEntry(key, 1, Codec.encode(state));
  }
}
