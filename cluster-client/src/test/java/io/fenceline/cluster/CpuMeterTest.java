package io.fenceline.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuMeterTest {
  @TempDir private Path procDirectory;

  @BeforeEach
  void writeFiles() throws IOException {
    Files.createDirectory(procDirectory.resolve("self"));
    Files.writeString(procDirectory.resolve("self/status"), "Cpus_allowed_list:\t0,2-3\n");
    writeStat("0 0 0 0 0 0 0 0 0 0", "0 0 0 0 0 0 0 0 0 0");
  }

  @Test
  void measuresOnlyTheAllowedProcessors() throws IOException {
    var meter = new CpuMeter(procDirectory, 3);
    assertThat(meter.measureUsage()).isEmpty();

    writeStat("30 10 10 20 5 0 0 25 7 0", "0 0 0 100 0 0 0 0 0 0");

    assertThat(meter.measureUsage()).contains(new CpuMeter.Usage(0.25, 0.25));
  }

  @Test
  void measuresNothingUnderAQuotaOrWithoutTheFiles() throws IOException {
    var limited = new CpuMeter(procDirectory, 2);
    var foreign = new CpuMeter(procDirectory.resolve("missing"), 3);

    writeStat("30 10 10 20 5 0 0 25 0 0", "0 0 0 100 0 0 0 0 0 0");

    assertThat(limited.measureUsage()).isEmpty();
    assertThat(foreign.measureUsage()).isEmpty();
  }

  private void writeStat(String allowedTicks, String otherTicks) throws IOException {
    Files.writeString(
        procDirectory.resolve("stat"),
        "cpu  1 1 1 1\ncpu0 %1$s\ncpu1 %2$s\ncpu2 %1$s\ncpu3 %1$s\nintr 5\n"
            .formatted(allowedTicks, otherTicks));
  }
}
