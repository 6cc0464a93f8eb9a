package io.fenceline.worker.task;

import io.fenceline.core.ContentHash;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.CompiledFlow;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.DatasetReads;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.worker.session.TaskAttempt;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** An attempt without a cluster, which records its calls, its windows and its failure. */
public final class RecordingAttempt implements TaskAttempt {
  public final List<String> calls = new ArrayList<>();
  public final CompletableFuture<Void> revocation = new CompletableFuture<>();
  final List<WindowRange> prestagedParts = new ArrayList<>();
  final List<Long> stagedWindows = new ArrayList<>();
  List<Long> committedWindows = List.of();
  RuntimeException commitFailure;
  Runnable onCommit = () -> {};
  public Throwable reportedFailure;
  private final WindowRange windows;

  private final RunSpec run;

  /** An attempt of no particular run. */
  public RecordingAttempt(WindowRange windows) {
    this.windows = windows;
    run = null;
  }

  public RecordingAttempt(RunSpec run) {
    windows = run.windows();
    this.run = run;
  }

  public RecordingAttempt(CompiledFlow flow, long start, long end, boolean recompute) {
    windows = new WindowRange(start, end);
    var descriptor =
        new FlowDescriptor(
            flow.plan().getFlowId(), flow.definition().encode(), 0, ContentHash.ZERO, null);
    run =
        new RunSpec(
            null,
            "alice",
            descriptor,
            ContentHash.ZERO,
            RunMode.BATCH,
            windows,
            recompute,
            0,
            new byte[0],
            null,
            null);
  }

  @Override
  public Assignment getAssignment() {
    return new Assignment(null, TaskKind.RANGE, run, windows, false, 0);
  }

  @Override
  public void stagePart(WindowRange part, byte[] resultBlob, DatasetReads reads) {
    calls.add(part + " in " + ResultBlob.open(resultBlob).getWindowCount() + " windows");
    LongStream.range(part.start(), part.end()).forEach(stagedWindows::add);
  }

  @Override
  public void stagePart(
      WindowRange part, byte[] resultBlob, DatasetReads reads, InputState inputs) {
    stagePart(part, resultBlob, reads);
  }

  @Override
  public void prestagePart(WindowRange part, byte[] resultBlob) {
    prestagedParts.add(part);
  }

  @Override
  public void commitParts() {
    if (commitFailure != null) {
      throw commitFailure;
    }
    onCommit.run();
    calls.add("commit");
    committedWindows = List.copyOf(stagedWindows);
  }

  @Override
  public void reportCaughtUp(long nextAsOfTime) {
    calls.add("caught up until " + nextAsOfTime);
  }

  @Override
  public void addProgress(long workUnitCount) {}

  @Override
  public boolean isRevoked() {
    return revocation.isDone();
  }

  @Override
  public void onRevoked(Runnable callback) {
    revocation.thenRun(callback);
  }

  @Override
  public void reportFailure(Throwable cause) {
    calls.add("failure");
    reportedFailure = cause;
  }
}
