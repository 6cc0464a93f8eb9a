package io.fenceline.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** The first seeds of {@code bin/benchmark FuzzSweep}. */
class InputFuzzTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void readersReadOrRefuseMutatedFiles() throws Exception {
    assertNoFindings(new ReaderCases(Path.of(".."))::createCase, 10_000);
  }

  @Test
  void compilerAcceptsOrRefusesMutatedFlows() throws Exception {
    assertNoFindings(new FlowCases()::createCase, 2_000);
  }

  @Test
  void reportsAHangAndAnInternalError() throws Exception {
    var semaphore = new Semaphore(0);
    var error = new FencelineException(ErrorCode.INTERNAL, "fault");
    Runnable failure =
        () -> {
          throw error;
        };

    try (var shortFuzzer = new Fuzzer(Duration.ofMillis(1));
        var fuzzer = new Fuzzer(TIMEOUT)) {
      assertThat(shortFuzzer.runCase(createCase(semaphore::acquireUninterruptibly)))
          .containsInstanceOf(TimeoutException.class);
      assertThat(fuzzer.runCase(createCase(failure))).containsSame(error);
    } finally {
      semaphore.release();
    }
  }

  private static FuzzCase createCase(Runnable action) {
    return new FuzzCase("test", new byte[0], action, _ -> false);
  }

  private static void assertNoFindings(LongFunction<FuzzCase> cases, int seedCount)
      throws InterruptedException {
    try (var fuzzer = new Fuzzer(TIMEOUT)) {
      for (long seed = 0; seed < seedCount; seed++) {
        FuzzCase fuzzCase = cases.apply(seed);
        Optional<Throwable> finding = fuzzer.runCase(fuzzCase);
        if (finding.isPresent()) {
          throw new AssertionError("seed=" + seed + ": " + fuzzCase.description(), finding.get());
        }
      }
      assertThat(fuzzer.getAcceptedCount()).isBetween(seedCount / 20L, seedCount * 4L / 5);
    }
  }
}
