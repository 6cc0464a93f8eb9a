package io.fenceline.testing.faults.load;

import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.testing.faults.history.Event.RowsRead;
import io.fenceline.testing.faults.history.Event.Seal;
import io.fenceline.testing.faults.history.FlowSpec;
import io.fenceline.testing.faults.history.ResultRow;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A production flow's life. Each step extends a dataset and its calendar by a minute, which an
 * on-seal run publishes, and moves an alias to a new version for that minute. Not thread-safe.
 */
final class ProductionLoad {
  private static final String ALIAS = "production";
  private static final long FIRST_START_TIME = Times.parse("2024-01-02T00:00:00Z");
  private static final int READ_MOVE_COUNT = 3;

  private final LoadClients clients;
  private final DatasetClient dataset;
  private final VersionGenerator generator;
  private final GrowingCalendar calendar;
  private final long startTime;
  private final int offset;
  private final String aliasSource;
  private final Subscriber aliasSubscriber;
  private long endTime;
  private int moveCount;

  ProductionLoad(LoadClients clients, SplittableRandom random) {
    this.clients = clients;
    dataset = clients.createDataset("production");
    generator = clients.createGenerator(random.split(), VersionGenerator.KEYS.size());
    // Equal calendars change together, and equal names share versions, also between recordings.
    int serialNumber = Math.floorMod(dataset.name().hashCode(), 1_000_000);
    startTime = FIRST_START_TIME - serialNumber * Times.MINUTE;
    offset = 10_000 + 2 * serialNumber;
    endTime = startTime;
    calendar = new GrowingCalendar(dataset, startTime - Times.MINUTE, startTime + 2 * Times.MINUTE);
    aliasSource = createVersion(0).getFlowName() + "@" + ALIAS;
    aliasSubscriber =
        new Subscriber(
            dataset,
            aliasSource,
            end -> createVersion((int) ((end - startTime - 1) / Times.MINUTE)),
            startTime);
  }

  void startLoad() {
    clients.addFinalRead(dataset::exportVersions);
    publishNextVersion(sealNextMinute());
    moveAlias();
    var flow =
        new FlowSpec(dataset.name(), 1_000, 0, 90, offset + 1).withCalendar(calendar.getName());
    var onSealRun = new RunClient(dataset, flow, startTime, null, Map.of("on_seal", true));
    var onSealSubscriber = new Subscriber(dataset, onSealRun.pollStatus(0));
    clients.startLoop(
        Duration.ofSeconds(3),
        () -> {
          publishNextVersion(sealNextMinute());
          // This subscriber waits for windows that only the move gives it.
          var subscription =
              CompletableFuture.runAsync(
                  () -> aliasSubscriber.followUntil(endTime), Thread::startVirtualThread);
          moveAlias();
          readAlias(Math.max(0, moveCount - READ_MOVE_COUNT));
          Futures.await(subscription);
          onSealRun.awaitWindow(endTime);
          onSealSubscriber.followUntil(endTime);
        });
    clients.addFinalRead(() -> {
      readAlias(0);
      checkMoves();
      onSealRun.readHashes(startTime, endTime);
      onSealRun.sendAction("cancel");
    });
  }

  /** The version at {@code index} publishes only that minute. */
  private FlowSpec createVersion(int index) {
    return new FlowSpec(dataset.name(), 1_000, 0, 5 + index, offset)
        .withCalendar(calendar.getName());
  }

  private Seal sealNextMinute() {
    calendar.extendUntil(endTime + 2 * Times.MINUTE);
    dataset.importPeriod(generator, endTime, endTime + Times.MINUTE);
    endTime += Times.MINUTE;
    return dataset.sealSnapshot();
  }

  private void publishNextVersion(Seal snapshot) {
    var run =
        new RunClient(
            dataset,
            createVersion(moveCount),
            endTime - Times.MINUTE,
            endTime,
            Map.of("snapshot_id", snapshot.snapshotId()));
    run.awaitSuccess();
    run.readHashes(endTime - Times.MINUTE, endTime);
  }

  private void moveAlias() {
    String version = createVersion(moveCount).getFlowName() + "@" + (moveCount + 1);
    dataset
        .api()
        .post(
            "aliases/" + version,
            Map.of("alias", ALIAS, "from", Times.format(endTime - Times.MINUTE)))
        .requireBody();
    moveCount++;
  }

  /** Downloads the windows of several moves at once, and records each as a read of its version. */
  private void readAlias(int firstIndex) {
    String range = RunClient.formatRange(startTime + firstIndex * Times.MINUTE, endTime);
    Map<Long, List<ResultRow>> rowsByIndex =
        dataset
            .api()
            .get("results/" + aliasSource + "?format=jsonl&" + range)
            .parseJsonLines()
            .map(RunClient::parseRow)
            .collect(
                Collectors.groupingBy(row ->
                    Math.clamp(
                        (row.windowEnd() - startTime - 1) / Times.MINUTE,
                        firstIndex,
                        moveCount - 1L)));
    for (int index = firstIndex; index < moveCount; index++) {
      long from = startTime + index * Times.MINUTE;
      dataset
          .history()
          .writeEvent(
              new RowsRead(
                  aliasSource,
                  createVersion(index),
                  from,
                  from + Times.MINUTE,
                  rowsByIndex.getOrDefault((long) index, List.of())));
    }
  }

  private void checkMoves() {
    List<Long> versions =
        dataset
            .api()
            .get("aliases/" + createVersion(0).getFlowName())
            .parseJson()
            .required("moves")
            .valueStream()
            .map(move -> JsonFields.getLong(move, "version"))
            .toList();
    if (!versions.equals(LongStream.rangeClosed(1, moveCount).boxed().toList())) {
      throw new IllegalStateException(
          "%s has the versions %s after %d acknowledged moves"
              .formatted(aliasSource, versions, moveCount));
    }
  }
}
