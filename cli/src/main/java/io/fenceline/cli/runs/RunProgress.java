package io.fenceline.cli.runs;

import io.fenceline.cli.Terminal;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Waits for runs while it shows their progress on stderr: a redrawn bar on a terminal, and
 * otherwise a line every few seconds.
 */
public final class RunProgress {
  private static final int BAR_WIDTH = 30;
  private static final long LOG_INTERVAL_NANOS = 5 * Times.SECOND;
  private static final String CLEAR_LINE = "\r\033[K";

  private final Terminal terminal;
  private final Set<String> explainedRunIds = new HashSet<>();
  private final long startNanos = System.nanoTime();
  private long lastLogNanos = startNanos - LOG_INTERVAL_NANOS;
  private boolean hasShownWarnings;

  public RunProgress(Terminal terminal) {
    this.terminal = terminal;
  }

  /** Returns the final state of each run, in order. */
  public List<Run> awaitRuns(FencelineClient client, List<Run> submittedRuns) {
    var runs = new LinkedHashMap<String, Run>();
    submittedRuns.forEach(run -> runs.put(run.runId(), run));
    try {
      for (Run submitted : submittedRuns) {
        if (submitted.state() == Run.State.RUNNING) {
          Consumer<Run> listener =
              run -> {
                runs.put(run.runId(), run);
                showClusterWarnings(client);
                showWaitReason(run);
                showProgress(formatProgress(runs.values()));
              };
          runs.put(submitted.runId(), client.awaitRun(submitted.runId(), listener));
        }
      }
    } finally {
      replaceLine(formatProgress(runs.values()));
    }
    return List.copyOf(runs.values());
  }

  /** Tells the user once why a long wait may never end, such as a cluster without workers. */
  private void showClusterWarnings(FencelineClient client) {
    if (hasShownWarnings || System.nanoTime() - startNanos < LOG_INTERVAL_NANOS) {
      return;
    }
    hasShownWarnings = true;
    List<String> warnings;
    try {
      warnings = client.getClusterStatus().warnings();
    } catch (FencelineException e) {
      warnings = List.of(e.getMessage());
    }
    warnings.forEach(warning -> replaceLine("warning: " + warning));
  }

  /** Prints each run's reason once. */
  private void showWaitReason(Run run) {
    if (run.waitReason() != null && explainedRunIds.add(run.runId())) {
      replaceLine("Run %s is waiting. %s".formatted(run.runId(), run.waitReason()));
    }
  }

  private void replaceLine(String line) {
    terminal.err().println((terminal.isInteractive() ? CLEAR_LINE : "") + line);
  }

  private void showProgress(String line) {
    if (terminal.isInteractive()) {
      terminal.err().print(CLEAR_LINE + line);
      terminal.err().flush();
    } else if (System.nanoTime() - lastLogNanos >= LOG_INTERVAL_NANOS) {
      lastLogNanos = System.nanoTime();
      terminal.err().println(line);
    }
  }

  private String formatProgress(Collection<Run> runs) {
    long windowCount = runs.stream().mapToLong(Run::windowCount).sum();
    long publishedCount = runs.stream().mapToLong(Run::publishedWindowCount).sum();
    long computedCount = runs.stream().mapToLong(Run::computedWindowCount).sum();
    int percent = windowCount == 0 ? 100 : (int) (100 * publishedCount / windowCount);
    int filledWidth = BAR_WIDTH * percent / 100;
    return String.format(
        Locale.ROOT,
        "[%s%s] %3d%% %d/%d windows, %d computed, %.1f s%s",
        "#".repeat(filledWidth),
        "-".repeat(BAR_WIDTH - filledWidth),
        percent,
        publishedCount,
        windowCount,
        computedCount,
        (double) (System.nanoTime() - startNanos) / Times.SECOND,
        runs.stream()
            .map(Run::waitingFor)
            .filter(Objects::nonNull)
            .findFirst()
            .map(input -> ", waiting for " + input)
            .orElse(""));
  }
}
