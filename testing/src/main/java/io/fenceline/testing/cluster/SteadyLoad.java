package io.fenceline.testing.cluster;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.ingest.FeedProducer;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.record.RecordBatchBuilder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** A small feed, streams with subscribers, and batch runs one after another. Thread-safe. */
public final class SteadyLoad implements AutoCloseable {

  private final FencelineClient client;
  private final FeedProducer producer;
  private final List<String> streamIds = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicLong serialNumber = new AtomicLong();
  private final AtomicLong windowCount = new AtomicLong();
  private final AtomicLong runCount = new AtomicLong();
  private final AtomicLong maxLagMillis = new AtomicLong();
  private final AtomicReference<RuntimeException> failure = new AtomicReference<>();
  private volatile boolean isClosed;

  /**
   * The work of an interval. A lag lasts from a window's as-of time until its subscriber has it.
   */
  public record Summary(long windowCount, long maxLagMillis, long runCount) {}

  public SteadyLoad(FencelineClient client, int streamCount) {
    this.client = client;
    producer = client.openProducer("steady", "steady");
    appendRows();
    startLoop(this::appendRows);
    for (int index = 0; index < streamCount; index++) {
      String streamId = client.submitRun(createRequest().setMode(Run.Mode.LIVE).build()).runId();
      streamIds.add(streamId);
      startLoop(() -> readWindows(streamId));
    }
    startLoop(this::runBatch);
  }

  public String getFirstStreamId() {
    return streamIds.getFirst();
  }

  /** Returns the work since the last call, or throws the first failure of any of it. */
  public Summary takeSummary() {
    if (failure.get() != null) {
      throw new IllegalStateException("The load has failed", failure.get());
    }
    return new Summary(windowCount.getAndSet(0), maxLagMillis.getAndSet(0), runCount.getAndSet(0));
  }

  @Override
  public void close() {
    isClosed = true;
    threads.forEach(Thread::interrupt);
  }

  private void startLoop(Runnable step) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              try {
                while (!isClosed) {
                  step.run();
                  Futures.sleep(Duration.ofMillis(20));
                }
              } catch (RuntimeException e) {
                failure.compareAndSet(null, e);
              }
            }));
  }

  private void appendRows() {
    long time = TimeSource.SYSTEM.getWallNanos();
    var rows = new RecordBatchBuilder(FeedSeeder.SCHEMA);
    for (int key = 0; key < FeedSeeder.KEY_COUNT; key++) {
      rows.addRow("K" + key, time, serialNumber.incrementAndGet(), 0, false)
          .setDouble(0, (double) (time % 1_000));
    }
    producer.appendBatch(rows.build()).join();
  }

  private void readWindows(String streamId) {
    try (Subscription windows = client.subscribeResults(streamId, null)) {
      while (!isClosed) {
        Instant asOf = windows.next().asOf();
        maxLagMillis.accumulateAndGet(Duration.between(asOf, Instant.now()).toMillis(), Math::max);
        windowCount.incrementAndGet();
      }
    }
  }

  private void runBatch() {
    ContentHash snapshotId = client.sealSnapshot(List.of("steady"), null).snapshotId();
    client.runFlow(
        createRequest().setSnapshotId(snapshotId).setFrom(Instant.now().minusSeconds(10)).build());
    runCount.incrementAndGet();
    Futures.sleep(Duration.ofMillis(200));
  }

  private RunRequest.Builder createRequest() {
    return RunRequest.builder(
        "flow steady\ninput steady\nbar 200ms\ndelay 0s\noutput bid = ts_mean(last(steady.bid + %d), 10)\n"
            .formatted(serialNumber.incrementAndGet()));
  }
}
