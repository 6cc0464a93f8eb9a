package io.fenceline.store;

import static io.fenceline.store.StoreNodeTest.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.blob.BlobPlacement;
import io.fenceline.cluster.blob.BlobWriter;
import io.fenceline.core.BlobId;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.Urgency;
import io.fenceline.protocol.blob.FencingProtocol.StoreEpoch;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.Receipt;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.blob.StoreProtocol.CopyBlob;
import io.fenceline.protocol.blob.StoreProtocol.FindBlobs;
import io.fenceline.protocol.blob.StoreProtocol.IsRepaired;
import io.fenceline.protocol.blob.StoreProtocol.OtherCopies;
import io.fenceline.protocol.blob.StoreProtocol.ReadBlob;
import io.fenceline.protocol.blob.StoreProtocol.ScrubBlob;
import io.fenceline.protocol.blob.StoreProtocol.StageBlobs;
import io.fenceline.protocol.blob.StoreProtocol.VerifyBlobs;
import io.fenceline.protocol.blob.StoreProtocol.VerifyOtherCopies;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.store.disk.PackDamage;
import io.fenceline.transport.Payload;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Full, renamed, restarted and partitioned stores neither lose copies nor stop writes. */
class CopySafetyTest {
  private static final byte[] CONTENT = "published window".getBytes(StandardCharsets.UTF_8);
  private static final List<BlobId> BLOB_IDS =
      IntStream.range(0, 40)
          .mapToObj(part -> new BlobId(GroupId.CATALOG, "import", StoreFixture.CURRENT_TOKEN, part))
          .toList();

  @TempDir private Path directory;
  private StoreFixture fixture;

  @BeforeEach
  void startFirstStore() throws IOException {
    fixture = new StoreFixture(directory);
    fixture.startStore("a", "a");
  }

  @AfterEach
  void stopStores() throws IOException {
    fixture.close();
  }

  @Test
  void repairSkipsFullStore() throws IOException {
    fixture.startStore("b", "b");
    fixture.startStore("c", "c");
    fixture.startStore(
        "full",
        "full",
        Files.createDirectory(directory.resolve("full")),
        new StoreOptions(1, null));

    commitBlobsOnFirstStore();

    waitUntil(() ->
        assertThat(BLOB_IDS).extracting(fixture::listHolders).containsOnly(List.of("a", "b", "c")));
    waitUntil(() -> assertThat(fixture.callStore("a", new IsRepaired())).isTrue());
  }

  @Test
  void repairSkipsStoreWhoseWritesFail() throws IOException {
    for (String name : List.of("b", "c", "broken")) {
      fixture.startStore(name, name);
    }
    // Without its directory, the store cannot create a pack, as on a read-only disk.
    Files.move(
        fixture.getContext("broken").getDataDirectory().resolve("blobs"),
        directory.resolve("moved"));

    commitBlobsOnFirstStore();

    waitUntil(() ->
        assertThat(BLOB_IDS).extracting(fixture::listHolders).containsOnly(List.of("a", "b", "c")));
  }

  @Test
  void repairSkipsStoreThatReportsWriteErrorsAsUnavailable() throws IOException {
    fixture.startStore("b", "b");
    fixture.startStore("c", "c");
    try (NodeContext failing =
        fixture.openContext("failing", NodeRole.STORE, "failing", directory)) {
      failing
          .getRouter()
          .register(
              FindBlobs.class,
              request -> Collections.nCopies(request.blobIds().size(), FindBlobs.NO_COPY));
      failing
          .getRouter()
          .register(
              CopyBlob.class,
              _ -> {
                throw new FencelineException(
                    ErrorCode.UNAVAILABLE, "Cannot write: read-only file system");
              });
      fixture.registerStore(failing);

      commitBlobsOnFirstStore();

      waitUntil(() ->
          assertThat(BLOB_IDS)
              .extracting(fixture::listHolders)
              .containsOnly(List.of("a", "b", "c")));
    }
  }

  @Test
  void storeDoesNotConfirmItsOwnCopiesUnderFormerNames() {
    List.of("x", "y", "z").forEach(formerName -> fixture.registerFormerName("a", formerName));

    commitBlobsOnFirstStore();

    waitUntil(() ->
        assertThat(fixture.getContext("a").getMetrics().readValues())
            .containsEntry("repair_pending_count", (long) BLOB_IDS.size()));
    assertThat(BLOB_IDS).extracting(fixture::listHolders).containsOnly(List.of("a"));
    assertThat(fixture.callStore("a", new IsRepaired())).isFalse();
  }

  @Test
  void restartedStoreIsRepairedOnlyOnceItsBlobsHaveCopies() throws IOException {
    commitBlobsOnFirstStore();
    Path dataDirectory = fixture.getContext("a").getDataDirectory();
    fixture.stopStore("a");
    fixture.verdictBarrier = new CompletableFuture<>();
    fixture.startStore("b", "b");
    fixture.startStore("c", "c");
    fixture.startStore("a", "a", dataDirectory, StoreOptions.DEFAULT);

    await()
        .during(Duration.ofSeconds(4))
        .atMost(Duration.ofMinutes(1))
        .until(() -> !fixture.callStore("a", new IsRepaired()));
    fixture.verdictBarrier.complete(null);

    waitUntil(() -> assertThat(fixture.callStore("a", new IsRepaired())).isTrue());
    assertThat(BLOB_IDS).extracting(fixture::listHolders).containsOnly(List.of("a", "b", "c"));
  }

  @Test
  void keepsCopiesThatWereScrubbedWhileTheirDirectoryWasMissing() throws IOException {
    commitBlobsOnFirstStore();
    Path blobDirectory = fixture.getContext("a").getDataDirectory().resolve("blobs");

    Path movedDirectory = Files.move(blobDirectory, directory.resolve("moved"));
    BLOB_IDS.forEach(blobId -> fixture.callStore("a", new ScrubBlob(blobId)));
    Files.move(movedDirectory, blobDirectory);

    assertThat(BLOB_IDS)
        .extracting(
            blobId -> fixture.callStore("a", new ReadBlob(blobId, CONTENT.length)).getBytes())
        .containsOnly(CONTENT);
    fixture.startStore("b", "b");
    waitUntil(() ->
        assertThat(BLOB_IDS).extracting(fixture::listHolders).containsOnly(List.of("a", "b")));
  }

  @Test
  void writerDoesNotAwaitStoreThatCannotConfirmTokens() throws IOException {
    fixture.startStore("b", "b");
    fixture.startStore("c", "c");
    fixture.partitionedNames.add("c");
    var earlierWrite =
        fixture
            .coordinator
            .getTransport()
            .send(
                fixture.getContext("c").getNodeInfo().address(),
                new StageBlobs(
                    List.of(BLOB_IDS.getLast()),
                    List.of(Payload.of(CONTENT)),
                    SpacePriority.FEED,
                    Urgency.LIVE));

    StagedBlob blob = new BlobClient(fixture.coordinator).stage(BLOB_IDS.getFirst(), CONTENT);

    assertThat(blob.receipts()).extracting(Receipt::failureDomain).containsOnly("a", "b");
    assertThat(earlierWrite).isNotDone();
  }

  @Test
  void storeRenewsEpochThatItsDuplicateSuperseded() {
    NodeId storeId = new NodeId("a");
    waitUntil(() -> assertThat(fixture.epochs).containsKey(storeId));
    StoreEpoch ownEpoch = fixture.epochs.get(storeId);

    fixture.epochs.put(storeId, new StoreEpoch(7, ownEpoch.incarnation() + 1));

    waitUntil(() ->
        assertThat(fixture.epochs)
            .containsEntry(storeId, new StoreEpoch(8, ownEpoch.incarnation())));
  }

  @Test
  void drainReplacesCorruptCopiesBeforeItEnds() throws IOException {
    List<String> names = List.of("b", "c", "d");
    BlobId blobId = BLOB_IDS.getFirst();
    for (String name : names) {
      fixture.startStore(name, name);
      fixture.callStore(name, new CopyBlob(blobId, Payload.of(CONTENT)));
      PackDamage.flipBit(fixture.getContext(name).getDataDirectory().resolve("blobs"), CONTENT, 3);
    }
    fixture.drainingNames.add("a");
    waitUntil(() -> assertThat(fixture.getContext("a").isDraining()).isTrue());
    fixture.callStore("a", new CopyBlob(blobId, Payload.of(CONTENT)));
    fixture.verdicts.put(blobId, Verdict.COMMITTED);

    waitUntil(() ->
        assertThat(names)
            .allMatch(name ->
                fixture.callStore(name, new GetMetrics()).get(Scrubber.CORRUPT_BLOB_METRIC) == 1));
    waitUntil(() -> assertThat(fixture.listHolders(blobId)).containsAll(names));
  }

  @Test
  void drainEndsAlthoughTheStoresOwnCopiesAreUnreadable() throws IOException {
    List<String> names = List.of("b", "c", "d");
    for (String name : names) {
      fixture.startStore(name, name);
      BLOB_IDS.forEach(
          blobId -> fixture.callStore(name, new CopyBlob(blobId, Payload.of(CONTENT))));
    }
    BLOB_IDS.forEach(blobId -> fixture.callStore("a", new CopyBlob(blobId, Payload.of(CONTENT))));
    // A copy that a scrub could not read stays unreadable until the next one.
    Path blobDirectory = fixture.getContext("a").getDataDirectory().resolve("blobs");
    Path movedDirectory = Files.move(blobDirectory, directory.resolve("moved"));
    BLOB_IDS.forEach(blobId -> fixture.callStore("a", new ScrubBlob(blobId)));
    Files.move(movedDirectory, blobDirectory);
    fixture.drainingNames.add("a");
    waitUntil(() -> assertThat(fixture.getContext("a").isDraining()).isTrue());

    BLOB_IDS.forEach(blobId -> fixture.verdicts.put(blobId, Verdict.COMMITTED));

    waitUntil(
        () -> assertThat(fixture.callStore("a", new GetMetrics())).containsEntry("is_drained", 1L));
  }

  @Test
  void verificationIgnoresABlobThatOnlyThisStoreHasNotRetired() {
    commitBlobsOnFirstStore();
    waitUntil(() ->
        assertThat(fixture.callStore("a", new VerifyOtherCopies()))
            .isEqualTo(OtherCopies.UNVERIFIED));

    fixture.verdictBarrier = new CompletableFuture<>();
    assertThat(fixture.callStore("a", new VerifyOtherCopies())).isEqualTo(OtherCopies.VERIFYING);
    BLOB_IDS.forEach(blobId -> fixture.verdicts.put(blobId, Verdict.DEAD));
    fixture.verdictBarrier.complete(null);

    assertThat(fixture.callStore("a", new VerifyOtherCopies())).isEqualTo(OtherCopies.INTACT);
  }

  @Test
  void repairsCopyThatWasDroppedWithViewFromBeforeADrain() throws IOException {
    fixture.startStore("b", "b");
    fixture.startStore("c", "c");
    try (NodeContext drained = fixture.openContext("d", NodeRole.STORE, "d", directory)) {
      var isVerifying = new CompletableFuture<Boolean>();
      var verification = new CompletableFuture<List<Long>>();
      drained
          .getRouter()
          .register(
              FindBlobs.class,
              request -> fixture.callStore("b", new FindBlobs(new NodeId("b"), request.blobIds())));
      drained
          .getRouter()
          .registerAsync(
              VerifyBlobs.class,
              (_, _) -> {
                isVerifying.complete(true);
                return verification;
              });
      fixture.registerStore(drained);
      List<NodeInfo> stores =
          fixture.coordinator.getNodeDirectory().reloadNodes(NodeRole.STORE).stream()
              .map(NodeStatus::node)
              .toList();
      BlobId blobId =
          BLOB_IDS.stream()
              .filter(each ->
                  !BlobPlacement.selectStores(each, stores, 3)
                      .contains(fixture.getContext("a").getNodeInfo()))
              .findAny()
              .orElseThrow();
      for (String name : List.of("a", "b", "c")) {
        fixture.callStore(name, new CopyBlob(blobId, Payload.of(CONTENT)));
      }
      fixture.verdicts.put(blobId, Verdict.COMMITTED);
      waitUntil(() -> assertThat(isVerifying).isDone());

      fixture.drainingNames.add("d");
      for (String name : List.of("b", "c")) {
        waitUntil(() ->
            assertThat(fixture.callStore(name, new GetMetrics()))
                .containsEntry("staged_bytes", 0L));
        waitUntil(() -> assertThat(fixture.callStore(name, new IsRepaired())).isTrue());
      }
      verification.complete(
          fixture.callStore("b", new FindBlobs(new NodeId("b"), List.of(blobId))));

      waitUntil(() -> assertThat(fixture.callStore("a", new IsRepaired())).isTrue());
      waitUntil(() -> assertThat(fixture.listHolders(blobId)).containsExactly("a", "b", "c"));
    }
  }

  @Test
  void drainCopiesRetiredBlobThatAnAbsentVoterStillReferences() throws IOException {
    List<String> names = List.of("b", "c", "d");
    BlobId blobId = BLOB_IDS.getFirst();
    fixture.replicatedIndex = 0;
    for (String name : names) {
      fixture.startStore(name, name);
    }
    fixture.callStore("a", new CopyBlob(blobId, Payload.of(CONTENT)));
    fixture.verdicts.put(blobId, Verdict.DEAD);

    fixture.drainingNames.add("a");

    waitUntil(
        () -> assertThat(fixture.callStore("a", new GetMetrics())).containsEntry("is_drained", 1L));
    assertThat(fixture.listHolders(blobId)).containsAll(names);
  }

  @Test
  void commitStagesBlobAgainWhoseStoresAreGone() throws IOException {
    fixture.startStore("b", "b");
    fixture.startStore("c", "c");
    var client = new BlobClient(fixture.coordinator);
    BlobWriter writer =
        BlobWriter.forLease(client, StoreNodeTest.LEASE, SpacePriority.BULK, Urgency.SHORT);
    StagedBlob blob = writer.stageBlob(CONTENT);
    for (String name : List.of("b", "c")) {
      fixture.removeStore(name);
      fixture.startStore("new-" + name, name);
    }
    fixture.coordinator.getNodeDirectory().reloadNodes(NodeRole.STORE);

    List<StagedBlob> committed = writer.commitBlobs(List.of(blob), blobs -> blobs);

    assertThat(committed.getFirst().receipts())
        .extracting(receipt -> receipt.storeId().name())
        .hasSizeGreaterThan(1)
        .isSubsetOf("a", "new-b", "new-c");
  }

  private void commitBlobsOnFirstStore() {
    for (BlobId blobId : BLOB_IDS) {
      fixture.callStore("a", new CopyBlob(blobId, Payload.of(CONTENT)));
      fixture.verdicts.put(blobId, Verdict.COMMITTED);
    }
  }
}
