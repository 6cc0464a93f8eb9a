package io.fenceline.plugin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.spi.Operator;
import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts {@link PluginHost}s, under {@link Bubblewrap} unless this host lacks it and its operator
 * accepts that. A confined one sees only the JDK, the system's libraries and its own classes.
 * Thread-safe.
 *
 * <p>Invariant: once a confined process has run, no later one is unconfined.
 */
final class JavaSandbox {
  static final String REQUIREMENT_VARIABLE = "FENCELINE_REQUIRE_SANDBOX";
  static final int HEAP_MEBIBYTES = 256;
  static final JavaSandbox SHARED =
      new JavaSandbox(Bubblewrap.findExecutable(), isRequired(System.getenv()));

  private static final long PROBE_TIMEOUT_SECONDS = 120;
  private static final int MAX_ERROR_BYTES = 2_000;

  /** The statuses of a process that SIGKILL or SIGTERM has ended, which prove nothing. */
  private static final Set<Integer> KILLED_STATUSES = Set.of(137, 143);

  private static final List<String> LIBRARY_DIRECTORIES =
      List.of("/lib", "/lib64", "/usr/lib", "/usr/lib64");
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xms8m",
          "-Xmx" + HEAP_MEBIBYTES + "m",
          "-XX:+UseSerialGC",
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError",
          // Otherwise compiled code reuses one exception instance, which an operator can detect.
          "-XX:-OmitStackTraceInFastThrow",
          // Stdout carries the protocol.
          "-XX:+DisplayVMOutputToStderr",
          "-Xlog:disable");

  private final String bubblewrapExecutable;
  private final boolean isRequired;
  private @Nullable Boolean canConfine;

  JavaSandbox(String bubblewrapExecutable, boolean isRequired) {
    this.bubblewrapExecutable = bubblewrapExecutable;
    this.isRequired = isRequired;
  }

  static boolean isRequired(Map<String, String> environment) {
    return !"0".equals(environment.get(REQUIREMENT_VARIABLE));
  }

  Process startHost() throws IOException {
    ProcessBuilder builder = canConfine() ? createConfinedBuilder() : createUnconfinedBuilder();
    return Bubblewrap.launchProcess(builder.redirectError(ProcessBuilder.Redirect.INHERIT));
  }

  private synchronized boolean canConfine() throws IOException {
    if (canConfine == null) {
      Optional<String> failure = probeSandbox();
      if (failure.isPresent() && isRequired) {
        throw new FencelineException(
            ErrorCode.OPERATOR_FAILED,
            "This node cannot confine Java plug-ins: %s. Install bubblewrap and allow user namespaces. To run plug-ins with the access of the node's user instead, start the workers and gateways with %s=0"
                .formatted(failure.get(), REQUIREMENT_VARIABLE));
      }
      failure.ifPresent(reason ->
          System.getLogger(JavaSandbox.class.getName())
              .log(
                  System.Logger.Level.WARNING,
                  "Only the bytecode check confines Java plug-ins on this node: " + reason));
      canConfine = failure.isEmpty();
    }
    return canConfine;
  }

  /** Returns why a confined host does not run. Without input, one that does exits with 0. */
  private Optional<String> probeSandbox() throws IOException {
    ProcessBuilder builder = createConfinedBuilder().redirectErrorStream(true);
    if (!isInstalled(bubblewrapExecutable)) {
      return Optional.of("bubblewrap (%s) is not installed".formatted(bubblewrapExecutable));
    }
    Process process = Bubblewrap.launchProcess(builder);
    try {
      process.getOutputStream().close();
      if (!process.waitFor(PROBE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          || KILLED_STATUSES.contains(process.exitValue())) {
        throw new IOException("the first sandbox timed out or was killed");
      }
      String output = new String(process.getInputStream().readNBytes(MAX_ERROR_BYTES), UTF_8);
      return process.exitValue() == 0
          ? Optional.empty()
          : Optional.of("exit status %d: %s".formatted(process.exitValue(), output.strip()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while the first sandbox started");
    } finally {
      process.destroyForcibly();
    }
  }

  private static boolean isInstalled(String executable) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory).resolve(executable)));
  }

  private ProcessBuilder createConfinedBuilder() throws IOException {
    var sandbox = new Bubblewrap();
    LIBRARY_DIRECTORIES.forEach(each -> sandbox.bindReadOnlyIfPresent(Path.of(each), each));
    sandbox.bindReadOnly(Path.of(System.getProperty("java.home")), "/jdk");
    sandbox.bindReadOnly(locateCode(PluginHost.class), "/code/host");
    sandbox.bindReadOnly(locateCode(Operator.class), "/code/spi");
    sandbox.setVariables(readLocaleVariables());
    // Without /proc, the loader cannot resolve the JDK's paths relative to $ORIGIN.
    sandbox.setVariables(Map.of("LD_LIBRARY_PATH", "/jdk/lib/server:/jdk/lib"));
    List<String> command = createCommand("/jdk/bin/java", "/code/host:/code/spi");
    command.add(1, "--enable-native-access=ALL-UNNAMED");
    command.add(PluginHost.FILTER_FLAG);
    return sandbox.createBuilder(bubblewrapExecutable, command);
  }

  private static ProcessBuilder createUnconfinedBuilder() throws IOException {
    var builder =
        new ProcessBuilder(
            createCommand(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                locateCode(PluginHost.class) + File.pathSeparator + locateCode(Operator.class)));
    builder.environment().clear();
    builder.environment().putAll(readLocaleVariables());
    return builder;
  }

  private static List<String> createCommand(String java, String classPath) {
    List<String> command = new ArrayList<>(List.of(java));
    command.addAll(JVM_OPTIONS);
    command.addAll(List.of("-cp", classPath, PluginHost.class.getName()));
    return command;
  }

  /** The locale decides how the JVM decodes the class path. Other variables can hold secrets. */
  private static Map<String, String> readLocaleVariables() {
    var variables = new HashMap<>(System.getenv());
    variables.keySet().retainAll(Set.of("LANG", "LC_ALL", "LC_CTYPE"));
    return variables;
  }

  private static Path locateCode(Class<?> type) throws IOException {
    try {
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IOException(e);
    }
  }
}
