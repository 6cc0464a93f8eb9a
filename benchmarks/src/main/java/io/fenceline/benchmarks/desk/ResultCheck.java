package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.RunExecutor.Outcome;
import io.fenceline.benchmarks.desk.data.DeskData;
import io.fenceline.benchmarks.desk.data.Market;
import io.fenceline.benchmarks.desk.data.Table;
import io.fenceline.benchmarks.support.ReferenceCheck;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.results.ResultWindow;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a published window with the reference evaluator, over data that is generated again.
 *
 * <p>The reference holds every record that it reads as an object. So a minute flow over all keys is
 * checked early in a session: its operators read only that part of earlier sessions. A pooled
 * forecast is checked in the first session of the data, and at its full lookback over few keys.
 */
record ResultCheck(FencelineClient client, DeskData data) {
  private static final int MINUTE_BAR_COUNT = 20;
  private static final int POOLED_BAR_COUNT = 150;

  /** Checks the last run of {@code outcome}, and returns the number of rows compared. */
  int verifyRun(Outcome outcome) {
    GeneratedRun submission = outcome.submission();
    Run run = outcome.runs().getLast();
    List<Table> tables = submission.loadClass().listTables();
    var source = new FlowSource("flow", submission.flow().text(), submission.flow().includes());
    var catalog =
        new TestCatalog(
            tables.stream()
                .map(table -> new TestDataset(table.getDatasetName(), table.getSchema(), List.of()))
                .toList(),
            Map.of());
    Plan plan = FlowCompiler.compile(source, run.params(), catalog).plan();
    int session = submission.getLastSession();
    long windowEnd = Market.CALENDAR.closes()[session];
    long maxSessionOffset = Times.DAY;
    if (submission.loadClass() == LoadClass.MINUTE) {
      maxSessionOffset = MINUTE_BAR_COUNT * Times.MINUTE;
      windowEnd = Market.CALENDAR.opens()[session] + maxSessionOffset;
    } else if (submission.loadClass() == LoadClass.LARGE
        && plan.getInputs().getFirst().keys() == null) {
      session = submission.firstSession();
      maxSessionOffset = POOLED_BAR_COUNT * Times.MINUTE;
      windowEnd = Market.CALENDAR.opens()[session] + maxSessionOffset;
    }
    List<TestDataset> datasets = new ArrayList<>();
    for (Table table : tables) {
      datasets.add(generateDataset(table, plan, session, maxSessionOffset));
    }
    Instant end = Times.toInstant(windowEnd);
    try (Subscription windows =
        new Subscription(
            client.getConnection(),
            ResultApi.SubscribeRequest.of(run.runId())
                .withAfter(end.minusSeconds(1))
                .withTo(end)
                .withStopAtCursor(true))) {
      ResultWindow window = windows.next();
      ReferenceCheck.verifyWindow(plan, datasets, window, _ -> true);
      return window.rowCount();
    }
  }

  /** Returns the versions that a window of {@code lastSession} can read. */
  private TestDataset generateDataset(
      Table table, Plan plan, int lastSession, long maxSessionOffset) {
    var schedule = plan.getSchedule();
    long lastBar = schedule.findBar(Market.CALENDAR.closes()[lastSession]);
    int lookbackSession = schedule.getSession(Math.max(0, lastBar - plan.getLookbackBars())) - 1;
    boolean isBars = table == Table.DAILY_BARS || table == Table.MINUTE_BARS;
    Collection<String> keys = plan.getInputs().getFirst().keys();
    List<RecordVersion> versions =
        IntStream.rangeClosed(
                Math.max(data.getFirstSession(table), isBars ? lookbackSession : 0), lastSession)
            .parallel()
            .mapToObj(session -> {
              long maxTime =
                  Market.CALENDAR.opens()[session] + (isBars ? maxSessionOffset : Times.DAY);
              List<RecordVersion> selected = new ArrayList<>();
              data.getHistory()
                  .generateSession(
                      table,
                      session,
                      batch ->
                          selected.addAll(
                              ReferenceCheck.listRows(batch, selectRows(batch, keys, maxTime))));
              return selected;
            })
            .flatMap(List::stream)
            .toList();
    return new TestDataset(table.getDatasetName(), table.getSchema(), versions);
  }

  private static IntPredicate selectRows(
      RecordBatch batch, @Nullable Collection<String> keys, long maxTime) {
    return row ->
        batch.eventTimes()[row] <= maxTime && (keys == null || keys.contains(batch.getKey(row)));
  }
}
