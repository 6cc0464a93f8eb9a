package io.fenceline.benchmarks.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.ingest.FeedApi;
import io.fenceline.core.Futures;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Counts the batches of producers that each add a key, such as ES:150.0, in every batch. */
@Command(name = "NewKeyBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class NewKeyBenchmark implements Runnable {
  @Parameters(description = "The client.json of a running cluster.")
  private Path config;

  @Option(names = "--producers", description = "Producers of one dataset.")
  private int producerCount = 32;

  @Option(names = "--seconds", description = "The duration for each spelling, after a warm-up.")
  private int seconds = 5;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new NewKeyBenchmark()).execute(arguments));
  }

  @Override
  public void run() {
    var client = new FencelineClient(ClientConfig.read(config));
    var _ = countBatches(client, "ES:%d");
    for (String keyFormat : List.of("ES:%d", "ES:%d.0")) {
      System.out.printf(
          "Keys like %s: %d batches a second%n",
          keyFormat.formatted(150), countBatches(client, keyFormat) / seconds);
    }
  }

  private long countBatches(FencelineClient client, String keyFormat) {
    String dataset = "keys_" + UUID.randomUUID().toString().replace('-', '_');
    var keyNumbers = new AtomicLong();
    long endNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    List<CompletableFuture<Long>> counts =
        IntStream.range(0, producerCount)
            .mapToObj(index ->
                CompletableFuture.supplyAsync(
                    () ->
                        sendBatches(client, dataset, "p" + index, keyFormat, keyNumbers, endNanos),
                    Thread::startVirtualThread))
            .toList();
    return counts.stream().mapToLong(Futures::await).sum();
  }

  /** Returns the number of batches that were acknowledged before {@code endNanos}. */
  private static long sendBatches(
      FencelineClient client,
      String dataset,
      String producerId,
      String keyFormat,
      AtomicLong keyNumbers,
      long endNanos) {
    var open = FeedApi.OpenProducerRequest.of(dataset, producerId, "session");
    long token = client.getConnection().call(FeedApi.OPEN, open).fenceToken();
    for (long sequence = 0; ; sequence++) {
      String text =
          "symbol,event_time,record_id,price\n%s,2024-01-02T10:00Z,1,1.5\n"
              .formatted(keyFormat.formatted(keyNumbers.incrementAndGet()));
      var request = FeedApi.AppendRequest.of(dataset, producerId, token, sequence);
      var _ = client.getConnection().upload(FeedApi.APPEND, request, text.getBytes(UTF_8));
      if (System.nanoTime() - endNanos > 0) {
        return sequence;
      }
    }
  }
}
