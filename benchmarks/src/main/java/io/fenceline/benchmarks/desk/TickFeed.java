package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.cluster.TrialClock;
import io.fenceline.benchmarks.desk.data.DeskData;
import io.fenceline.benchmarks.desk.data.Table;
import io.fenceline.benchmarks.desk.data.TickGenerator;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.ingest.FeedProducer;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** Sends quotes and trades open-loop: those that a stall delayed follow as soon as it ends. */
final class TickFeed {
  static final int BURST_SECONDS = 10;
  private static final int BURST_FACTOR = 10;
  private static final Duration STEP = Duration.ofMillis(5);

  private final TrialClock clock;
  private final double burstSecond;
  private final LongAdder acknowledgedRowCount = new LongAdder();
  private final DoubleAccumulator maxDelaySeconds = new DoubleAccumulator(Math::max, 0);
  private final List<CompletableFuture<Void>> senders;
  private volatile boolean isStopped;

  /** Returns once both datasets are live. {@code burstSecond} is infinite for no burst. */
  TickFeed(FencelineClient client, DeskData data, TrialClock clock, double burstSecond) {
    this.clock = clock;
    this.burstSecond = burstSecond;
    senders =
        LoadClass.LIVE.listTables().stream()
            .map(table -> startSender(client, data, table))
            .toList();
  }

  /** Waits until every row is durable, and describes the feed, or throws its failure. */
  String stopFeed() {
    isStopped = true;
    senders.forEach(Futures::await);
    return "%,d rows, each durable within %.2f s"
        .formatted(acknowledgedRowCount.sum(), maxDelaySeconds.get());
  }

  private CompletableFuture<Void> startSender(FencelineClient client, DeskData data, Table table) {
    TickGenerator generator = data.createTickGenerator(table);
    FeedProducer producer = client.openProducer(table.getDatasetName(), "desk");
    return CompletableFuture.runAsync(
        () -> {
          try (producer) {
            sendTicks(generator, producer);
          }
        },
        Thread.ofPlatform().daemon().name("feed-" + table.getDatasetName())::start);
  }

  private void sendTicks(TickGenerator generator, FeedProducer producer) {
    long time = TimeSource.SYSTEM.getWallNanos();
    while (!isStopped) {
      double dueSecond = clock.toSecond(time);
      long now = TimeSource.SYSTEM.getWallNanos();
      long endTime = Math.min(now, time + 50 * Times.MILLISECOND);
      boolean isBurst = dueSecond >= burstSecond && dueSecond < burstSecond + BURST_SECONDS;
      RecordBatch batch = generator.generateInterval(time, endTime, isBurst ? BURST_FACTOR : 1);
      int rowCount = batch.rowCount();
      if (rowCount > 0) {
        producer
            .appendBatch(batch)
            .thenRun(() -> {
              acknowledgedRowCount.add(rowCount);
              maxDelaySeconds.accumulate(dueSecond < 0 ? 0 : clock.getSecond() - dueSecond);
            });
      }
      time = endTime;
      Futures.sleep(endTime == now ? STEP : Duration.ZERO);
    }
  }
}
