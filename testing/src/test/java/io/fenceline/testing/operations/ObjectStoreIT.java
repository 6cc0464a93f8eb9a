package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.cluster.GroupClient;
import io.fenceline.core.GroupId;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.tier.TierQuery;
import io.fenceline.protocol.tier.TierState;
import io.fenceline.store.tier.BucketCredentials;
import io.fenceline.testing.bucket.BucketProxy;
import io.fenceline.testing.bucket.BucketProxy.Fault;
import io.fenceline.testing.bucket.TestBucket;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectStoreIT {
  private static final Duration SOON = Duration.ofSeconds(1);

  @AutoClose private static final TestBucket BUCKET = TestBucket.start();

  private final RecordedHistory history = new RecordedHistory();

  @Test
  void servesRunsReadsAndBackupsWithoutLocalCopies(@TempDir Path backup) throws IOException {
    Map<String, Long> originalObjects;
    try (var tier = TieredCluster.start(createSmallCluster().create(), BUCKET, "shared", SOON)) {
      TestCluster cluster = tier.cluster();
      history.publishNextDay(cluster);
      tier.importPrices("wide", 50_000);

      Path flow =
          cluster.writeFile(
              "wide.flow",
              "flow wide\ninput wide\nbar 1m\noutput price = latest(wide.price, 1d) * bar_index()");
      String runId =
          cluster
              .runCli("run", flow, "--to=2024-01-01T05:00Z", "--json")
              .requireJson()
              .get("run_id")
              .asString();
      String results = cluster.runCli("results", "get", runId).requireOutput();
      tier.awaitAllMoved();
      for (NodeRole role : List.of(NodeRole.STORE, NodeRole.WORKER, NodeRole.GATEWAY)) {
        cluster.listNodes(role).forEach(cluster::wipeNode);
      }
      cluster.killAllNodes();
      cluster.startAllNodes();

      List<String> lastWindows = listRows(cluster, runId, "--from=2024-01-01T04:58Z");
      assertThat(lastWindows).hasSize(2_000).allMatch(results::contains);
      // Of 2.4 MB. The size of the last blob depends on timing, and one under 256 KiB is read
      // whole.
      assertThat(tier.sumStoreMetric("object_store_read_bytes")).isBetween(16_000L, 300_000L);
      assertThat(listRows(cluster, runId, "--key=K7")).hasSize(301).allMatch(results::contains);
      assertThat(cluster.runCli("results", "get", runId).requireOutput()).isEqualTo(results);
      assertThat(cluster.runCli("cluster", "status").requireOutput())
          .containsPattern("in the object store +\\d.* MiB in \\d+ objects");
      cluster.runCli("results", "verify", runId).requireOutput();
      history.verifyAndExtend(cluster);
      tier.awaitAllMoved();
      cluster
          .runCli("cluster", "backup", backup, "--dir", cluster.getDirectory().path())
          .requireOutput();
      originalObjects = tier.listObjects();
      cluster.killAllNodes();
      assertHasNoCredentials(cluster.getDirectory().path());
    }
    originalObjects.keySet().forEach(key -> BUCKET.writeObject(key, new byte[1]));

    try (TestCluster restored = createSmallCluster().create()) {
      List<Object> arguments =
          new ArrayList<>(
              List.of(
                  "cluster",
                  "restore",
                  backup,
                  "--dir",
                  restored.getDirectory().path(),
                  "--move-after=1s",
                  "--delete-after=1s"));
      arguments.addAll(BUCKET.listCliOptions("shared"));
      restored.runCli(arguments.toArray()).requireOutput();
      NodeProcess store = restored.getNode("store-1");
      await()
          .atMost(TieredCluster.TIMEOUT)
          .until(() -> restored.readMetric(store, "blob_count") == 0);

      history.verifyAndExtend(restored);
      // A wrong deletion would follow two listings and the deletion delay.
      await()
          .during(Duration.ofSeconds(5))
          .atMost(TieredCluster.TIMEOUT)
          .untilAsserted(() ->
              assertThat(BUCKET.listObjects("shared/"))
                  .containsKeys(originalObjects.keySet().toArray(String[]::new)));
    }
  }

  @Test
  void fullStoreMovesResultsBeforeTheSegmentThatALateRowNeeds() throws IOException {
    TestCluster cluster = createSmallCluster().gateShards(1).create();
    ClusterDirectory directory = cluster.getDirectory();
    directory.writeTopology(directory.readTopology().withStoreCapacity(8_000_000L));
    try (var tier = TieredCluster.start(cluster, BUCKET, "inputs", Duration.ofDays(7))) {
      tier.importPrices("wide", 40_000);
      Path flow =
          cluster.writeFile(
              "wide.flow",
              "flow wide\ninput wide\nbar 1m\noutput price = latest(wide.price, 5d) * bar_index()");
      for (int hour = 0; hour < 16; hour += 2) {
        Instant start = Instant.parse("2024-01-01T00:00:00Z").plus(Duration.ofHours(hour));
        cluster
            .runCli("run", flow, "--from=" + start, "--to=" + start.plus(Duration.ofHours(2)))
            .requireOutput();
      }
      await()
          .atMost(TieredCluster.TIMEOUT)
          .until(() -> tier.listStates().getLast().objectCount() > 0);

      BUCKET.getProxy().setFault(BucketProxy.Fault.DOWN);
      try {
        Path row =
            cluster.writeFile(
                "late.csv", "symbol,event_time,record_id,size\nK1,2024-01-01T00:00Z,777777,1.5\n");
        assertThat(tier.listStates().getFirst().objectCount()).isZero();
        cluster.runCli("feed", "send", "wide", row).requireOutput();
      } finally {
        BUCKET.getProxy().setFault(BucketProxy.Fault.NONE);
      }
    }
  }

  @Test
  void feedChecksLateRowsAgainstMovedSegmentsWhileTheBucketIsDown() throws IOException {
    try (var tier =
        TieredCluster.start(
            createSmallCluster().stores(3).gateShards(1).create(), BUCKET, "feed", SOON)) {
      TestCluster cluster = tier.cluster();
      Path file =
          cluster.writeFile(
              "history.csv",
              """
              symbol,event_time,record_id,price,venue
              1.50,2024-01-01T12:00Z,1,1.5,X
              1.50,2024-01-02T12:00Z,2,1.5,
              1.50,2024-01-04T12:00Z,4,1.5,X
              """);
      cluster.runCli("import", "trades", file, "--known-delay=0s").requireOutput();
      tier.awaitAllMoved();
      // The files outlast a restart, and a damaged one is passed over.
      cluster.killAllNodes();
      for (String name : List.of("store-1", "store-2")) {
        Path directory = cluster.getNode(name).getDataDirectory().resolve("record-indexes");
        for (File index : FileUtils.listFiles(directory.toFile(), null, false)) {
          Files.write(index.toPath(), new byte[(int) index.length()]);
        }
      }
      cluster.startAllNodes();

      BUCKET.getProxy().setFault(Fault.DOWN);
      try {
        Function<String, CliResult> sender =
            rows ->
                cluster.runCli(
                    "feed",
                    "send",
                    "trades",
                    cluster.writeFile("late.csv", rows),
                    "--repeats=revisions");
        String header = "symbol,event_time,record_id,price\n";
        sender.apply(header + "1.50,2024-01-03T12:00Z,3,2.5\n").requireOutput();
        sender.apply(header + "1.50,2024-01-02T12:00Z,2,2.5\n").requireOutput();
        assertThat(sender.apply(header + "1.50,2024-01-01T12:00Z,1,2.5\n").stderr())
            .contains("omits its column 'venue'");
        header = "symbol,event_time,price,venue\n";
        sender.apply(header + "2.250,2024-01-03T12:00Z,2.5,X\n").requireOutput();
        assertThat(sender.apply(header + "1.50,2024-01-04T12:00Z,2.5,X\n").stderr())
            .contains("has no record id");
        assertThat(sender.apply(header + "1.500,2024-01-05T12:00Z,2.5,X\n").stderr())
            .contains("INVALID_INPUT", "'1.50'");
      } finally {
        BUCKET.getProxy().setFault(Fault.NONE);
      }
    }
  }

  @Test
  void takesSeveralTimesItsCapacityAndDrainsAStore() throws IOException {
    TestCluster cluster = createSmallCluster().stores(4).create();
    ClusterDirectory directory = cluster.getDirectory();
    directory.writeTopology(directory.readTopology().withStoreCapacity(6_000_000L));
    try (var tier = TieredCluster.start(cluster, BUCKET, "pressure", Duration.ofDays(7))) {
      tier.importPrices("wide", 1_000);

      Path flow =
          cluster.writeFile(
              "wide.flow",
              "flow wide\ninput wide\nbar 1m\noutput price = latest(wide.price, 5d) * bar_index()");
      List<String> runIds = new ArrayList<>();
      for (int hour = 0; hour < 72; hour += 4) {
        Instant start = Instant.parse("2024-01-01T00:00:00Z").plus(Duration.ofHours(hour));
        runIds.add(
            cluster
                .runCli(
                    "run",
                    flow,
                    "--from=" + start,
                    "--to=" + start.plus(Duration.ofHours(4)),
                    "--json")
                .requireJson()
                .get("run_id")
                .asString());
      }

      assertThat(tier.listStates().stream().mapToLong(TierState::blobByteCount).sum())
          .isGreaterThan(20_000_000);
      assertThat(tier.sumStoreMetric("blob_count")).isPositive();
      cluster.runCli("cluster", "drain", "store-1").requireOutput();
      cluster.wipeNode(cluster.getNode("store-1"));
      for (String runId : List.of(runIds.getFirst(), runIds.getLast())) {
        cluster.runCli("results", "verify", runId).requireOutput();
      }
    }
  }

  /** A survivor that lacks the group's first move does not know the objects' namespace either. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversBlobsWhoseMoveAForcedRecoveryHasLost(boolean isFirstMove) throws IOException {
    try (var tier =
        TieredCluster.start(
            createSmallCluster().coordinators(3).create(),
            BUCKET,
            "recovery-" + isFirstMove,
            isFirstMove ? Duration.ofDays(7) : SOON)) {
      TestCluster cluster = tier.cluster();
      if (!isFirstMove) {
        history.publishNextDay(cluster);
        tier.awaitAllMoved();
      }
      BUCKET.getProxy().setFault(Fault.DOWN);
      String expected = tier.importPrices("later", 10);
      NodeProcess survivor = cluster.getNode("coordinator-3");
      cluster.restartNode(survivor);
      await()
          .atMost(TieredCluster.TIMEOUT)
          .until(() -> cluster.readMetric(survivor, "recovering_group_count") == 0);
      survivor.kill();
      BUCKET.getProxy().setFault(Fault.NONE);
      NodeProcess store = cluster.getNode("store-1");
      if (isFirstMove) {
        cluster.getDirectory().writeTierSettings(BUCKET.createSettings(tier.prefix(), SOON));
        cluster.restartNode(store);
      }
      tier.awaitAllMoved();
      cluster.wipeNode(store);
      cluster.startNode(store);
      // The new store learns the namespace with this move at the latest.
      tier.importPrices("lost", 10);
      tier.awaitAllMoved();
      if (!isFirstMove) {
        // The lost objects follow 6 pages of keys, which routine collection lists in 3 minutes.
        Path keyDirectory = Path.of(Collections.min(tier.listObjects().keySet())).getParent();
        IntStream.range(0, 6_000)
            .parallel()
            .forEach(index -> BUCKET.writeObject(keyDirectory + "/0-" + index, new byte[0]));
        cluster.wipeNode(store);
        cluster
            .getDirectory()
            .writeTierSettings(BUCKET.createSettings(tier.prefix(), Duration.ofDays(7)));
        cluster.startNode(store);
      }
      cluster.getNode("coordinator-1").kill();
      cluster.getNode("coordinator-2").kill();
      cluster.getLauncher().startNodes(List.of(survivor));

      await()
          .atMost(TieredCluster.TIMEOUT)
          .untilAsserted(() ->
              cluster
                  .runCli(
                      "cluster",
                      "recover",
                      "--dir",
                      cluster.getDirectory().path(),
                      "--accept-data-loss")
                  .requireOutput());

      await()
          .atMost(TieredCluster.TIMEOUT)
          .untilAsserted(
              () -> assertThat(tier.exportDataset("later").requireOutput()).isEqualTo(expected));
    }
  }

  @Test
  void onlyStoreWithTheBucketIsNotSafeToStop() throws IOException {
    try (TestCluster cluster = createSmallCluster().stores(3).start()) {
      cluster.getDirectory().writeTierSettings(BUCKET.createSettings("reader", SOON));
      cluster.restartNode(cluster.getNode("store-1"));

      assertThat(cluster.runCli("cluster", "check-stop", "store-1").stderr())
          .contains("No other store that is up can read the object store");
      await()
          .atMost(TieredCluster.TIMEOUT)
          .until(() -> cluster.runCli("cluster", "check-stop", "store-2").exitCode() == 0);
    }
  }

  @Test
  void drainsStoreWithTheBucketOnlyOnceAnotherHasIt() throws IOException {
    try (TestCluster cluster = createSmallCluster().stores(4).start()) {
      cluster.getDirectory().writeTierSettings(BUCKET.createSettings("drained", SOON));
      cluster.restartNode(cluster.getNode("store-1"));

      assertThat(cluster.runCli("cluster", "drain", "store-1").stderr())
          .contains("can read the object store");

      cluster.restartNode(cluster.getNode("store-2"));
      cluster.runCli("cluster", "drain", "store-1").requireOutput();
    }
  }

  @Test
  void reportsTruncatedObjectAsCorrupt() throws IOException {
    try (var tier = TieredCluster.start(createSmallCluster().create(), BUCKET, "short", SOON)) {
      tier.importPrices("prices", 10);
      tier.awaitAllMoved();
      Map<String, Long> objects = tier.listObjects();

      // The first object ends inside the requested range, and the second before it.
      for (boolean endsInRange : List.of(true, false)) {
        objects.forEach((key, size) ->
            BUCKET.writeObject(key, new byte[endsInRange ? size.intValue() - 1 : 1]));

        assertThat(tier.exportDataset("prices").stderr()).contains("CORRUPT_DATA", "is truncated");
      }
      assertThat(tier.sumStoreMetric("object_store_corrupt_blob_count")).isPositive();
    }
  }

  @Test
  void usesNoServerThatLacksItsObjects() throws IOException {
    try (TestBucket other = TestBucket.start();
        var tier = TieredCluster.start(createSmallCluster().create(), BUCKET, "endpoint", SOON)) {
      TestCluster cluster = tier.cluster();
      tier.importPrices("first", 10);
      tier.awaitAllMoved();
      String unrelatedKey = "endpoint/catalog-other/0000000000000001.pack1";
      other.writeObject(unrelatedKey, new byte[1]);
      List<Object> arguments =
          new ArrayList<>(List.of("cluster", "up", "--dir", cluster.getDirectory().path()));
      arguments.addAll(other.listCliOptions("endpoint"));

      try {
        for (Fault fault : List.of(Fault.NONE, Fault.DOWN)) {
          BUCKET.getProxy().setFault(fault);
          assertThat(cluster.runCli(arguments.toArray()).stderr()).contains("lacks the objects");
        }
      } finally {
        BUCKET.getProxy().setFault(Fault.NONE);
      }

      cluster.getDirectory().writeTierSettings(other.createSettings("endpoint", SOON));
      cluster.restartNode(cluster.getNode("store-1"));
      tier.importPrices("second", 10);
      await()
          .atMost(TieredCluster.TIMEOUT)
          .until(() -> tier.sumStoreMetric("object_store_failing_seconds") > 0);
      assertThat(other.listObjects("endpoint/")).containsOnlyKeys(unrelatedKey);

      cluster.getNode("store-1").kill();
      cluster.getDirectory().writeTierSettings(BUCKET.createSettings("endpoint", SOON));
      tier.listObjects().keySet().forEach(key -> other.writeObject(key, new byte[1]));
      cluster.runCli(arguments.toArray()).requireOutput();
    }
  }

  /** A directory of release 0.4.0 has no claim files. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesToStartCopyOfItsDirectory(boolean hasClaims, @TempDir Path parent)
      throws IOException {
    try (var tier = TieredCluster.start(createSmallCluster().create(), BUCKET, "copied", SOON)) {
      tier.cluster().killAllNodes();
      Path copyDirectory = parent.resolve("copy-" + parent.getFileName());
      FileUtils.copyDirectory(
          tier.cluster().getDirectory().path().toFile(),
          copyDirectory.toFile(),
          file -> hasClaims || !file.getName().startsWith("bucket-"));

      try (TestCluster copy = TestCluster.builder().open(new ClusterDirectory(copyDirectory))) {
        assertThatThrownBy(copy::startAllNodes).hasMessageContaining("is a copy of");
      }
      tier.cluster().startAllNodes();
    }
  }

  @Test
  void refusesCopyOfAllNodesAtTheOriginalPath() throws IOException {
    try (var tier = TieredCluster.start(createSmallCluster().create(), BUCKET, "swapped", SOON)) {
      TestCluster cluster = tier.cluster();
      cluster.killAllNodes();
      Path storeDirectory = cluster.getNode("store-1").getDataDirectory();
      Path nodes = storeDirectory.getParent();
      Path original = Files.move(nodes, nodes.resolveSibling("original"));
      FileUtils.copyDirectory(original.toFile(), nodes.toFile());

      assertThatThrownBy(cluster::startAllNodes).hasMessageContaining("is a copy of");

      cluster.killAllNodes();
      for (Path dataDirectory : List.of(storeDirectory, nodes.resolve("coordinator-1"))) {
        try (var claims = Files.newDirectoryStream(dataDirectory, "bucket-*")) {
          Files.delete(claims.iterator().next());
        }
      }
      cluster.startAllNodes();
    }
  }

  @Test
  void acceptsReplacedDiskOfOnlyStoreAfterBucketWasAdded() throws IOException {
    try (TestCluster cluster = createSmallCluster().start()) {
      NodeProcess store = cluster.getNode("store-1");
      cluster.getDirectory().writeTierSettings(BUCKET.createSettings("added", SOON));
      cluster.restartNode(store);
      var tier = new TieredCluster(cluster, BUCKET, "added");
      String expected = tier.importPrices("prices", 10);
      tier.awaitAllMoved();
      cluster.killAllNodes();
      DiskImage.replaceDisks(List.of(store));

      cluster.startAllNodes();

      assertThat(tier.exportDataset("prices").requireOutput()).isEqualTo(expected);
    }
  }

  @Test
  void bucketAtQuotaLosesDeadObjectsAndSupersedesImages(@TempDir Path images) throws IOException {
    try (var tier = TieredCluster.start(createSmallCluster().create(), BUCKET, "quota", SOON)) {
      TestCluster cluster = tier.cluster();
      for (int price = 0; price < 3; price++) {
        Path rows =
            cluster.writeFile(
                "ticks.csv", "symbol,event_time,price\nA,%s,%d\n".formatted(Instant.now(), price));
        cluster.runCli("feed", "send", "ticks", rows, "--repeats=records").requireOutput();
        tier.awaitAllMoved();
      }
      awaitNewOwnerMarker(cluster);
      int objectCount = tier.listObjects().size();
      var image = DiskImage.capture(cluster, cluster.listNodes(), images.resolve("image"));
      BUCKET.getProxy().setAtQuota(true);
      cluster.startAllNodes();

      cluster.runCli("dataset", "compact", "ticks").requireOutput();

      await().atMost(TieredCluster.TIMEOUT).until(() -> tier.listObjects().size() < objectCount);
      var original = DiskImage.capture(cluster, cluster.listNodes(), images.resolve("original"));
      image.restoreDisks();
      assertThatThrownBy(cluster::startAllNodes).hasMessageContaining("is superseded");
      original.restoreDisks();
      BUCKET.getProxy().setAtQuota(false);
      cluster.startAllNodes();
      awaitNewOwnerMarker(cluster);
    } finally {
      BUCKET.getProxy().setAtQuota(false);
    }
  }

  @Test
  void refusesDiskImageOnceTheOriginalHasRunOn(@TempDir Path images) throws IOException {
    try (var tier = TieredCluster.start(createSmallCluster().create(), BUCKET, "image", SOON)) {
      TestCluster cluster = tier.cluster();
      String earlier = tier.importPrices("earlier", 10);
      tier.awaitAllMoved();
      var image = DiskImage.capture(cluster, cluster.listNodes(), images.resolve("image"));
      cluster.startAllNodes();
      String later = tier.importPrices("later", 10);
      tier.awaitAllMoved();
      awaitNewOwnerMarker(cluster);
      var original = DiskImage.capture(cluster, cluster.listNodes(), images.resolve("original"));

      image.restoreDisks();
      assertThatThrownBy(cluster::startAllNodes).hasMessageContaining("is superseded");
      original.restoreDisks();
      cluster.startAllNodes();
      assertThat(tier.exportDataset("later").requireOutput()).isEqualTo(later);

      image.restoreDisks();
      BUCKET.listObjects("image/owners/").keySet().forEach(BUCKET::deleteObject);
      cluster.startAllNodes();
      assertThat(tier.exportDataset("earlier").requireOutput()).isEqualTo(earlier);
      awaitNewOwnerMarker(cluster);
      original.restoreDisks();
      assertThatThrownBy(cluster::startAllNodes).hasMessageContaining("is superseded");
    }
  }

  /** A token becomes the previous one only after the bucket has had it. */
  private static void awaitNewOwnerMarker(TestCluster cluster) {
    GroupClient groupClient = cluster.getContext().getGroupClient();
    var query = new TierQuery.GetOwnerState(GroupId.CATALOG);
    long token = groupClient.call(query).token();
    await()
        .atMost(TieredCluster.TIMEOUT)
        .until(() -> groupClient.call(query).previousToken() > token);
  }

  /** A restart seals the store's pack, and a threshold of 0 then settles it. */
  @Test
  void settlesPacksUntilTheirBlobsAreDue() throws IOException {
    TestCluster.Builder builder =
        createSmallCluster()
            .extraOptions(
                _ -> new ExtraOptions(List.of("-Dfenceline.store.settlingThreshold=0"), List.of()));
    try (var tier = TieredCluster.start(builder.create(), BUCKET, "settled", Duration.ofDays(1))) {
      TestCluster cluster = tier.cluster();
      NodeProcess store = cluster.getNode("store-1");
      history.publishNextDay(cluster);
      cluster.restartNode(store);
      await()
          .atMost(TieredCluster.TIMEOUT)
          .until(() -> cluster.readMetric(store, "settled_blob_count") > 0);
      history.verifyOutputs(cluster);

      cluster.getDirectory().writeTierSettings(BUCKET.createSettings("settled", SOON));
      cluster.restartNode(store);

      tier.awaitAllMoved();
      assertThat(cluster.readMetric(store, "settled_blob_count")).isZero();
      history.verifyAndExtend(cluster);
    }
  }

  @Test
  void storeWithoutBlobsRefusesOldOrEmptyCoordinators(@TempDir Path oldDisk) throws IOException {
    try (var tier = TieredCluster.start(createSmallCluster().create(), BUCKET, "old", SOON)) {
      TestCluster cluster = tier.cluster();
      NodeProcess coordinator = cluster.getNode("coordinator-1");
      Path historyFile = cluster.getNode("store-1").getDataDirectory().resolve("catalog.history");
      cluster.killAllNodes();
      FileUtils.copyDirectory(coordinator.getDataDirectory().toFile(), oldDisk.toFile());
      cluster.startAllNodes();
      tier.importPrices("prices", 10);
      tier.awaitAllMoved();
      await()
          .atMost(TieredCluster.TIMEOUT)
          .untilAsserted(() -> assertThat(historyFile).content().doesNotEndWith(" 0 0\n"));
      cluster.killAllNodes();
      FileUtils.deleteDirectory(historyFile.resolveSibling("blobs").toFile());

      cluster.wipeNode(coordinator);
      FileUtils.copyDirectory(oldDisk.toFile(), coordinator.getDataDirectory().toFile());
      assertThatThrownBy(cluster::startAllNodes).hasMessageContaining("another history");

      // A store of release 0.4.0 has no history file.
      cluster.killAllNodes();
      FileUtils.listFiles(historyFile.getParent().toFile(), new String[] {"history"}, false)
          .forEach(FileUtils::deleteQuietly);
      cluster.wipeNode(coordinator);
      assertThatThrownBy(cluster::startAllNodes).hasMessageContaining("another history");
    }
  }

  @Test
  void refusesSettingsThatCannotWork(@TempDir Path directory) throws IOException {
    Path wrongKeys =
        Files.writeString(
            directory.resolve("keys"),
            "AWS_ACCESS_KEY_ID=nobody\nAWS_SECRET_ACCESS_KEY=private-text");
    try (TestCluster cluster = createSmallCluster().create()) {
      assertThat(
              cluster
                  .runCli(
                      "cluster", "up", "--dir", cluster.getDirectory().path(), "--move-after=1d")
                  .stderr())
          .contains("add --object-store");
      cluster.getDirectory().writeTierSettings(BUCKET.createSettings("first", SOON));

      Map.of(
              "--s3-credentials=" + wrongKeys,
              "HTTP 403 InvalidAccessKeyId",
              "--s3-credentials=" + directory.resolve("missing"),
              "Cannot read the object store's credentials",
              "--s3-endpoint=http://user:private-text@127.0.0.1",
              "without credentials",
              "--object-store=s3://fenceline/second",
              "cannot change",
              "--move-after=soon",
              "at least 1s",
              "--delete-after=0s",
              "Invalid --delete-after",
              "--local-percent=99",
              "1 to 70")
          .forEach((option, message) ->
              assertThat(
                      cluster
                          .runCli("cluster", "up", "--dir", cluster.getDirectory().path(), option)
                          .stderr())
                  .contains("INVALID_ARGUMENT", message)
                  .doesNotContain("private-text"));
      assertThat(cluster.getDirectory().readTierSettings())
          .isEqualTo(BUCKET.createSettings("first", SOON));
    }
  }

  @Test
  void clusterUpNeedsCredentialsOnlyToStartAStore(@TempDir Path directory) throws IOException {
    Path keys = Files.copy(BUCKET.getCredentialsFile(), directory.resolve("keys"));
    try (TestCluster cluster = createSmallCluster().create()) {
      Path root = cluster.getDirectory().path();
      cluster.getDirectory().writeTierSettings(BUCKET.createSettings("keyless", SOON));
      cluster.runCli("cluster", "up", "--dir", root, "--s3-credentials", keys).requireOutput();
      Files.writeString(keys, "AWS_ACCESS_KEY_ID=other\nAWS_SECRET_ACCESS_KEY=other-secret\n");
      assertThat(cluster.runCli("cluster", "restart", "--dir", root).stderr())
          .contains("INVALID_ARGUMENT", "403", "credentials");
      Files.delete(keys);

      cluster.getNode("worker-1").kill();
      cluster.runCli("cluster", "up", "--dir", root).requireOutput();

      cluster.getNode("store-1").kill();
      assertThat(cluster.runCli("cluster", "up", "--dir", root).stderr())
          .contains("INVALID_ARGUMENT", "credentials");
    }
  }

  @Test
  void restoreNeedsCredentialsOfTheDirectorysBucket(@TempDir Path directory) throws IOException {
    Path backup = directory.resolve("backup");
    try (TestCluster source = createSmallCluster().start()) {
      source
          .runCli("cluster", "backup", backup, "--dir", source.getDirectory().path())
          .requireOutput();
    }
    try (TestCluster cluster = createSmallCluster().create()) {
      Path root = cluster.getDirectory().path();
      Path keys = directory.resolve("keys");
      cluster.getDirectory().writeTierSettings(BUCKET.createSettings("restored", SOON));
      Path settingsFile = root.resolve("object-store.json");
      Files.writeString(
          settingsFile,
          Files.readString(settingsFile)
              .replace(BUCKET.getCredentialsFile().toString(), keys.toString()));

      assertThat(cluster.runCli("cluster", "restore", backup, "--dir", root).stderr())
          .contains("INVALID_ARGUMENT", "credentials");
      assertThat(cluster.listNodes()).noneMatch(NodeProcess::isRunning);

      Files.copy(BUCKET.getCredentialsFile(), keys);
      cluster.runCli("cluster", "restore", backup, "--dir", root).requireOutput();
    }
  }

  private static List<String> listRows(TestCluster cluster, String runId, String option) {
    return cluster.runCli("results", "get", runId, option).requireOutput().lines().skip(1).toList();
  }

  private static TestCluster.Builder createSmallCluster() {
    return TestCluster.builder().coordinators(1).stores(1).workers(1);
  }

  private static void assertHasNoCredentials(Path directory) throws IOException {
    BucketCredentials keys = BucketCredentials.read(BUCKET.createSettings("any", SOON));
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        String text = Files.readString(file, StandardCharsets.ISO_8859_1);
        assertThat(text.contains(keys.secretKey()) || text.contains(keys.accessKeyId()))
            .as(file.toString())
            .isFalse();
      }
    }
  }
}
