package io.fenceline.node.launcher;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.NodeId;
import io.fenceline.node.LogRotation;
import io.fenceline.node.config.BucketClaim;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.store.tier.BucketCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Controls the operating-system process of one node on this host. Its state is in the pid file, so
 * any launcher can control a node that another started.
 *
 * <p>Invariant: a process is signalled only if its command line names this node's argument file, so
 * a reused pid is never signalled.
 */
public final class NodeProcess {
  private static final Pattern LOG_FILE_OPTION =
      Pattern.compile(Pattern.quote(LogRotation.FILE_PROPERTY) + "=(.+)/logs/");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
  private static final int LOG_TAIL_LINE_COUNT = 15;

  private final ClusterDirectory directory;
  private final NodeSpec spec;

  NodeProcess(ClusterDirectory directory, NodeSpec spec) {
    this.directory = directory;
    this.spec = spec;
  }

  public NodeSpec getSpec() {
    return spec;
  }

  public NodeId getNodeId() {
    return spec.nodeId();
  }

  public Path getDataDirectory() {
    return directory.getDataDirectory(spec.nodeId());
  }

  public Path getLogFile() {
    return directory.getLogFile(spec.nodeId());
  }

  /** Returns the node's process if it is running or paused. */
  public Optional<ProcessHandle> findProcess() {
    try {
      String pid = Files.readString(getRunFile(".pid")).strip();
      String marker = "@" + getRunFile(".arguments").toRealPath();
      if (pid.isEmpty()) {
        return findUnrecordedProcess(marker);
      }
      return ProcessHandle.of(Long.parseLong(pid))
          .filter(process -> process.info().commandLine().orElse("").contains(marker));
    } catch (NoSuchFileException | NumberFormatException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean isRunning() {
    return findProcess().isPresent();
  }

  /** Sends SIGKILL and waits for the process to end. */
  public void kill() {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
    if (!awaitExit(System.nanoTime() + KILL_TIMEOUT.toNanos())) {
      throw new FencelineException(
          ErrorCode.TIMEOUT,
          "Node %s still runs %d s after SIGKILL".formatted(this, KILL_TIMEOUT.toSeconds()));
    }
  }

  /** Sends SIGSTOP. */
  public void pause() {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resume() {
    sendSignal("CONT");
  }

  public String readLogTail() {
    try {
      List<String> lines = Files.readAllLines(getLogFile(), ISO_8859_1);
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
    } catch (IOException e) {
      return "Cannot read the log: " + e;
    }
  }

  @Override
  public String toString() {
    return spec.nodeId().name();
  }

  /** Starts a JVM in a session of its own, so that it outlives the launcher's terminal. */
  Process spawn(List<String> jvmOptions, List<String> mainArguments) throws IOException {
    Files.createDirectories(directory.getRunDirectory());
    Files.createDirectories(getLogFile().getParent());
    Path argumentFile = getRunFile(".arguments");
    inheritBucketClaim(argumentFile);
    Files.write(argumentFile, jvmOptions.stream().map(NodeProcess::quoteArgument).toList());
    List<String> command = new ArrayList<>();
    command.add(
        Stream.of("/usr/bin/setsid", "/bin/setsid")
            .filter(file -> Files.isExecutable(Path.of(file)))
            .findFirst()
            .orElse("nohup"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + argumentFile.toRealPath());
    command.addAll(mainArguments);
    var builder = new ProcessBuilder(command);
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    if (spec.role() != NodeRole.STORE) {
      builder.environment().keySet().removeAll(BucketCredentials.VARIABLE_NAMES);
    }
    builder.redirectErrorStream(true).redirectOutput(Redirect.appendTo(getLogFile().toFile()));
    // An empty pid file says that a process may have started.
    Files.writeString(getRunFile(".pid"), "");
    Process process = builder.start();
    Files.writeString(getRunFile(".pid"), process.pid() + "\n");
    process.getOutputStream().close();
    return process;
  }

  /** Returns false if the process still runs at {@code deadlineNanos}. */
  boolean awaitExit(long deadlineNanos) {
    while (isRunning()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Futures.sleep(POLL_INTERVAL);
    }
    return true;
  }

  /** Records the process of a launcher that was interrupted before it had written the pid. */
  private Optional<ProcessHandle> findUnrecordedProcess(String marker) throws IOException {
    Optional<ProcessHandle> found =
        ProcessHandle.allProcesses()
            .filter(process ->
                process.info().arguments().map(List::of).orElse(List.of()).contains(marker))
            .findFirst();
    if (found.isPresent()) {
      Files.writeString(getRunFile(".pid"), found.get().pid() + "\n");
    }
    return found;
  }

  private void sendSignal(String signalName) {
    Optional<ProcessHandle> process = findProcess();
    if (process.isEmpty()) {
      return;
    }
    String command = "kill -%s %d".formatted(signalName, process.get().pid());
    try {
      Futures.await(new ProcessBuilder("sh", "-c", command).start().onExit());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getRunFile(String suffix) {
    return directory.getRunDirectory().resolve(spec.nodeId() + suffix);
  }

  private static String quoteArgument(String argument) {
    return '"' + argument.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  /**
   * The previous start's options name its log file, and so the directory that this is a copy of.
   */
  private void inheritBucketClaim(Path argumentFile) throws IOException {
    if (!Files.exists(argumentFile)) {
      return;
    }
    Matcher option =
        LOG_FILE_OPTION.matcher(
            new String(Files.readAllBytes(argumentFile), StandardCharsets.UTF_8));
    if (option.find() && !option.group(1).equals(directory.path().toString())) {
      BucketClaim.inheritClaim(
          directory, new ClusterDirectory(Path.of(option.group(1))), getNodeId());
    }
  }
}
