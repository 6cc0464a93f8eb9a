package io.fenceline.worker.task;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.result.WindowResult;
import io.fenceline.rpc.gate.session.TaskAttempt;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The outputs of attempts over the same windows, each under its own lease. An attempt whose write
 * fails ends alone. Not thread-safe.
 */
public final class GroupOutput implements WindowSink {
  /** The bound of a single attempt applies to all together. */
  private static final long MAX_UNCOMMITTED_BYTE_COUNT = 32 << 20;

  private final List<TaskAttempt> attempts;
  private final List<TaskOutput> outputs;
  private final Set<Integer> failedIndexes = ConcurrentHashMap.newKeySet();
  private long nextWindow;
  private long uncommittedByteCount;

  public GroupOutput(List<TaskAttempt> attempts) {
    this.attempts = attempts;
    outputs = attempts.stream().map(TaskOutput::new).toList();
    nextWindow = outputs.getFirst().getNextWindow();
  }

  @Override
  public long getNextWindow() {
    return nextWindow;
  }

  @Override
  public void appendResults(List<WindowResult> results) {
    for (int index = 0; index < outputs.size(); index++) {
      WindowResult result = results.get(index);
      writeOutput(index, output -> output.appendWindow(result));
      uncommittedByteCount +=
          (long) Double.BYTES * result.keys().getCount() * result.columns().length;
    }
    nextWindow++;
    if (failedIndexes.size() == outputs.size()) {
      throw new FencelineException(ErrorCode.CANCELLED, "Every attempt of the group has ended");
    }
    if (uncommittedByteCount >= MAX_UNCOMMITTED_BYTE_COUNT) {
      commitWindows();
    }
  }

  @Override
  public void commitWindows() {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, outputs.size())
          .forEach(index -> threads.execute(() -> writeOutput(index, TaskOutput::commitWindows)));
    }
    uncommittedByteCount = 0;
  }

  private void writeOutput(int index, Consumer<TaskOutput> write) {
    if (failedIndexes.contains(index)) {
      return;
    }
    try {
      write.accept(outputs.get(index));
    } catch (RuntimeException e) {
      failedIndexes.add(index);
      attempts.get(index).reportFailure(e);
    }
  }
}
