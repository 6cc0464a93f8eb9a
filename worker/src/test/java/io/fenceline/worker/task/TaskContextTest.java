package io.fenceline.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.memory.HeapAccount;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.flow.CompiledFlow;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.model.TreeScorers;
import io.fenceline.worker.input.PlanCache;
import io.fenceline.worker.memory.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TaskContextTest {
  private static final int KEY_COUNT = 1 << 15;
  private static final ResultKeys KEYS =
      ResultKeys.of(IntStream.range(0, KEY_COUNT).mapToObj(Integer::toString).sorted().toList());
  private static final CompiledFlow FLOW =
      FlowCompiler.compile(
          FlowSource.of("input trades\nbar 1s\noutput score = sum(trades.size)"),
          Map.of(),
          _ ->
              Optional.of(
                  new DatasetBinding(
                      ContentHash.ZERO, Schema.of(new Schema.Column("size", ColumnType.INT64)))));

  private final RecordingAttempt attempt = new RecordingAttempt(FLOW, 1, 1_000, false);
  private final TaskFlow flow =
      new TaskFlow(
          attempt,
          new PlanCache(TreeScorers.WITHOUT_STORE),
          new CalendarClient(null),
          TimeSource.SYSTEM);
  private final TaskContext task =
      new TaskContext(
          attempt,
          flow,
          new MemoryPool(new HeapAccount(2)).openReservation(MemoryPool.Use.TASK, "The task"));

  @Test
  void commitsFromTheFirstWindowOfItsAssignment() {
    appendWindows(2);
    task.getOutput().commitWindows();

    assertThat(attempt.committedWindows).containsExactly(1L, 2L);
  }

  @Test
  void stagesTheWindowsOfOtherThreadsInOrder() {
    var output = new SlicedOutput(task.getOutput());

    CompletableFuture.runAsync(() -> appendSlice(output, 44, 46, ResultKeys.of(List.of("A"))))
        .join();
    CompletableFuture.runAsync(() -> appendSlice(output, 4, 44, KEYS)).join();
    appendSlice(output, 46, 48, KEYS);
    assertThat(attempt.stagedWindows).isEmpty();
    assertThat(attempt.prestagedParts).extracting(WindowRange::start).contains(4L);
    appendSlice(output, 1, 4, KEYS);
    task.getOutput().commitWindows();

    assertThat(attempt.committedWindows).isEqualTo(LongStream.range(1, 48).boxed().toList());
  }

  @Test
  void splitSlicesEvaluateAndCommitEachWindowOnce() {
    var source = new SlowSource(_ -> false);

    source.evaluateSlices(new WindowRange(1, 100), new WindowRange(100, 200));
    task.getOutput().commitWindows();

    List<Long> expected = LongStream.range(1, 200).boxed().toList();
    assertThat(attempt.committedWindows).isEqualTo(expected);
    assertThat(source.evaluatedWindows).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(source.openedCount).hasValueGreaterThan(4).hasValue(source.closedCount.get());
    assertThat(source.memory.getByteCount(MemoryPool.Use.TASK)).isZero();
  }

  @Test
  void splitSliceThrowsTheFailureOfItsEarliestWindow() {
    var source = new SlowSource(window -> window >= 30);

    assertThatThrownBy(() -> source.evaluateSlices(new WindowRange(1, 200)))
        .hasMessage("window 30");

    assertThat(source.openedCount).hasValueGreaterThan(1).hasValue(source.closedCount.get());
  }

  @Test
  void anotherThreadStagesTheWindowsThatAreNextButCommitsNone() {
    var output = new SlicedOutput(task.getOutput());

    CompletableFuture.runAsync(() -> appendSlice(output, 1, 200, KEYS)).join();

    assertThat(attempt.stagedWindows).hasSize(199);
    assertThat(attempt.committedWindows).isEmpty();
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void reportsTheWaitOfEachThreadThatACommitBlocks() {
    // With a timeout, the test has another thread than the one that created the task.
    var taskOutput =
        new TaskOutput(
            attempt, flow, new CheckpointWriter(attempt, flow::getPlan, task.getStates()));
    var output = new SlicedOutput(taskOutput);
    var helper = new Thread(() -> appendSlice(output, 900, 902, KEYS));
    Queue<Thread> waitingThreads = new ConcurrentLinkedQueue<>();
    var helperWait = new CompletableFuture<Boolean>();
    taskOutput.setWaitListener(() -> {
      waitingThreads.add(Thread.currentThread());
      if (Thread.currentThread().equals(helper)) {
        helperWait.complete(true);
      }
    });
    List<Thread> threadsDuringCommit = new ArrayList<>();
    attempt.onCommit =
        () -> {
          attempt.onCommit = () -> {};
          helper.start();
          helperWait.join();
          threadsDuringCommit.addAll(waitingThreads);
        };

    appendSlice(output, 1, 200, KEYS);

    assertThat(threadsDuringCommit).containsExactly(Thread.currentThread(), helper);
  }

  @Test
  void discardsThePartOfAnotherThreadIfItsInputsHaveChanged() {
    var output = new SlicedOutput(task.getOutput());
    task.getOutput()
        .setInputVerifier(() -> {
          throw new FencelineException(ErrorCode.BLOB_UNAVAILABLE, "injected");
        });

    CompletableFuture.runAsync(() -> assertCancelled(() -> appendSlice(output, 1, 4, KEYS))).join();

    assertThat(attempt.stagedWindows).isEmpty();
  }

  @Test
  void revokedAttemptOffersItsPartAndEnds() {
    attempt.revocation.complete(null);

    assertCancelled(() -> appendWindows(3));
    assertCancelled(() -> task.await(new CompletableFuture<>()));
    assertThat(attempt.stagedWindows).containsExactly(1L);
  }

  @Test
  void failedCommitEndsTheAttemptAndStagesNothingMore() {
    attempt.commitFailure = new FencelineException(ErrorCode.TIMEOUT, "injected");

    assertCancelled(() -> {
      appendWindows(1);
      task.getOutput().commitWindows();
    });

    assertCancelled(() -> appendWindows(1));
    assertCancelled(task.getOutput()::commitWindows);
    assertThat(attempt.reportedFailure).isSameAs(attempt.commitFailure);
    assertThat(attempt.stagedWindows).containsExactly(1L);
  }

  @Test
  void discardsWindowsWhoseInputsHaveChanged() {
    var failure = new FencelineException(ErrorCode.BLOB_UNAVAILABLE, "injected");
    appendWindows(1);
    task.getOutput()
        .setInputVerifier(() -> {
          throw failure;
        });

    task.getOutput().setInputVerifier(() -> {});

    assertCancelled(task.getOutput()::commitWindows);
    assertThat(attempt.reportedFailure).isSameAs(failure);
    assertThat(attempt.stagedWindows).isEmpty();
  }

  @Test
  void boundsUncommittedBytes() {
    appendWindows(2 * TaskOutput.MAX_UNCOMMITTED_BYTE_COUNT / (KEY_COUNT * Double.BYTES));

    assertThat(attempt.committedWindows).isNotEmpty();
  }

  /** Its windows appear to take 10 ms each, on a host with cores for any number of splits. */
  private final class SlowSource implements SliceRunner.Source {
    final MemoryPool memory = new MemoryPool(new HeapAccount(1 << 20));
    final Queue<Long> evaluatedWindows = new ConcurrentLinkedQueue<>();
    final AtomicInteger openedCount = new AtomicInteger();
    final AtomicInteger closedCount = new AtomicInteger();
    private final ThreadLocal<Long> threadNanos = ThreadLocal.withInitial(() -> 0L);
    private final LongPredicate isFailing;

    SlowSource(LongPredicate isFailing) {
      this.isFailing = isFailing;
    }

    void evaluateSlices(WindowRange... slices) {
      var cores =
          new CorePool(
              1,
              HostCores.createPrivate(1_000, 0),
              () -> 0,
              () -> PhaseTimes.EMPTY,
              _ -> {},
              () -> false);
      var owner =
          new CoreJobs.Owner(() -> CorePool.Use.SHORT, Futures::await, () -> {}, () -> false);
      try (var threads = Executors.newCachedThreadPool();
          var jobs = new CoreJobs(cores, owner, threads, slices.length)) {
        new SliceRunner(
                jobs,
                task.getOutput(),
                this,
                () -> new SliceSplitter(threadNanos::get, threadNanos::get))
            .evaluateSlices(List.of(slices));
      }
    }

    @Override
    public SliceRunner.SliceEvaluator openEvaluator(WindowRange windows) {
      openedCount.incrementAndGet();
      return new SliceRunner.SliceEvaluator() {
        @Override
        public WindowResult evaluateWindow(long window) {
          if (isFailing.test(window)) {
            throw new IllegalStateException("window " + window);
          }
          evaluatedWindows.add(window);
          threadNanos.set(threadNanos.get() + 10 * Times.MILLISECOND);
          double[][] columns = {new SplittableRandom(window).doubles(KEY_COUNT).toArray()};
          return new WindowResult(window, window, window, List.of("score"), KEYS, columns);
        }

        @Override
        public void close() {
          closedCount.incrementAndGet();
        }
      };
    }

    @Override
    public Optional<MemoryPool.Reservation> tryReserveSplit() {
      return memory.openReservation(MemoryPool.Use.TASK, "The task").tryReserveMore(1);
    }
  }

  private static void assertCancelled(Runnable action) {
    assertThatThrownBy(action::run).hasFieldOrPropertyWithValue("errorCode", ErrorCode.CANCELLED);
  }

  private static void appendSlice(SlicedOutput output, long start, long end, ResultKeys keys) {
    SlicedOutput.Slice slice = output.openSlice();
    for (long window = start; window < end; window++) {
      double[][] columns = {new SplittableRandom(window).doubles(keys.getCount()).toArray()};
      slice.appendWindow(new WindowResult(window, window, window, List.of("score"), keys, columns));
    }
    slice.flush();
  }

  private void appendWindows(long windowCount) {
    TaskOutput output = task.getOutput();
    double[][] columns = {new SplittableRandom(1).doubles(KEY_COUNT).toArray()};
    for (long index = 0; index < windowCount; index++) {
      var result = new WindowResult(output.getNextWindow(), 0, 0, List.of("score"), KEYS, columns);
      output.appendWindow(result);
    }
  }
}
