package io.fenceline.cli.demo;

import static java.util.Objects.requireNonNull;

import io.fenceline.cli.TextTable;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.ingest.ImportApi;
import io.fenceline.client.results.ResultWindow;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.market.MarketDataset;
import io.fenceline.market.MarketFeed;
import io.fenceline.market.MarketFiles;
import io.fenceline.market.MarketOptions;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The steps of the demo. Every outcome that it prints is read back from the cluster and checked.
 */
final class Demo {
  private static final String FLOW =
      """
      flow momentum
      input trades
      bar 1s
      param n = 60

      let close = ffill(last(trades.price), 60)
      let ret   = log(close / lag(close, 1))

      output volatility = ts_std(ret, n, min_count = 10)
      output momentum   = cs_rank(close / ts_median(close, n, min_count = 10))
      """;
  private static final String DATASET = "trades";

  /** A copy of the history, so that the fault-free run shares no publication with the others. */
  private static final String CONTROL_DATASET = "control";

  private static final int INSTRUMENT_COUNT = 500;
  private static final int EVENT_RATE = 50;
  private static final int MAX_ROUND_COUNT = 5;
  private static final Duration HISTORY = Duration.ofHours(1);
  private static final int FOLLOWED_WINDOW_COUNT = 3;

  private final DemoCluster cluster;
  private final FencelineClient client;
  private final PrintStream output;
  private final Instant historyEnd = Instant.now().minusSeconds(1).truncatedTo(ChronoUnit.SECONDS);
  private final Instant historyStart = historyEnd.minus(HISTORY);
  private int lookback = 60;

  Demo(DemoCluster cluster, PrintStream output) {
    this.cluster = cluster;
    this.output = output;
    client = cluster.createClient();
  }

  void runSteps() throws IOException {
    importHistory();
    output.printf("%n%s", FLOW.indent(4));
    runBatch();

    Instant liveStart = historyEnd.minusSeconds(60);
    Run live = runLiveWithFault(liveStart);
    Instant liveEnd = requireNonNull(live.publishedThrough());
    client.sealSnapshot(List.of(DATASET), null);
    output.printf("%nReplay and batch, recomputing those windows from the recorded feed%n");
    compareHashes(
        new Result("live, with a fault", live),
        new Result("replay", runFlow(FLOW, Run.Mode.REPLAY, liveStart, liveEnd)),
        new Result("batch", runFlow(FLOW, Run.Mode.BATCH, liveStart, liveEnd)));
    output.println();
  }

  private void importHistory() throws IOException {
    Path file =
        requireNonNull(
            MarketFiles.writeFiles(
                    createMarket(historyStart), cluster.getDirectory().resolve("market"))
                .get(MarketDataset.TRADES));
    long rowCount =
        client.importFiles(ImportApi.ImportRequest.of(DATASET), List.of(file)).rowCount();
    client.importFiles(ImportApi.ImportRequest.of(CONTROL_DATASET), List.of(file));
    client.sealSnapshot(List.of(), historyEnd);
    output.printf(
        "Imported %s generated trades of %s instruments, some late, revised or cancelled%n",
        rowCount, INSTRUMENT_COUNT);
  }

  private void runBatch() {
    output.printf("%nBatch, once without faults and once with them%n");
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      Run control =
          runFlow(FLOW.replace(DATASET, CONTROL_DATASET), Run.Mode.BATCH, historyStart, historyEnd);
      Run run = client.submitRun(createRequest(FLOW, historyStart).setTo(historyEnd).build());
      boolean hasRejection =
          new WorkerFaults(cluster, client, run.runId(), output).pauseAndKillWorkers();
      cluster.startNodes();
      if (hasRejection) {
        compareHashes(
            new Result("batch, fault-free", control), new Result("batch, with faults", run));
        return;
      }
      lookback += 30;
      output.printf(
          "  No worker was paused with a result to write; repeating with n = %s%n", lookback);
    }
    throw new FencelineException(
        ErrorCode.INTERNAL, "No zombie attempted a write in %d runs".formatted(MAX_ROUND_COUNT));
  }

  private Run runLiveWithFault(Instant from) {
    output.printf("%nLive, catching up from %s and then following a feed%n", from);
    try (var _ =
        new MarketFeed(
            client, createMarket(Instant.now()), Set.of(MarketDataset.TRADES), (_, _) -> {})) {
      String runId =
          client.submitRun(createRequest(FLOW, from).setMode(Run.Mode.LIVE).build()).runId();
      followStream(runId);
      new WorkerFaults(cluster, client, runId, output)
          .killWorker(attempt -> attempt.kind().equals("stream"));
      followStream(runId);
      return client.stopStream(runId).checkNotFailed();
    }
  }

  private void followStream(String runId) {
    Instant now = Instant.now();
    try (Subscription windows = client.subscribeResults(runId, now)) {
      for (int count = 0; count < FOLLOWED_WINDOW_COUNT; count++) {
        ResultWindow window = windows.next();
        output.printf(
            "  Window %s: %s rows, hash %.16s%n",
            window.windowEnd(), window.rowCount(), window.contentHash());
      }
    }
  }

  private Run runFlow(String flow, Run.Mode mode, Instant from, Instant to) {
    return client.runFlow(
        createRequest(flow, from).setTo(to).setMode(mode).setRecompute(true).build());
  }

  private RunRequest.Builder createRequest(String flow, Instant from) {
    return RunRequest.builder(flow).setParam("n", lookback).setFrom(from);
  }

  private record Result(String label, Run run) {}

  private void compareHashes(Result... results) {
    var table = new TextTable("RUN", "WINDOWS", "HASH OF THE WINDOWS' HASHES");
    Set<ContentHash> digests = new HashSet<>();
    for (Result result : results) {
      Map<Instant, ContentHash> hashes = client.readHashes(result.run().runId());
      ContentHash digest = ContentHash.of(hashes.toString());
      digests.add(digest);
      table.addRow(result.label(), hashes.size(), digest.toString());
    }
    output.print(table.toString().indent(2));
    if (digests.size() != 1) {
      throw new FencelineException(ErrorCode.HASH_MISMATCH, "The runs' hashes differ");
    }
    output.println("  The hashes are equal");
  }

  private static MarketOptions createMarket(Instant startTime) {
    return new MarketOptions(
        1, INSTRUMENT_COUNT, EVENT_RATE, 0, Times.toNanos(startTime), HISTORY.toNanos());
  }
}
