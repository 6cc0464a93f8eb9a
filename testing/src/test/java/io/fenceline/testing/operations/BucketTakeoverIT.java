package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.ClientConfig;
import io.fenceline.core.Codec;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.tier.OwnerState;
import io.fenceline.protocol.tier.TierQuery;
import io.fenceline.protocol.tier.TierState;
import io.fenceline.testing.bucket.TestBucket;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses a deletion delay of 7 days. Only the bucket's clock is advanced. */
class BucketTakeoverIT {
  private static final String PREFIX = "takeover";
  private static final long SEVEN_DAYS_SECONDS = Duration.ofDays(7).toSeconds();

  @AutoClose private final TestBucket bucket = TestBucket.start();
  @AutoClose private TestCluster cluster;
  @TempDir private Path images;
  private TieredCluster tier;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = TestCluster.builder().coordinators(1).stores(1).workers(1).gateShards(1).create();
    cluster
        .getDirectory()
        .writeTierSettings(
            bucket.createSettings(PREFIX, Duration.ofSeconds(1), SEVEN_DAYS_SECONDS));
    cluster.startAllNodes();
    tier = new TieredCluster(cluster, bucket, PREFIX);
  }

  @Test
  void originalReclaimsObjectsThatItsImageHasRetired() throws IOException {
    sendTicks();
    cluster.runCli("snapshot", "seal", "ticks").requireOutput();
    String ticks = tier.exportDataset("ticks").requireOutput();
    awaitMoves();
    DiskImage original = captureDisks("original");
    Set<String> originalKeys = listKeys();

    // An exact image starts first, retires the original's objects, and writes its own.
    cluster.startAllNodes();
    cluster.runCli("dataset", "compact", "ticks").requireOutput();
    tier.importPrices("staging", 10);
    awaitMoves();
    waitUntil(() -> countCommittedObjects() < listKeys().size() || !hasKeys(originalKeys));
    advanceBucketClock(Duration.ZERO);
    advanceBucketClock(Duration.ofDays(7).minusHours(1));
    assertThat(listKeys()).containsAll(originalKeys);
    DiskImage image = captureDisks("image");
    Set<String> imageKeys = new HashSet<>(listKeys());
    imageKeys.removeAll(originalKeys);

    original.restoreDisks();
    assertThatThrownBy(cluster::startAllNodes).hasMessageContaining("cluster reclaim-bucket");
    awaitAlert("a copy of this cluster used it", 1);
    assertThat(reclaimBucket().stderr()).contains("0 of them are missing");
    cluster.startAllNodes();

    assertThat(tier.exportDataset("ticks").requireOutput()).isEqualTo(ticks);
    String later = tier.importPrices("later", 10);
    awaitMoves();
    assertThat(cluster.getNode("store-1").getLogFile())
        .content()
        .doesNotContain("committed content");
    assertThat(reclaimBucket().stderr()).contains("already owns");

    // The image's deletions are due now. Its own objects and the alert stay for 7 more days.
    advanceBucketClock(Duration.ofDays(13));
    awaitAlert("this cluster took it over", 0);
    assertThat(listKeys()).containsAll(originalKeys).containsAll(imageKeys);
    DiskImage reclaimed = captureDisks("reclaimed");
    image.restoreDisks();
    assertThatThrownBy(cluster::startAllNodes).hasMessageContaining("is superseded");

    reclaimed.restoreDisks();
    cluster.startAllNodes();
    advanceBucketClock(Duration.ofDays(15));
    tier.awaitAllMoved();
    assertThat(listKeys()).doesNotContainAnyElementsOf(imageKeys);
    waitUntil(() -> readMetrics().contains("fenceline_object_store_owner_changed 0.0"));
    assertThat(cluster.getClient().getClusterStatus().warnings())
        .noneMatch(warning -> warning.contains("owner"));
    assertThat(tier.exportDataset("ticks").requireOutput()).isEqualTo(ticks);
    assertThat(tier.exportDataset("later").requireOutput()).isEqualTo(later);

    // The image comes too late. Its forced takeover restarts the delay of its old deletions.
    cluster.killAllNodes();
    Set<String> finalKeys = listKeys();
    image.restoreDisks();
    assertThatThrownBy(cluster::startAllNodes).hasMessageContaining("is superseded");
    assertThat(reclaimBucket().stderr()).contains("INVALID_STATE", "--accept-data-loss");
    awaitAlert("a copy of this cluster used it", 1);
    reclaimBucket("--accept-data-loss").requireOutput();
    cluster.startAllNodes();
    advanceBucketClock(Duration.ofDays(15));
    assertThat(listKeys()).containsAll(finalKeys);
  }

  @Test
  void runningClusterReclaimsItsBucketAtQuota() {
    tier.importPrices("earlier", 10);
    awaitMoves();
    advanceBucketClock(Duration.ZERO);
    // The marker of a copy whose clock is decades ahead.
    bucket.writeObject(
        PREFIX + "/owners/catalog-" + fetchOwnerState().namespace(),
        (Long.MAX_VALUE / 2 + " 0 0\n").repeat(2).getBytes(StandardCharsets.US_ASCII));
    awaitAlert("a copy of this cluster used it", 1);
    bucket.getProxy().setAtQuota(true);

    reclaimBucket().requireOutput();

    bucket.getProxy().setAtQuota(false);
    tier.importPrices("later", 10);
    awaitMoves();
    awaitAlert("this cluster took it over", 0);
  }

  @Test
  void deletedMarkersRaiseTheAlert() {
    tier.importPrices("prices", 10);
    awaitMoves();
    advanceBucketClock(Duration.ZERO);
    assertThat(readMetrics()).contains("fenceline_object_store_owner_changed 0.0");

    bucket.listObjects(PREFIX + "/owners/").keySet().forEach(bucket::deleteObject);

    awaitAlert("this cluster took it over", 0);
  }

  @Test
  void deletesNothingUnderTheDefaultOfRelease060() throws IOException {
    cluster.killAllNodes();
    Path file = cluster.getDirectory().path().resolve("object-store.json");
    var settings = Codec.getJsonMapper().readTree(Files.readString(file)).asObject();
    settings.remove("is_deletion_requested");
    Files.writeString(file, settings.toString());
    cluster.startAllNodes();
    sendTicks();
    Set<String> keys = listKeys();

    cluster.runCli("dataset", "compact", "ticks").requireOutput();
    awaitMoves();
    waitUntil(() -> countCommittedObjects() < listKeys().size());
    advanceBucketClock(Duration.ZERO);
    advanceBucketClock(Duration.ofDays(400));

    assertThat(listKeys()).containsAll(keys);
  }

  /** Each of three batches moves in an object of its own. */
  private void sendTicks() {
    for (int price = 0; price < 3; price++) {
      String rows = "symbol,event_time,price\nA,%s,%d\n".formatted(Instant.now(), price);
      cluster
          .runCli(
              "feed", "send", "ticks", cluster.writeFile("ticks.csv", rows), "--repeats=records")
          .requireOutput();
      awaitMoves();
    }
  }

  private DiskImage captureDisks(String name) throws IOException {
    return DiskImage.capture(cluster, cluster.listNodes(), images.resolve(name));
  }

  private CliResult reclaimBucket(String... options) {
    var arguments =
        new ArrayList<Object>(
            List.of("cluster", "reclaim-bucket", "--dir", cluster.getDirectory().path()));
    Collections.addAll(arguments, options);
    return cluster.runCli(arguments.toArray());
  }

  /** Returns once a whole collection has seen the new time. Each ends with a new owner token. */
  private void advanceBucketClock(Duration offset) {
    bucket.getProxy().setClockOffset(offset);
    for (int count = 0; count < 3; count++) {
      long token = fetchOwnerState().token();
      waitUntil(() -> fetchOwnerState().token() != token);
    }
  }

  private OwnerState fetchOwnerState() {
    return cluster.getContext().getGroupClient().call(new TierQuery.GetOwnerState(GroupId.CATALOG));
  }

  private void awaitMoves() {
    waitUntil(() -> tier.sumStoreMetric("blob_count") == 0);
  }

  private long countCommittedObjects() {
    return tier.listStates().stream().mapToLong(TierState::objectCount).sum();
  }

  private Set<String> listKeys() {
    return tier.listObjects().keySet();
  }

  private boolean hasKeys(Set<String> keys) {
    return listKeys().containsAll(keys);
  }

  private void awaitAlert(String expectedWarning, int expectedSuperseded) {
    await()
        .atMost(TieredCluster.TIMEOUT)
        .untilAsserted(() ->
            assertThat(cluster.runCli("cluster", "status").stderr())
                .contains("The bucket's owner has changed: " + expectedWarning));
    assertThat(readMetrics())
        .contains(
            "fenceline_object_store_owner_changed 1.0",
            "fenceline_object_store_superseded " + (double) expectedSuperseded);
  }

  private List<String> readMetrics() {
    ClientConfig config = ClientConfig.read(cluster.getDirectory().getClientConfigFile());
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(config.gateways().getFirst() + "/v1/metrics"))
            .header("Authorization", "Bearer " + config.token())
            .build();
    try (var client = HttpClient.newHttpClient()) {
      return client
          .sendAsync(request, HttpResponse.BodyHandlers.ofString())
          .join()
          .body()
          .lines()
          .toList();
    }
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(TieredCluster.TIMEOUT).until(condition);
  }
}
