package io.fenceline.testing.faults.load;

import io.fenceline.client.ClientConfig;
import io.fenceline.core.Times;
import io.fenceline.testing.faults.history.Event.Counters;
import io.fenceline.testing.faults.history.Event.Outage;
import io.fenceline.testing.faults.history.Event.Seal;
import io.fenceline.testing.faults.history.FlowSpec;
import io.fenceline.testing.faults.history.HistoryWriter;
import io.fenceline.testing.faults.history.Span;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * Loads a cluster through its public API, and writes what the clients see to a history.
 *
 * <p>One new dataset grows by imports, and another by a feed after one import. {@link FeatureLoad}
 * adds its own.
 */
public final class LoadRecorder {
  private static final int PRODUCER_COUNT = 4;
  private static final int ANALYSTS_PER_DATASET = 4;
  private static final Duration MIN_OUTAGE = Duration.ofSeconds(2);

  private final HistoryWriter history;
  private final HttpApi api;
  private final SplittableRandom random;
  private final DatasetClient importedDataset;
  private final DatasetClient liveDataset;
  private final LoadClients clients;

  private LoadRecorder(ClientConfig config, HistoryWriter history, long seed) throws IOException {
    this.history = history;
    api = new HttpApi(config, history);
    random = new SplittableRandom(seed);
    clients = new LoadClients(api, history);
    importedDataset = clients.createDataset("imported");
    liveDataset = clients.createDataset("live");
    clients.addFinalRead(importedDataset::exportVersions);
    clients.addFinalRead(liveDataset::exportVersions);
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
      boolean evictsResults,
      Runnable quorumWait,
      Runnable faultInjection)
      throws IOException {
    try (var history = new HistoryWriter(historyFile)) {
      var recorder = new LoadRecorder(config, history, seed);
      try {
        recorder.startImportLoad();
        recorder.startLiveLoad();
        new FeatureLoad(recorder.clients, recorder.random.split()).startLoad();
        if (evictsResults) {
          new RetentionLoad(recorder.clients, new SplittableRandom(~seed)).startLoad();
        }
        recorder.clients.startLoop(Duration.ofMillis(500), () -> recorder.recordOutage(quorumWait));
        faultInjection.run();
        recorder.clients.awaitStreamsAfterFaults();
      } finally {
        recorder.clients.stopLoops();
      }
      recorder.clients.finishReads(() -> history.writeEvent(recorder.readCounters()));
    }
  }

  private void startImportLoad() {
    long startTime = Times.parse("2024-01-02T00:00:00Z");
    var generator = clients.createGenerator(random.split(), VersionGenerator.KEYS.size());
    // Workers map only large segments, and share only their bar blocks.
    var endTime = new AtomicLong(startTime + 90 * Times.MINUTE);
    importedDataset.importPeriod(generator, startTime, endTime.get());
    Supplier<Seal> importer =
        () -> {
          importedDataset.importPeriod(generator, endTime.get(), endTime.addAndGet(Times.MINUTE));
          return importedDataset.sealSnapshot();
        };
    List<Seal> snapshots = new CopyOnWriteArrayList<>(List.of(importer.get()));
    clients.startLoop(Duration.ofSeconds(2), () -> snapshots.add(importer.get()));
    startAnalysts(importedDataset, snapshots, snapshots::getLast, startTime);
    var sweeper = clients.createAnalyst(random.split());
    clients.startLoop(
        Duration.ofSeconds(1), () -> sweeper.runSweep(importedDataset, snapshots.getLast()));
  }

  private void startLiveLoad() {
    long startTime = history.getTime() - 10 * Times.SECOND;
    liveDataset.importPeriod(
        clients.createGenerator(random.split(), VersionGenerator.KEYS.size()),
        startTime - Times.MINUTE,
        startTime);
    api.post(liveDataset.getPath("open"), Map.of()).requireBody();
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      var producer =
          new Producer(
              liveDataset,
              "producer-" + index,
              clients.createGenerator(random.split(), VersionGenerator.KEYS.size()),
              random.split());
      clients.startLoop(Duration.ofMillis(80), producer::appendNextBatch);
    }
    for (FlowSpec flow : listSharedFlows(liveDataset)) {
      clients.startStream(liveDataset, flow, flow.alignTime(startTime - 5 * Times.SECOND));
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
      var analyst = clients.createAnalyst(choices);
      clients.startLoop(
          Duration.ofMillis(600),
          () -> {
            Seal snapshot =
                choices.nextInt(4) == 0
                    ? snapshots.get(choices.nextInt(snapshots.size()))
                    : newestSnapshot.get();
            analyst.runFlow(dataset, snapshot, listSharedFlows(dataset), firstEventTime);
          });
    }
    clients.startLoop(Duration.ofSeconds(4), dataset::requestCompaction);
  }

  private void recordOutage(Runnable quorumWait) {
    long startTime = history.getTime();
    quorumWait.run();
    var span = new Span(startTime, history.getTime());
    if (span.receiveTime() - span.sendTime() >= MIN_OUTAGE.toNanos()) {
      history.writeEvent(new Outage(span));
    }
  }

  private Counters readCounters() {
    JsonNode status = api.get("cluster").parseJson();
    return new Counters(
        JsonFields.getLong(status, "commit_count"),
        JsonFields.getLong(status, "stale_token_rejection_count"),
        JsonFields.getLong(status, "hash_mismatch_count"));
  }

  private static List<FlowSpec> listSharedFlows(DatasetClient dataset) {
    return List.of(
        new FlowSpec(dataset.name(), 200, 0, 50, 0),
        new FlowSpec(dataset.name(), 200, 300, 3, 1),
        new FlowSpec(dataset.name(), 1_000, 0, 30, 2),
        // On one worker, its stream shares a scan with that of the first flow.
        new FlowSpec(dataset.name(), 200, 0, 80, 3, List.of("B", "E")));
  }
}
