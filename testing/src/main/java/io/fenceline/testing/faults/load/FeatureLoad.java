package io.fenceline.testing.faults.load;

import io.fenceline.core.Times;
import io.fenceline.testing.faults.history.Event.Import;
import io.fenceline.testing.faults.history.Event.Seal;
import io.fenceline.testing.faults.history.FlowShape;
import io.fenceline.testing.faults.history.FlowSpec;
import io.fenceline.testing.faults.history.Version;
import io.fenceline.testing.faults.load.HttpApi.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** The load on columns, previews, long live lookbacks, pipelines, states, reverts and calendars. */
final class FeatureLoad {
  static final int WIDE_KEY_COUNT = 400;
  private static final int QUIET_KEY_COUNT = 40;
  private static final int SPLIT_BAR_COUNT = 40_000;
  private static final int MAX_UNSHARED_RUN_COUNT = 30;
  private static final long CALENDAR_LEAD_NANOS = 90 * Times.SECOND;
  private static final long START_TIME = Times.parse("2024-01-02T00:00:00Z");

  /** A reader names its input by the offset, which no other flow may have. */
  private static final int PIPELINE_OFFSET = 2_000;

  private final LoadClients clients;
  private final SplittableRandom random;

  FeatureLoad(LoadClients clients, SplittableRandom random) {
    this.clients = clients;
    this.random = random;
  }

  void startLoad() {
    startColumnLoad();
    startLiveLoad();
    SplittableRandom choices = random.split();
    clients.startLoop(Duration.ofSeconds(4), () -> revertNewDataset(choices));
    new ProductionLoad(clients, random.split()).startLoad();
  }

  static FlowSpec drawUniverseFlow(String dataset, SplittableRandom choices) {
    return new FlowSpec(dataset, 1_000, 0, choices.nextInt(1, 20), choices.nextInt(1_000))
        .withShape(FlowShape.UNIVERSE);
  }

  static FlowSpec drawSplitFlow(String dataset, SplittableRandom choices) {
    return new FlowSpec(
        dataset, 100, 0, SPLIT_BAR_COUNT + choices.nextInt(2), choices.nextInt(1_000));
  }

  /** Runs over old and new snapshots read the same blocks, while the dataset grows. */
  private void startColumnLoad() {
    DatasetClient dataset = clients.createDataset("wide");
    clients.addFinalRead(dataset::exportVersions);
    VersionGenerator generator = clients.createGenerator(random.split(), WIDE_KEY_COUNT);
    var endTime = new AtomicLong(START_TIME + 70 * Times.MINUTE);
    dataset.importPeriod(generator, START_TIME, endTime.get());
    List<Seal> snapshots = new CopyOnWriteArrayList<>(List.of(dataset.sealSnapshot()));
    requireSharing(dataset, snapshots.getFirst());
    clients.startLoop(
        Duration.ofSeconds(8),
        () -> {
          dataset.importPeriod(generator, endTime.get(), endTime.addAndGet(Times.MINUTE));
          snapshots.add(dataset.sealSnapshot());
          dataset.requestCompaction();
        });
    for (int index = 0; index < 2; index++) {
      startAnalyst(
          Duration.ofMillis(600),
          snapshots,
          (analyst, snapshot, choices) ->
              analyst.runLastWindows(
                  dataset,
                  snapshot,
                  drawUniverseFlow(dataset.name(), choices),
                  choices.nextInt(100, 1_000),
                  30));
    }
    startAnalyst(
        Duration.ofSeconds(3),
        snapshots,
        (_, snapshot, choices) -> {
          FlowSpec flow = drawUniverseFlow(dataset.name(), choices);
          long to = flow.alignTime(snapshot.frontier());
          RunClient.readPreview(dataset, flow, to - Times.MINUTE, to, snapshot.snapshotId());
        });
    startAnalyst(
        Duration.ofSeconds(5),
        snapshots,
        (analyst, snapshot, choices) ->
            analyst.runLastWindows(
                dataset, snapshot, drawSplitFlow(dataset.name(), choices), 200, 5));
  }

  private void requireSharing(DatasetClient dataset, Seal snapshot) {
    Analyst analyst = clients.createAnalyst(random.split());
    for (int index = 0; index < MAX_UNSHARED_RUN_COUNT; index++) {
      if (analyst.runLastWindows(
          dataset, snapshot, drawUniverseFlow(dataset.name(), random), 500, 1)) {
        return;
      }
    }
    throw new IllegalStateException(
        "None of %d similar runs has shared_columns, so the load would not test them"
            .formatted(MAX_UNSHARED_RUN_COUNT));
  }

  /** Most keys have been quiet for 10 minutes, and the feed revises and deletes their records. */
  private void startLiveLoad() {
    DatasetClient dataset = clients.createDataset("quiet");
    clients.addFinalRead(dataset::exportVersions);
    long now = dataset.history().getTime();
    long from = now - now % Times.SECOND - 5 * Times.SECOND;
    long firstTime = from - 16 * Times.MINUTE;
    VersionGenerator generator = clients.createGenerator(random.split(), QUIET_KEY_COUNT);
    dataset.importPeriod(generator, firstTime, from - 10 * Times.MINUTE);
    dataset.api().post(dataset.getPath("open"), Map.of()).requireBody();
    var producer = new Producer(dataset, "reviser", generator.createSuccessor(), random.split());
    clients.startLoop(Duration.ofMillis(200), producer::appendNextBatch);

    var upstream = new FlowSpec(dataset.name(), 500, 300, 20, PIPELINE_OFFSET);
    clients
        .createAnalyst(random.split())
        .runLastWindows(dataset, dataset.sealSnapshot(), upstream, 1, 1);
    List<FlowSpec> flows =
        List.of(
            new FlowSpec(dataset.name(), 1_000, 0, 180, 0).withShape(FlowShape.LATEST),
            new FlowSpec(dataset.name(), 500, 300, 1_800, 1).withShape(FlowShape.LATEST),
            upstream.withShape(FlowShape.READER),
            new FlowSpec(dataset.name(), 500, 300, 1, 2).withState(firstTime));
    flows.forEach(flow -> clients.startStream(dataset, flow, from));
    startCalendarStream(dataset, firstTime, from);
    SplittableRandom choices = random.split();
    Analyst analyst = clients.createAnalyst(choices);
    clients.startLoop(
        Duration.ofSeconds(1),
        () ->
            analyst.runRandomRange(
                dataset,
                dataset.sealSnapshot(),
                flows.get(choices.nextInt(flows.size())),
                firstTime));
    clients.startLoop(Duration.ofSeconds(8), dataset::requestCompaction);
  }

  /** Its calendar never reaches more than a few minutes ahead. */
  private void startCalendarStream(DatasetClient dataset, long firstTime, long from) {
    var calendar =
        new GrowingCalendar(dataset, firstTime - Times.MINUTE, from + CALENDAR_LEAD_NANOS);
    clients.startStream(
        dataset,
        new FlowSpec(dataset.name(), 1_000, 0, 70, 3).withCalendar(calendar.getName()),
        from);
    clients.startLoopThroughFinalReads(
        Duration.ofSeconds(5),
        () -> calendar.extendUntil(dataset.history().getTime() + CALENDAR_LEAD_NANOS));
  }

  /** The same flow must read each generation's rows, and the reverted snapshot must stay. */
  private void revertNewDataset(SplittableRandom choices) {
    DatasetClient original = clients.createDataset("reverted");
    VersionGenerator generator = clients.createGenerator(choices.split(), QUIET_KEY_COUNT);
    long keptTime = START_TIME + 20 * Times.SECOND;
    long endTime = keptTime + 20 * Times.SECOND;
    List<Version> keptVersions = original.importPeriod(generator, START_TIME, keptTime).versions();
    Seal target = original.sealSnapshot();
    boolean wasRepeated = original.importPeriod(generator, keptTime, endTime).wasRepeated();
    checkGeneration(original, original.sealSnapshot(), choices);

    Response response =
        original
            .api()
            .post(
                original.getPath("revert"),
                Map.of("to", target.snapshotId(), "idempotency_key", "first"));
    var reverted = new DatasetClient(original.api(), original.history(), original.name() + "#");
    Seal snapshot = reverted.recordSeal(response);
    reverted.history().writeEvent(new Import(response.span(), reverted.name(), keptVersions));
    // A delayed copy of the reverted import can add its file to the new generation.
    if (!wasRepeated) {
      reverted.importPeriod(generator, keptTime, endTime);
      snapshot = reverted.sealSnapshot();
    }
    checkGeneration(reverted, snapshot, choices);
  }

  private void checkGeneration(DatasetClient dataset, Seal snapshot, SplittableRandom choices) {
    clients.addFinalRead(() -> dataset.exportSnapshot(snapshot));
    clients
        .createAnalyst(choices)
        .runLastWindows(dataset, snapshot, new FlowSpec(dataset.name(), 1_000, 0, 10, 0), 15, 15);
  }

  /** Half of the steps get the newest snapshot. */
  private void startAnalyst(Duration interval, List<Seal> snapshots, AnalystStep step) {
    SplittableRandom choices = random.split();
    Analyst analyst = clients.createAnalyst(choices);
    clients.startLoop(
        interval,
        () ->
            step.runFlow(
                analyst,
                choices.nextBoolean()
                    ? snapshots.getLast()
                    : snapshots.get(choices.nextInt(snapshots.size())),
                choices));
  }

  private interface AnalystStep {
    void runFlow(Analyst analyst, Seal snapshot, SplittableRandom choices);
  }
}
