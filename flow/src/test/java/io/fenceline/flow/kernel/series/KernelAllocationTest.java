package io.fenceline.flow.kernel.series;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.ThreadMXBean;
import io.fenceline.flow.kernel.Lanes;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

/** A kernel whose vectors the JIT allocates gives the right values, but is ten times slower. */
class KernelAllocationTest {
  private static final int ROUND_COUNT = 6_000;

  /** A round allocates about 1 kB of arrays and lambdas. A merger's vectors would add several. */
  private static final long MAX_BYTES_PER_ROUND = 1_500;

  @Test
  void compiledKernelsAllocateNoVectors() throws Exception {
    assumeTrue(Lanes.IS_WIDE);
    // With -Xbatch, what is compiled depends on the number of calls, and not on time.
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xbatch",
                "--add-modules=jdk.incubator.vector",
                "-cp",
                System.getProperty("java.class.path"),
                Measurement.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).isZero();
    assertThat(Long.parseLong(output.strip())).isLessThan(MAX_BYTES_PER_ROUND);
  }

  /** Prints the bytes that a round allocates after the warm-up. */
  static final class Measurement {
    private Measurement() {}

    public static void main(String[] arguments) {
      var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      IntConsumer kernels = KernelWarmUp.prepareKernels();
      long byteCount = 0;
      for (int pass = 0; pass < 4; pass++) {
        long startByteCount = threads.getCurrentThreadAllocatedBytes();
        for (int round = 0; round < ROUND_COUNT; round++) {
          kernels.accept(round);
        }
        byteCount = threads.getCurrentThreadAllocatedBytes() - startByteCount;
      }
      System.out.println(byteCount / ROUND_COUNT);
    }
  }
}
