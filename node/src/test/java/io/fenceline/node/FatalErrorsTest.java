package io.fenceline.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.FatalErrors;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FatalErrorsTest {
  /** Exits with 0 if the process survives the failure that its argument names. */
  static final class FailingProcess {
    private FailingProcess() {}

    public static void main(String[] arguments) throws InterruptedException {
      FatalErrors.enableHalt();
      switch (arguments[0]) {
        case "periodic-error" -> {
          var thread = new CompletableFuture<Thread>();
          PeriodicTask.start(
              "task",
              Duration.ofDays(1),
              () -> {
                thread.complete(Thread.currentThread());
                throw new StackOverflowError("injected");
              });
          thread.join().join();
        }
        case "uncaught-exception" -> failThread();
        case "caught-thread-start" -> {
          var error = new OutOfMemoryError("unable to create native thread: injected");
          var _ = FencelineException.from(new CompletionException(error));
        }
        case "caught-error" -> System.err.println(FencelineException.from(new Error("injected")));
        default -> {
          FatalErrors.disableHalt();
          failThread();
        }
      }
    }

    private static void failThread() throws InterruptedException {
      Thread.ofPlatform()
          .start(() -> {
            throw new IllegalStateException("injected");
          })
          .join();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "periodic-error, 70",
    "uncaught-exception, 70",
    "caught-thread-start, 70",
    "caught-error, 0",
    "during-shutdown, 0"
  })
  void haltsOnlyAProcessThatLacksAThread(String failure, int expectedExitCode)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                FailingProcess.class.getName(),
                failure)
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
    assertThat(output).contains("injected");
  }
}
