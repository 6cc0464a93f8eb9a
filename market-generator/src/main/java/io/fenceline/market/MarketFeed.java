package io.fenceline.market;

import static java.util.Objects.requireNonNull;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.ingest.FeedProducer;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends a generated market to a cluster in real time, with one producer for each dataset. The load
 * is open-loop: events are due by the clock, and those that a stall delayed are sent as soon as it
 * ends. Thread-safe.
 */
public final class MarketFeed implements AutoCloseable {
  private static final Duration STEP = Duration.ofMillis(2);

  private final Map<MarketDataset, FeedProducer> producers = new EnumMap<>(MarketDataset.class);
  private final AtomicLong generatedRowCount = new AtomicLong();
  private final CompletableFuture<?> sender;
  private volatile double eventRate;
  private volatile boolean isClosed;

  /** Told when a batch is durable, on the thread of its producer. */
  @FunctionalInterface
  public interface AcknowledgementListener {
    /** {@code dueTime} is the start of the interval in which the batch's events were due. */
    void onAcknowledged(long dueTime, long latencyNanos);
  }

  /** Starts sending the versions of {@code datasets}, from the market's start time. */
  public MarketFeed(
      FencelineClient client,
      MarketOptions options,
      Set<MarketDataset> datasets,
      AcknowledgementListener listener) {
    eventRate = options.eventRate();
    for (MarketDataset dataset : datasets) {
      producers.put(
          dataset, client.openProducer(dataset.getDatasetName(), "market-" + options.seed()));
    }
    sender =
        CompletableFuture.runAsync(
            () -> sendEvents(options, listener),
            Thread.ofPlatform().daemon().name("market-feed")::start);
  }

  public void setEventRate(double eventsPerSecond) {
    eventRate = eventsPerSecond;
  }

  public long getGeneratedRowCount() {
    return generatedRowCount.get();
  }

  /** Blocks until {@code dataset} has durable rows of this feed, and so has its columns. */
  public void awaitFirstRows(MarketDataset dataset) {
    while (requireNonNull(producers.get(dataset)).getAcknowledgedRowCount() == 0 && !isClosed) {
      if (sender.isDone()) {
        Futures.await(sender);
      }
      Futures.sleep(STEP);
    }
  }

  /** Stops generating and waits until every row is durable, or throws the feed's failure. */
  @Override
  public void close() {
    isClosed = true;
    try {
      Futures.await(sender);
    } finally {
      producers.values().forEach(FeedProducer::close);
    }
  }

  private void sendEvents(MarketOptions options, AcknowledgementListener listener) {
    var generator = new MarketGenerator(options);
    long time = options.startTime();
    while (!isClosed) {
      long dueTime = time;
      long now = TimeSource.SYSTEM.getWallNanos();
      time = Math.min(now, time + 100 * Times.MILLISECOND);
      generator.setEventRate(eventRate);
      for (var entry : generator.generateThrough(time).entrySet()) {
        FeedProducer producer = producers.get(entry.getKey());
        if (producer != null) {
          generatedRowCount.addAndGet(entry.getValue().rowCount());
          producer
              .appendBatch(entry.getValue())
              .thenRun(() ->
                  listener.onAcknowledged(dueTime, TimeSource.SYSTEM.getWallNanos() - dueTime));
        }
      }
      Futures.sleep(time == now ? STEP : Duration.ZERO);
    }
  }
}
