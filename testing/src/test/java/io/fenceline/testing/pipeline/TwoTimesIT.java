package io.fenceline.testing.pipeline;

import static io.fenceline.testing.pipeline.Pipelines.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.datasets.DatasetApi;
import io.fenceline.client.extensions.ExtensionApi;
import io.fenceline.client.results.ParquetApi;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Deliveries into an open dataset, read as they arrived and as their source stated them. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TwoTimesIT {
  @AutoClose private static TestCluster cluster;
  private static Pipelines pipelines;
  private static FencelineClient client;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).stores(1).workers(1).gateways(1).start();
    pipelines = new Pipelines(cluster);
    client = cluster.getClient();
  }

  @AfterEach
  void cancelRuns() {
    pipelines.listRunningRuns().forEach(run -> client.cancelRun(run.runId()));
  }

  @Test
  void streamSeesEachDeliveryOnArrivalAndABacktestAtItsKnownTime() {
    openHistory("vendor");
    String text = "input vendor\nbar 100ms\noutput x = latest(vendor.price, 36500d)";
    Instant from = Instant.now();
    Run stream = pipelines.startStream(text, from);
    awaitRow(stream, "A,1.0");

    assertThat(importRevisions("vendor", 4, 3)).contains("they are visible from", "as stated");
    awaitRow(stream, "A,4.0");
    importRevisions("vendor", 2);
    cluster.restartNode(cluster.listNodes(NodeRole.COORDINATOR).getFirst());
    importRevisions("vendor", 5);
    awaitRow(stream, "A,5.0");
    assertThat(cluster.runCli("dataset", "close", "vendor").stderr())
        .contains(stream.runId(), "--stop-streams");
    cluster.runCli("dataset", "close", "vendor", "--stop-streams").requireOutput();

    Run stopped = client.awaitRun(stream.runId());
    assertThat(stopped.stoppedBy()).isEqualTo("admin");
    assertThat(pipelines.readRows(stream.runId()).stream().distinct())
        .containsExactly("A,1.0", "A,4.0", "A,5.0");
    cluster.runCli("snapshot", "seal", "vendor").requireOutput();
    assertThat(client.getDataset("vendor").sealedFrontier()).isEqualTo(getDay(5));
    for (boolean isCompacted : List.of(false, true)) {
      if (isCompacted) {
        cluster.runCli("dataset", "compact", "vendor").requireOutput();
      }
      cluster.runCli("results", "verify", stream.runId()).requireOutput();
      client.runFlow(
          RunRequest.builder(text)
              .setMode(Run.Mode.REPLAY)
              .setFrom(from)
              .setTo(stopped.publishedThrough())
              .build());
      for (Run.Mode mode : List.of(Run.Mode.BATCH, Run.Mode.REPLAY)) {
        Run backtest =
            client.runFlow(
                RunRequest.builder(formatStatedFlow("vendor"))
                    .setMode(mode)
                    .setRecompute(true)
                    .build());
        assertThat(pipelines.readRows(backtest.runId()))
            .containsExactly("A,1.0", "A,2.0", "A,3.0", "A,4.0", "A,5.0");
      }
      assertThat(readPrices("vendor", getDay(3))).containsExactly("1");
      assertThat(readPrices("vendor", getDay(3), "--as-stated")).containsExactly("3");
      assertThat(readPrices("vendor", client.getDataset("vendor").frontier())).containsExactly("5");
    }
    assertThat(
            cluster
                .runCli("results", "explain", "vendor@latest", "--window", getDay(2), "--key", "A")
                .requireOutput())
        .contains("2024-01-02T00:00:00Z");
    cluster.runCli("results", "drift", "vendor@latest").requireOutput();
  }

  @Test
  void sealedKnownTimesNeedABackfill() {
    openHistory("sealed");
    importRevisions("sealed", 3);
    cluster.runCli("snapshot", "seal", "sealed").requireOutput();

    assertThatThrownBy(() -> importRevisions("sealed", 2)).hasMessageContaining("--backfill");
    pipelines.importRows("sealed", List.of(formatRevision(2)), "--backfill");

    assertThat(readPrices("sealed", getDay(3))).containsExactly("2");
    assertThat(readPrices("sealed", client.getDataset("sealed").frontier())).containsExactly("3");
    assertThat(
            cluster
                .runCli("dataset", "read", "sealed", "--as-of", getDay(4), "--as-stated")
                .stderr())
        .contains("beyond the sealed frontier");
  }

  @Test
  void exportHasBothTimesAndImportsAsTheSameVersions() {
    openHistory("exported");
    importRevisions("exported", 3);
    importRevisions("exported", 2);
    cluster.runCli("snapshot", "seal", "exported").requireOutput();

    for (String format : List.of("csv", "parquet")) {
      Path file = cluster.writeFile("export." + format, "");
      cluster.runCli("dataset", "export", "exported", "-o", file).requireOutput();
      assertThat(
              cluster
                  .runCli("import", "exported", file, "--json")
                  .requireJson()
                  .path("skipped_row_count")
                  .asInt())
          .isEqualTo(3);
      assertThat(cluster.runCli("import", format, file).stderr()).contains("--known-time");
      cluster.runCli("import", format, file, "--known-time=known_time").requireOutput();
      cluster.runCli("snapshot", "seal", format).requireOutput();
      assertThat(client.getDataset(format).columns())
          .isEqualTo(client.getDataset("exported").columns());
      assertThat(readPrices(format, getDay(2))).containsExactly("2");
    }
    assertThat(
            cluster.runCli("dataset", "history", "exported", "--key", "A").requireOutput().lines())
        .hasSize(4)
        .startsWith("symbol,event_time,known_time,record_id,deleted,visible_time,price");
    var request = ParquetApi.DatasetUrlRequest.of("exported", getDay(2));
    assertThat(client.createParquetUrl(request.withAsStated(true)))
        .isNotEqualTo(client.createParquetUrl(request));
  }

  @Test
  void valueColumnNamedVisibleTimeSurvivesAnExport() {
    Path rows =
        cluster.writeFile(
            "named.csv", "symbol,event_time,known_time,visible_time\n" + formatRevision(1));
    cluster.runCli("import", "named", rows).requireOutput();
    cluster.runCli("snapshot", "seal", "named").requireOutput();

    String export = cluster.runCli("dataset", "export", "named").requireOutput();
    cluster.runCli("import", "named_copy", cluster.writeFile("copy.csv", export)).requireOutput();

    assertThat(client.getDataset("named_copy").columns())
        .isEqualTo(client.getDataset("named").columns());
  }

  @Test
  void chainAsStatedFollowsSealsButCannotRunLiveOrOutlastARevert() {
    openHistory("chained");
    String firstSnapshot = cluster.runCli("snapshot", "seal", "chained").requireOutput();
    pipelines.runFlow(formatStatedFlow("chained"));
    String reader = "input \"chained@1\" as up\nbar 1d\noutput y = 10 * last(up.x)";
    Run onSeal = client.submitRun(RunRequest.builder(reader).setOnSeal(true).build());

    importRevisions("chained", 2);
    cluster.runCli("snapshot", "seal", "chained").requireOutput();
    awaitRow(onSeal, "A,20.0");
    client.cancelRun(onSeal.runId());
    assertThatThrownBy(() -> pipelines.startStream(reader, null))
        .hasMessageContainingAll("[chained] as stated", "--on-seal");
    pipelines.assertRefused(reader.replace("as up", "as up as stated"), "only a dataset");

    importRevisions("chained", 3);
    cluster.runCli("dataset", "compact", "chained").requireOutput();
    cluster.runCli("snapshot", "seal", "chained").requireOutput();
    client.revertDataset(DatasetApi.RevertRequest.of("chained", firstSnapshot));
    assertThat(client.getDataset("chained").isLive()).isFalse();
    assertThat(client.getDataset("chained").sealedFrontier()).isEqualTo(getDay(1));
    assertThatThrownBy(() -> client.runFlow(RunRequest.builder(reader).setTo(getDay(3)).build()))
        .hasMessageContaining("a revert has undone");
  }

  @Test
  void olderVersionOfAnOpenModelNeverReplacesANewerOne() {
    addModel(1);
    client.openDataset("ranker");
    addModel(3);
    addModel(2);
    addModel(2);

    Instant frontier = client.getDataset("ranker").frontier();
    assertThat(client.getDataset("ranker").rowCount()).isEqualTo(3);
    assertThat(cluster.runCli("dataset", "read", "ranker", "--as-of", frontier).requireOutput())
        .contains(getDay(3).toString())
        .doesNotContain(getDay(2).toString());
  }

  private static void addModel(int day) {
    client.addModel(
        ExtensionApi.AddModelRequest.of("ranker").withKnownInstant(getDay(day)),
        cluster.writeFile("model.txt", ModelRangeIT.MODEL.replace("0 7", "0 " + day)));
  }

  private static String formatStatedFlow(String dataset) {
    return "flow %1$s\ninput %1$s as stated\nbar 1d\noutput x = latest(%1$s.price, 36500d)"
        .formatted(dataset);
  }

  private static void openHistory(String dataset) {
    pipelines.importRows(dataset, List.of(formatRevision(1)), "--repeats=revisions");
    cluster.runCli("snapshot", "seal", dataset).requireOutput();
    client.openDataset(dataset);
  }

  /** Imports revisions of one record, whose prices are the days on which they were known. */
  private static String importRevisions(String dataset, Integer... days) {
    return pipelines.importRows(dataset, Stream.of(days).map(TwoTimesIT::formatRevision).toList());
  }

  private static String formatRevision(int day) {
    return "A,%s,%s,%d".formatted(getDay(1), getDay(day), day);
  }

  private static Instant getDay(int day) {
    return Instant.parse("2024-01-%02dT00:00:00Z".formatted(day));
  }

  private static List<String> readPrices(String dataset, Instant asOf, String... options) {
    Stream<Object> arguments = Stream.of("dataset", "read", dataset, "--as-of", asOf);
    return cluster
        .runCli(Stream.concat(arguments, Stream.of(options)).toArray())
        .requireOutput()
        .lines()
        .skip(1)
        .map(line -> line.substring(line.lastIndexOf(',') + 1))
        .toList();
  }

  private static void awaitRow(Run run, String expected) {
    waitUntil(() -> {
      client.getRun(run.runId()).checkNotFailed();
      return pipelines.readRows(run.runId()).contains(expected);
    });
  }
}
