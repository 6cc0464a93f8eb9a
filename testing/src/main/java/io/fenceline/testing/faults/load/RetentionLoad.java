package io.fenceline.testing.faults.load;

import io.fenceline.core.Times;
import io.fenceline.testing.faults.history.Event;
import io.fenceline.testing.faults.history.Event.Seal;
import io.fenceline.testing.faults.history.FlowSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Runs whose rows are evicted after a second, and recomputed by later reads. Not thread-safe. */
final class RetentionLoad {
  private static final long START_TIME = Times.parse("2024-01-02T00:00:00Z");
  private static final long END_TIME = START_TIME + Times.MINUTE;

  /** No other load's flow has this name. */
  private static final int OFFSET = 3_000;

  /** Each step reads one of this many newest runs. */
  private static final int READ_RUN_COUNT = 5;

  private final LoadClients clients;
  private final SplittableRandom random;
  private final DatasetClient dataset;
  private final List<RunClient> runs = new ArrayList<>();

  RetentionLoad(LoadClients clients, SplittableRandom random) {
    this.clients = clients;
    this.random = random;
    dataset = clients.createDataset("retained");
  }

  void startLoad() {
    clients.addFinalRead(dataset::exportVersions);
    dataset.importPeriod(
        clients.createGenerator(random.split(), VersionGenerator.KEYS.size()),
        START_TIME,
        END_TIME);
    Seal snapshot = dataset.sealSnapshot();
    clients.startLoop(
        Duration.ofSeconds(3),
        () -> {
          var run =
              new RunClient(
                  dataset,
                  createFlow(runs.size()),
                  START_TIME,
                  END_TIME,
                  Map.of("snapshot_id", snapshot.snapshotId(), "retain", "PT1S"));
          run.awaitSuccess();
          readResults(run);
          clients.addFinalRead(() -> readResults(run));
          runs.add(run);
          readResults(
              runs.get(random.nextInt(Math.max(0, runs.size() - READ_RUN_COUNT), runs.size())));
        });
    clients.addFinalRead(this::countRecomputations);
  }

  private FlowSpec createFlow(int index) {
    return new FlowSpec(dataset.name(), 1_000, 0, 1 + index, OFFSET);
  }

  private static void readResults(RunClient run) {
    run.readHashes(START_TIME, END_TIME);
    run.readRows(START_TIME, END_TIME);
    run.readProvenance(END_TIME);
  }

  /** Every other run of these flows was started by the read of an evicted window. */
  private void countRecomputations() {
    int runCount =
        dataset
            .api()
            .get("runs?limit=1000&flow=" + createFlow(0).getFlowName())
            .parseJson()
            .required("runs")
            .size();
    dataset.history().writeEvent(new Event.Recomputations(runCount - runs.size()));
  }
}
