package io.fenceline.cli.runs;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.JsonOption;
import io.fenceline.cli.LimitOption;
import io.fenceline.cli.TerminalText;
import io.fenceline.cli.TextTable;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.CriticalPath;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.runs.TaskAttempt;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code runs} commands. */
public final class RunCommands {
  private RunCommands() {}

  static String describeFlow(Run run) {
    return run.params().isEmpty()
        ? run.flowName()
        : "%s(%s)".formatted(run.flowName(), TerminalText.formatValue(run.params()));
  }

  abstract static class RunAction extends RunReportingCommand {
    @Parameters(paramLabel = "RUN", description = "The run's id.")
    String runId;
  }

  abstract static class RunQuery extends ClientCommand {
    @Parameters(paramLabel = "RUN", description = "The run's id.")
    String runId;

    @Mixin JsonOption json;
  }

  @Command(description = "List runs, newest first.")
  public static final class ListRuns extends ClientCommand {
    @Option(names = "--owner", paramLabel = "USER", description = "Only this user's runs.")
    private @Nullable String owner;

    @Option(
        names = "--state",
        paramLabel = "STATE",
        description = "running, succeeded, failed or cancelled.")
    private Run.@Nullable State state;

    @Option(
        names = "--before",
        paramLabel = "TIME",
        description = "Only runs submitted before this time.")
    private @Nullable Instant before;

    @Option(
        names = "--after",
        paramLabel = "TIME",
        description = "Only runs submitted after this time.")
    private @Nullable Instant after;

    @Option(
        names = "--flow",
        paramLabel = "FLOW",
        description = "Only runs of this name, or of [OWNER:]NAME@VERSION.")
    private @Nullable String flow;

    @Option(
        names = "--tag",
        paramLabel = "TAG",
        description = "Only runs with this tag. Repeatable.")
    private List<String> tags = new ArrayList<>();

    @Option(names = "--sweep", paramLabel = "ID", description = "Only the runs of this sweep.")
    private @Nullable ContentHash sweepId;

    @Mixin private LimitOption limit;
    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      List<Run> runs =
          callEndpoint(
                  RunApi.LIST_RUNS,
                  new RunApi.ListRunsRequest(
                      owner, state, before, limit.getValue(), after, flow, tags, sweepId))
              .runs();
      var table = new TextTable("RUN", "STATE", "MODE", "WINDOWS", "SUBMITTED", "OWNER", "FLOW");
      for (Run run : runs) {
        table.addRow(
            run.runId(),
            describeState(run),
            run.mode(),
            run.publishedWindowCount() + "/" + run.windowCount(),
            TerminalText.truncateToSeconds(run.submitTime()),
            run.owner(),
            describeFlow(run));
      }
      printLine(json.formatOutput(runs, table));
    }
  }

  @Command(description = "Show a run.")
  public static final class Show extends RunQuery {
    @Override
    protected void execute() throws IOException {
      FencelineClient client = createClient();
      Run run = client.getRun(runId);
      CriticalPath path = findCriticalPath(client, run);
      TextTable table =
          new TextTable("run", run.runId())
              .addRow("state", describeState(run))
              .addRow("mode", run.mode())
              .addRow("owner", run.owner())
              .addRow("flow", describeFlow(run))
              .addRow("flow id", run.flowId())
              .addRow("version", findVersion(client))
              .addRow("snapshot", run.snapshotId())
              .addRow("windows", run.windowCount())
              .addRow("published", run.publishedWindowCount())
              .addRow("computed", run.computedWindowCount())
              .addRow("published through", run.publishedThrough())
              .addRow("lag (ms)", run.lagMillis())
              .addRow("submitted", run.submitTime())
              .addRow("finished", run.finishTime());
      if (!run.tags().isEmpty()) {
        table.addRow("tags", run.tags());
      }
      if (run.sweepId() != null) {
        table.addRow("sweep", run.sweepId());
      }
      if (!run.sharedColumns().isEmpty()) {
        table.addRow("shared columns", run.sharedColumns());
      }
      if (run.taskTimes() != null) {
        table.addRow("executor", run.executor());
        table.addRow(
            "task time (ms)",
            "%d inputs, %d evaluation, %d staging"
                .formatted(
                    run.taskTimes().inputMillis(),
                    run.taskTimes().evaluationMillis(),
                    run.taskTimes().stagingMillis()));
      }
      if (path != null) {
        table.addRow("critical path (ms)", "%.1f".formatted(path.totalMillis()));
        path.phaseMillis()
            .forEach((phase, millis) -> table.addRow("  " + phase, "%.1f".formatted(millis)));
      }
      if (run.waitReason() != null) {
        table.addRow("waiting", run.waitReason());
      }
      if (run.stopTime() != null) {
        table.addRow("stopped", run.stopTime()).addRow("stopped by", run.stoppedBy());
      }
      if (run.stopTime() != null || run.state() == Run.State.CANCELLED) {
        RunApi.Interruption interruption =
            callEndpoint(RunApi.GET_INTERRUPTION, new RunApi.RunReference(runId));
        if (run.stopTime() == null && interruption.user() != null) {
          table.addRow("cancelled by", interruption.user());
        }
        if (interruption.cause() != null) {
          table.addRow("cause", interruption.cause());
        }
      }
      if (run.expireTime() != null) {
        table.addRow("expires", run.expireTime());
      }
      if (run.waitingFor() != null) {
        table.addRow("waiting for", run.waitingFor());
      }
      run.notes().forEach(note -> table.addRow("note", note));
      if (run.error() != null) {
        table.addRow("error", "[%s] %s".formatted(run.error().code(), run.error().message()));
      }
      printLine(json.formatOutput(new RunWithPath(run, path), table));
    }

    private @Nullable Long findVersion(FencelineClient client) {
      try {
        return client
            .getConnection()
            .call(RunApi.GET_VERSION, new RunApi.RunReference(runId))
            .version();
      } catch (FencelineException e) {
        // During an upgrade, a gateway of release 0.5.0 lacks the endpoint.
        if (e.getErrorCode() != ErrorCode.NOT_FOUND) {
          throw e;
        }
        return null;
      }
    }

    private static @Nullable CriticalPath findCriticalPath(FencelineClient client, Run run) {
      try {
        return run.state() == Run.State.RUNNING ? null : client.getCriticalPath(run.runId());
      } catch (FencelineException e) {
        // It is a stream, or has just been retried.
        if (e.getErrorCode() != ErrorCode.INVALID_STATE) {
          throw e;
        }
        return null;
      }
    }

    record RunWithPath(@JsonUnwrapped Run run, @Nullable CriticalPath criticalPath) {}
  }

  @Command(
      description =
          "List a run's task attempts, with their workers, fence tokens and rejected writes.")
  public static final class ListAttempts extends RunQuery {
    @Override
    protected void execute() throws IOException {
      List<TaskAttempt> attempts = createClient().listAttempts(runId);
      var table =
          new TextTable(
              "TASK", "KIND", "TOKEN", "WORKER", "FIRST WINDOW", "OUTCOME", "REJECTED", "DETAIL");
      for (TaskAttempt attempt : attempts) {
        table.addRow(
            attempt.taskId(),
            attempt.kind(),
            attempt.fenceToken(),
            attempt.workerId(),
            attempt.firstWindowEnd(),
            attempt.outcome(),
            attempt.rejectedWrites().stream()
                .map(TaskAttempt.RejectedWrite::operation)
                .distinct()
                .toList(),
            attempt.detail());
      }
      printLine(json.formatOutput(attempts, table));
    }
  }

  @Command(description = "Wait until a run ends. Fails unless it succeeded.")
  public static final class Wait extends RunAction {
    @Override
    protected void execute() throws IOException {
      awaitAndPrintRuns(List.of(createClient().getRun(runId)));
    }
  }

  @Command(description = "Cancel a run. Its published windows stay.")
  public static final class Cancel extends RunAction {
    @Override
    protected void execute() throws IOException {
      Run run = createClient().cancelRun(runId);
      if (run.state() != Run.State.CANCELLED) {
        printStatus(
            "Run %s had already %s".formatted(runId, TerminalText.formatValue(run.state())));
      }
      printRun(run);
    }
  }

  @Command(description = "Resume a failed or cancelled run, without waiting.")
  public static final class Retry extends RunAction {
    @Override
    protected void execute() throws IOException {
      Run run = createClient().retryRun(runId);
      if (run.stopTime() != null) {
        throw new FencelineException(
            ErrorCode.INVALID_STATE,
            "Run %s is a stopped stream, which cannot resume. Continue it with 'fenceline live start --from'"
                .formatted(runId));
      }
      printRun(run);
    }
  }

  /** Keeps the word {@code succeeded} first, because scripts wait for it. */
  private static String describeState(Run run) {
    return run.state().name().toLowerCase(Locale.ROOT)
        + (run.stopTime() == null ? "" : " (stopped)")
        + (run.onSeal() ? " (on seal)" : "")
        + (run.preview() ? " (preview)" : "");
  }
}
