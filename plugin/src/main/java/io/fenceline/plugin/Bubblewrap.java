package io.fenceline.plugin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Builds the command that runs a program in new namespaces, without a network, capabilities or a
 * writable file. The program sees only the files that are bound.
 */
final class Bubblewrap {
  private static final String CONFINEMENT =
      "--unshare-all --unshare-user --uid 65534 --gid 65534 --hostname sandbox --cap-drop ALL --new-session --die-with-parent --as-pid-1 --dev-bind /dev/null /dev/null --dev-bind /dev/urandom /dev/urandom";

  /**
   * Linux sends the signal of --die-with-parent when the starting thread ends, and this does not.
   */
  private static final Executor LAUNCHER =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("sandbox-launcher").factory());

  private final List<String> options = new ArrayList<>(List.of(CONFINEMENT.split(" ", -1)));

  /** Prefers the bwrap of the Python environment to the one on the PATH. */
  static String findExecutable() {
    String directory = System.getenv().getOrDefault(PythonSandbox.ENVIRONMENT_VARIABLE, "");
    Path executable = Path.of(directory, "bin", "bwrap");
    return !directory.isEmpty() && Files.isExecutable(executable) ? executable.toString() : "bwrap";
  }

  void bindReadOnly(Path source, String destination) throws IOException {
    options.addAll(List.of("--ro-bind", source.toRealPath().toString(), destination));
  }

  void bindReadOnlyIfPresent(Path source, String destination) {
    options.addAll(List.of("--ro-bind-try", source.toString(), destination));
  }

  void setVariables(Map<String, String> variables) {
    new TreeMap<>(variables)
        .forEach((name, value) -> options.addAll(List.of("--setenv", name, value)));
  }

  /** The program inherits no environment variable, because one can hold a secret. */
  ProcessBuilder createBuilder(String executable, List<String> program) {
    List<String> command = new ArrayList<>(List.of(executable));
    command.addAll(options);
    command.addAll(List.of("--remount-ro", "/", "--chdir", "/"));
    command.addAll(program);
    var builder = new ProcessBuilder(command);
    builder.environment().clear();
    return builder;
  }

  static Process launchProcess(ProcessBuilder builder) throws IOException {
    var launch = new CompletableFuture<Process>();
    LAUNCHER.execute(() -> {
      try {
        launch.complete(builder.start());
      } catch (IOException | RuntimeException e) {
        launch.completeExceptionally(e);
      }
    });
    try {
      return launch.join();
    } catch (CompletionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    }
  }
}
