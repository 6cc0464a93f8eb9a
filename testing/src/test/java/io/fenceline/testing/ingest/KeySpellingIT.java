package io.fenceline.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Codec;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.feed.FeedAppender;
import io.fenceline.ingest.feed.FeedDecoder;
import io.fenceline.ingest.keys.IncomingKeys;
import io.fenceline.ingest.keys.KeySpellingCheck;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeySpellingIT {
  private static final Path PARQUET_FILE =
      Path.of(
          System.getProperty("fenceline.root"), "ingest/src/test/resources/formats/cells.parquet");

  private static TestCluster cluster;
  private static int fileCount;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withoutFaults().workers(0).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "A:True, A:true",
    "A:10001, A:10001.0",
    "A:0.1, A:0.10000000149011612",
    "10000000.0, 1.0E7",
    "ES:2024-03-15T00:00:00, ES:2024-03-15"
  })
  void refusesAnotherSpellingOfAStoredKey(String storedKey, String newKey) {
    String dataset = "stored_" + fileCount;
    cluster.runCli("import", dataset, writeRows(storedKey)).requireOutput();

    assertRefused(cluster.runCli("import", dataset, writeRows("5", newKey)), storedKey);
    assertRefused(cluster.runCli("feed", "send", dataset, writeRows(newKey)), storedKey);
    cluster.runCli("feed", "send", dataset, writeRows(storedKey, "6.0")).requireOutput();
    assertRefused(cluster.runCli("feed", "send", dataset, writeRows("6")), "6.0");
    assertThat(cluster.getClient().getDataset(dataset).rowCount()).isEqualTo(3);
  }

  @Test
  void refusesTwoSpellingsInTwoFilesOfOneImport() {
    assertRefused(cluster.runCli("import", "files", writeRows("7"), writeRows("7.0")), "7");
  }

  @Test
  void keepsKeysThatOneFileOrTheirTypeDistinguishes() {
    cluster.runCli("import", "codes", writeRows("1.1", "2.1", "700")).requireOutput();

    cluster.runCli("import", "codes", writeRows("1.1", "1.10", "0700")).requireOutput();
    cluster.runCli("import", "codes", writeRows("2.10"), "--type=symbol=string").requireOutput();
    cluster.runCli("import", "codes", writeRows("1.10", "2.10"), writeRows("1.1")).requireOutput();

    assertThat(cluster.getClient().getDataset("codes").rowCount()).isEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource({
    "700, 700.0, feed",
    "700.0, 700, feed",
    "700, 700.0, import",
    "700.0, 700, import",
    "700.0, 701, feed"
  })
  void comparesAKeyThatWasStoredAfterTheCheck(String key, String concurrentKey, String path) {
    String dataset = "raced_" + fileCount;
    try (var context = IngestContext.open(cluster.getContext())) {
      var options = ReadOptions.createDefault();
      var rows =
          new FeedDecoder(Schema.of(), options).decodeBatch(SourceFile.of("b", writeRows(key)));
      var keys =
          new KeySpellingCheck(context)
              .checkKeys(dataset, new IncomingKeys().addBatch(rows, _ -> 0), options)
              .requireValid();
      Path file = writeRows(concurrentKey);
      (path.equals("feed")
              ? cluster.runCli("feed", "send", dataset, file)
              : cluster.runCli("import", dataset, file))
          .requireOutput();
      var producer =
          context
              .catalog()
              .call(new CatalogCommand.OpenProducer(dataset, Schema.of(), "q", "s", false));
      var lease = new FeedApi.ProducerLease(dataset, "q", producer.lease().fenceToken());
      var batch = new FeedAppender.DecodedBatch(rows, rows.schema(), null, keys);
      Runnable append = () -> new FeedAppender(context).appendBatch(lease, 0, batch, null);

      if (concurrentKey.equals("701")) {
        append.run();
        assertThat(cluster.getClient().getDataset(dataset).rowCount()).isEqualTo(2);
      } else {
        assertThatThrownBy(append::run).hasMessageContaining("another spelling");
      }
    }
  }

  @Test
  void commitsManyNewKeysBesideAProducerThatAddsKeys() {
    cluster.runCli("feed", "send", "chain", writeRows("Z:1.0", "Z:2")).requireOutput();
    Path file =
        writeRows(
            IntStream.range(0, 100_000)
                .mapToObj(index -> "O%d:2027-03-19:C:5.0".formatted(index))
                .toArray(String[]::new));

    var send = CompletableFuture.supplyAsync(() -> cluster.runCli("feed", "send", "chain", file));
    int keyCount = 0;
    try (var producer = cluster.getClient().openProducer("chain", "other")) {
      while (!send.isDone()) {
        String key = "P:%d.0".formatted(keyCount++);
        var _ =
            producer.appendBatch(
                new RecordBatchBuilder(Schema.of())
                    .addRow(key, Times.parse("2024-01-02T00:00:00Z"), 1, 0, false)
                    .build());
        producer.flush();
        LockSupport.parkNanos(50_000_000);
      }
    }

    send.join().requireOutput();
    assertThat(cluster.getClient().getDataset("chain").rowCount()).isEqualTo(100_002 + keyCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addsKeysOfTheStoredStyleWithoutAConflict(boolean isUpgraded) {
    String dataset = "styled_" + isUpgraded;
    var catalog = new CatalogClient(cluster.getContext());
    cluster.runCli("feed", "send", dataset, writeRows("A:152.5")).requireOutput();
    cluster.runCli("feed", "send", dataset, writeRows("A:150.0")).requireOutput();
    if (isUpgraded) {
      catalog.putEntry("key-spelling", dataset, Codec.encode(true), RegistryEntry.ANY_VERSION);
      cluster.runCli("feed", "send", dataset, writeRows("A:151.0")).requireOutput();
    }
    long version = catalog.findEntry("key-spelling", dataset).orElseThrow().version();

    cluster.runCli("feed", "send", dataset, writeRows("A:155.0", "B:7.5")).requireOutput();

    assertThat(catalog.findEntry("key-spelling", dataset).orElseThrow().version())
        .isEqualTo(version);
    assertRefused(cluster.runCli("feed", "send", dataset, writeRows("A:155")), "A:155.0");
    cluster.runCli("feed", "send", dataset, writeRows("A:160")).requireOutput();
    assertRefused(cluster.runCli("feed", "send", dataset, writeRows("A:160.0")), "A:160");
  }

  @Test
  void comparesTheKeysOfADatasetFromAnEarlierRelease() {
    cluster.runCli("import", "earlier", writeRows("700.0")).requireOutput();
    new CatalogClient(cluster.getContext())
        .call(new CatalogCommand.DeleteEntry("key-spelling", "earlier"));

    cluster.runCli("import", "earlier", writeRows("5")).requireOutput();
    assertRefused(cluster.runCli("import", "earlier", writeRows("700")), "700.0");
  }

  @ParameterizedTest
  @CsvSource({"id, 5.0, 5, 1.0E7", "expiry, 2024-06-21T00:00:00, 2024-06-21, 2024-03-15T00:00:00"})
  void typedKeyNeedsNoTypeIfTheDatasetHasItsSpelling(
      String column, String typedKey, String textKey, String expectedKey) {
    cluster.runCli("import", "typed_" + column, writeRows(typedKey)).requireOutput();
    cluster.runCli("import", "text_" + column, writeRows(textKey)).requireOutput();

    importParquet("typed_" + column, column).requireOutput();

    assertThat(
            cluster
                .runCli(
                    "dataset",
                    "export",
                    "typed_" + column,
                    "--snapshot",
                    sealDataset("typed_" + column))
                .requireOutput())
        .contains(expectedKey + ",");
    assertThat(importParquet("text_" + column, column).stderr()).contains("--type COLUMN=");
  }

  private static String sealDataset(String dataset) {
    return cluster.runCli("snapshot", "seal", dataset).requireOutput().strip();
  }

  private static CliResult importParquet(String dataset, String keyColumn) {
    return cluster.runCli(
        "import", dataset, PARQUET_FILE, "--key", keyColumn, "--columns=rate", "--repeats=records");
  }

  private static void assertRefused(CliResult result, String otherKey) {
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains("another spelling of the key '%s'".formatted(otherKey));
  }

  /** Each file has its own event time. */
  private static Path writeRows(String... keys) {
    var text = new StringBuilder("symbol,event_time,known_time,record_id,rate\n");
    Instant time = Instant.parse("2024-01-02T00:00:00Z").plusSeconds(++fileCount);
    for (String key : keys) {
      text.append("%s,%s,%s,0,1\n".formatted(key, time, time));
    }
    return cluster.writeFile("rows-" + fileCount + ".csv", text.toString());
  }
}
