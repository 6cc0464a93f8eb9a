package io.fenceline.testing.faults.load;

import io.fenceline.client.ClientConfig;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.testing.faults.history.Event.ClientFailure;
import io.fenceline.testing.faults.history.Event.Counters;
import io.fenceline.testing.faults.history.Event.FaultsEnd;
import io.fenceline.testing.faults.history.Event.Outage;
import io.fenceline.testing.faults.history.Event.Seal;
import io.fenceline.testing.faults.history.FlowSpec;
import io.fenceline.testing.faults.history.HistoryWriter;
import io.fenceline.testing.faults.history.Span;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * Loads a cluster through its public API, and writes what the clients see to a history.
 *
 * <p>It uses two new datasets: one grows by imports, and the other by a feed after one import.
 */
public final class LoadRecorder {
  private static final int PRODUCER_COUNT = 4;
  private static final int ANALYSTS_PER_DATASET = 4;
  private static final int FINAL_READER_COUNT = 4;
  private static final Duration MIN_OUTAGE = Duration.ofSeconds(2);

  private final HistoryWriter history;
  private final HttpApi api;
  private final SplittableRandom random;
  private final DatasetClient importedDataset;
  private final DatasetClient liveDataset;
  private final AtomicLong lastRecordId = new AtomicLong();
  private final List<Thread> loops = new ArrayList<>();
  private final Queue<Runnable> finalReads = new LinkedBlockingQueue<>();
  private final List<RunClient> streams = new ArrayList<>();
  private volatile boolean isStopping;

  private LoadRecorder(ClientConfig config, HistoryWriter history, long seed) throws IOException {
    this.history = history;
    api = new HttpApi(config, history);
    random = new SplittableRandom(seed);
    String suffix = UUID.randomUUID().toString().substring(0, 8);
    importedDataset = new DatasetClient(api, history, "faults_imported_" + suffix);
    liveDataset = new DatasetClient(api, history, "faults_live_" + suffix);
  }

  /**
   * Applies load while {@code faultInjection} runs, and then reads everything again.
   *
   * @param quorumWait blocks for the length of an outage that postpones recovery deadlines
   */
  public static void recordHistory(
      ClientConfig config,
      Path historyFile,
      long seed,
      Runnable quorumWait,
      Runnable faultInjection)
      throws IOException {
    try (var history = new HistoryWriter(historyFile)) {
      var recorder = new LoadRecorder(config, history, seed);
      try {
        recorder.startImportLoad();
        recorder.startLiveLoad();
        recorder.startLoop(Duration.ofMillis(500), () -> recorder.recordOutage(quorumWait));
        faultInjection.run();
        recorder.awaitStreamsAfterFaults();
      } finally {
        recorder.isStopping = true;
      }
      recorder.finishRecording();
    }
  }

  private void startImportLoad() {
    long startTime = Times.parse("2024-01-02T00:00:00Z");
    var generator = new VersionGenerator(random.split(), lastRecordId);
    // Workers map only large segments, and share only their bar blocks.
    var endTime = new AtomicLong(startTime + 90 * Times.MINUTE);
    importedDataset.importPeriod(generator, startTime, endTime.get());
    Supplier<Seal> importer =
        () -> {
          importedDataset.importPeriod(generator, endTime.get(), endTime.addAndGet(Times.MINUTE));
          return importedDataset.sealSnapshot();
        };
    List<Seal> snapshots = new CopyOnWriteArrayList<>(List.of(importer.get()));
    startLoop(Duration.ofSeconds(2), () -> snapshots.add(importer.get()));
    startAnalysts(importedDataset, snapshots, snapshots::getLast, startTime);
    var sweeper = new Analyst(random.split(), finalReads);
    startLoop(Duration.ofSeconds(1), () -> sweeper.runSweep(importedDataset, snapshots.getLast()));
  }

  private void startLiveLoad() {
    long startTime = history.getTime() - 10 * Times.SECOND;
    liveDataset.importPeriod(
        new VersionGenerator(random.split(), lastRecordId), startTime - Times.MINUTE, startTime);
    api.post(liveDataset.getPath("open"), Map.of()).requireBody();
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      var producer =
          new Producer(
              liveDataset,
              "producer-" + index,
              new VersionGenerator(random.split(), lastRecordId),
              random.split());
      startLoop(Duration.ofMillis(80), producer::appendNextBatch);
    }
    for (FlowSpec flow : listSharedFlows(liveDataset)) {
      startStream(flow, flow.alignTime(startTime - 5 * Times.SECOND));
    }
    List<Seal> snapshots = new CopyOnWriteArrayList<>(List.of(liveDataset.sealSnapshot()));
    Supplier<Seal> sealer =
        () -> {
          snapshots.add(liveDataset.sealSnapshot());
          return snapshots.getLast();
        };
    startAnalysts(liveDataset, snapshots, sealer, startTime - Times.MINUTE);
  }

  /** A quarter of the runs use any of {@code snapshots}, which may predate compactions. */
  private void startAnalysts(
      DatasetClient dataset,
      List<Seal> snapshots,
      Supplier<Seal> newestSnapshot,
      long firstEventTime) {
    for (int index = 0; index < ANALYSTS_PER_DATASET; index++) {
      SplittableRandom choices = random.split();
      var analyst = new Analyst(choices, finalReads);
      startLoop(
          Duration.ofMillis(600),
          () -> {
            Seal snapshot =
                choices.nextInt(4) == 0
                    ? snapshots.get(choices.nextInt(snapshots.size()))
                    : newestSnapshot.get();
            analyst.runFlow(dataset, snapshot, listSharedFlows(dataset), firstEventTime);
          });
    }
    startLoop(Duration.ofSeconds(4), dataset::requestCompaction);
  }

  private void startStream(FlowSpec flow, long from) {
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
  private void awaitStreamsAfterFaults() {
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

  private void recordOutage(Runnable quorumWait) {
    long startTime = history.getTime();
    quorumWait.run();
    var span = new Span(startTime, history.getTime());
    if (span.receiveTime() - span.sendTime() >= MIN_OUTAGE.toNanos()) {
      history.writeEvent(new Outage(span));
    }
  }

  private void finishRecording() {
    loops.forEach(LoadRecorder::joinThread);
    finalReads.add(importedDataset::exportVersions);
    finalReads.add(liveDataset::exportVersions);
    try (ExecutorService readers = Executors.newFixedThreadPool(FINAL_READER_COUNT)) {
      finalReads.forEach(read -> readers.execute(() -> runRecordingFailure(read)));
    }
    runRecordingFailure(() -> history.writeEvent(readCounters()));
  }

  private Counters readCounters() {
    JsonNode status = api.get("cluster").parseJson();
    return new Counters(
        JsonFields.getLong(status, "commit_count"),
        JsonFields.getLong(status, "stale_token_rejection_count"),
        JsonFields.getLong(status, "hash_mismatch_count"));
  }

  private void startLoop(Duration interval, Runnable step) {
    loops.add(
        startThread(() -> {
          while (!isStopping) {
            runRecordingFailure(step);
            Futures.sleep(interval);
          }
        }));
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

  private static List<FlowSpec> listSharedFlows(DatasetClient dataset) {
    return List.of(
        new FlowSpec(dataset.name(), 200, 0, 50, 0),
        new FlowSpec(dataset.name(), 200, 300, 3, 1),
        new FlowSpec(dataset.name(), 1_000, 0, 30, 2),
        // On one worker, its stream shares a scan with that of the first flow.
        new FlowSpec(dataset.name(), 200, 0, 80, 3, List.of("B", "E")));
  }

  private static void joinThread(Thread thread) {
    try {
      thread.join();
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
  }
}
