package io.fenceline.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.testing.cluster.CliResult;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class DemoIT {
  @Test
  void showsARejectedZombieAndEqualHashesAndLeavesNoProcess() {
    List<ProcessHandle> earlierChildren = ProcessHandle.current().children().toList();

    String output =
        CliResult.runCommand(InputStream.nullInputStream(), List.of("demo")).requireOutput();

    assertThat(output)
        .containsSubsequence(
            "Paused",
            "Killed",
            "rejected the zombie's write",
            "hashes are equal",
            "Live",
            "Killed",
            "replay",
            "hashes are equal");
    assertThat(ProcessHandle.current().children()).isSubsetOf(earlierChildren);
  }
}
