package io.fenceline.testing.faults.load;

import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.testing.faults.history.Event.ClientFailure;
import io.fenceline.testing.faults.history.Event.FaultsEnd;
import io.fenceline.testing.faults.history.FlowSpec;
import io.fenceline.testing.faults.history.HistoryWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** The concurrent clients of one recording, and the reads that they repeat after the last fault. */
final class LoadClients {
  private static final int FINAL_READER_COUNT = 4;

  private final HttpApi api;
  private final HistoryWriter history;
  private final AtomicLong lastRecordId = new AtomicLong();
  private final List<Thread> loops = new ArrayList<>();
  private final List<Thread> loopsThroughFinalReads = new ArrayList<>();
  private final Queue<Runnable> finalReads = new LinkedBlockingQueue<>();
  private final List<RunClient> streams = new ArrayList<>();
  private volatile boolean isStopping;
  private volatile boolean hasFinishedReads;

  LoadClients(HttpApi api, HistoryWriter history) {
    this.api = api;
    this.history = history;
  }

  DatasetClient createDataset(String purpose) {
    String suffix = UUID.randomUUID().toString().substring(0, 8);
    return new DatasetClient(api, history, "faults_" + purpose + "_" + suffix);
  }

  VersionGenerator createGenerator(SplittableRandom random, int keyCount) {
    return new VersionGenerator(random, lastRecordId, keyCount);
  }

  Analyst createAnalyst(SplittableRandom random) {
    return new Analyst(random, finalReads);
  }

  void addFinalRead(Runnable read) {
    finalReads.add(read);
  }

  void startStream(DatasetClient liveDataset, FlowSpec flow, long from) {
    var run = new RunClient(liveDataset, flow, from, null, Map.of("mode", "live"));
    streams.add(run);
    Thread subscriber = startThread(new Subscriber(liveDataset, run.pollStatus(0))::followRun);
    startLoop(
        Duration.ofSeconds(1),
        () -> {
          long cursor = run.pollStatus(0).publishedThrough();
          long margin = 10 * flow.getBarNanos();
          run.readHashes(Math.max(from, cursor - margin), cursor + margin);
          run.pollStatus(0);
        });
    finalReads.add(() -> {
      long to = run.awaitSuccess().publishedThrough();
      joinThread(subscriber);
      run.readHashes(from, to);
      run.readRows(from, to);
      run.readAttempts(to);
      var replay =
          new RunClient(
              liveDataset,
              flow,
              from,
              to,
              Map.of("mode", "replay", "snapshot_id", liveDataset.sealSnapshot().snapshotId()));
      replay.awaitSuccess();
      replay.readHashes(from, to);
    });
  }

  /** Keeps the load until each stream has published a window that ends after the last fault. */
  void awaitStreamsAfterFaults() {
    long endTime = history.getTime();
    history.writeEvent(
        new FaultsEnd(endTime, streams.stream().map(run -> run.pollStatus(0).runId()).toList()));
    for (RunClient run : streams) {
      while (run.pollStatus(0).publishedThrough() <= endTime
          && history.getTime() - endTime < HttpApi.RETRY_TIMEOUT.toNanos()) {
        Futures.sleep(HttpApi.RETRY_INTERVAL);
      }
    }
  }

  void stopLoops() {
    isStopping = true;
  }

  void finishReads(Runnable lastRead) {
    loops.forEach(LoadClients::joinThread);
    try (ExecutorService readers = Executors.newFixedThreadPool(FINAL_READER_COUNT)) {
      finalReads.forEach(read -> readers.execute(() -> runRecordingFailure(read)));
    }
    hasFinishedReads = true;
    loopsThroughFinalReads.forEach(LoadClients::joinThread);
    runRecordingFailure(lastRead);
  }

  void startLoop(Duration interval, Runnable step) {
    loops.add(startLoopThread(interval, step, () -> isStopping));
  }

  /** For a step that a stream depends on, because only its final read stops a stream. */
  void startLoopThroughFinalReads(Duration interval, Runnable step) {
    loopsThroughFinalReads.add(startLoopThread(interval, step, () -> hasFinishedReads));
  }

  private Thread startLoopThread(Duration interval, Runnable step, BooleanSupplier isDone) {
    return startThread(() -> {
      while (!isDone.getAsBoolean()) {
        runRecordingFailure(step);
        Futures.sleep(interval);
      }
    });
  }

  private Thread startThread(Runnable action) {
    return Thread.ofPlatform().daemon().start(() -> runRecordingFailure(action));
  }

  private void runRecordingFailure(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException e) {
      history.writeEvent(new ClientFailure(Times.format(history.getTime()) + " " + e));
    }
  }

  private static void joinThread(Thread thread) {
    try {
      thread.join();
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
  }
}
