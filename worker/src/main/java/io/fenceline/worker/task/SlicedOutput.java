package io.fenceline.worker.task;

import io.fenceline.core.result.ResultBlobWriter;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.WindowRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Passes the windows that several threads evaluate to a {@link TaskOutput}, in order. A thread that
 * is ahead encodes and stages its own windows, unless they are too few for a part. Whichever thread
 * closes a gap appends what follows it. Thread-safe.
 */
public final class SlicedOutput {
  /** Encoding less in order takes no longer than staging another part. */
  private static final int MIN_PART_BYTE_COUNT = 256 << 10;

  private final TaskOutput output;
  private final Thread taskThread = Thread.currentThread();

  /** The task's thread holds it through a commit, which waits for the stores' disks. */
  private final Lock outputLock = new ReentrantLock();

  /** By their first window, the appends that wait for earlier windows. */
  private final Map<Long, Runnable> pendingAppends = new ConcurrentHashMap<>();

  /** Must be called on the task's thread. */
  public SlicedOutput(TaskOutput output) {
    this.output = output;
  }

  /** Takes the consecutive windows of one slice. Confined to one thread. */
  public final class Slice {
    private final List<WindowResult> results = new ArrayList<>();
    private long resultByteCount;
    private ResultBlobWriter writer = new ResultBlobWriter();
    private long nextWindow;

    private Slice() {}

    public void appendWindow(WindowResult result) {
      if (Thread.currentThread().equals(taskThread) && tryAppendWindow(result)) {
        return;
      }
      nextWindow = result.window() + 1;
      results.add(result);
      resultByteCount += Double.BYTES * (1L + result.getRowCount()) * result.columns().length;
      if (resultByteCount >= MIN_PART_BYTE_COUNT) {
        results.forEach(writer::append);
        results.clear();
        if (writer.estimateByteCount() >= output.getPartByteCount()) {
          flush();
        }
      }
    }

    /** Must follow the last window. */
    public void flush() {
      if (writer.getWindowCount() > 0) {
        var windows = new WindowRange(nextWindow - writer.getWindowCount(), nextWindow);
        byte[] resultBlob = writer.finish();
        output.prestagePart(windows, resultBlob);
        pendingAppends.put(windows.start(), () -> output.appendPart(windows, resultBlob));
        writer = new ResultBlobWriter();
      }
      results.forEach(each -> pendingAppends.put(each.window(), () -> output.appendWindow(each)));
      results.clear();
      resultByteCount = 0;
      appendReadyWindows();
    }
  }

  public Slice openSlice() {
    return new Slice();
  }

  private boolean tryAppendWindow(WindowResult result) {
    outputLock.lock();
    try {
      boolean isNext = output.getNextWindow() == result.window();
      if (isNext) {
        output.appendWindow(result);
      }
      return isNext;
    } finally {
      outputLock.unlock();
    }
  }

  private void appendReadyWindows() {
    if (!outputLock.tryLock()) {
      output.reportWait();
      outputLock.lock();
    }
    try {
      for (Runnable append; (append = pendingAppends.remove(output.getNextWindow())) != null; ) {
        append.run();
      }
    } finally {
      outputLock.unlock();
    }
  }
}
