package io.fenceline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.NodeMetrics;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.blob.BlobPlacement;
import io.fenceline.cluster.blob.BlobWriter;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ByteRange;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.Urgency;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.Receipt;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.blob.StoreProtocol.CopyBlob;
import io.fenceline.protocol.blob.StoreProtocol.FindBlobs;
import io.fenceline.protocol.blob.StoreProtocol.IsRepaired;
import io.fenceline.protocol.blob.StoreProtocol.ReadBlob;
import io.fenceline.protocol.blob.StoreProtocol.ScrubBlob;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.tier.OwnerState;
import io.fenceline.protocol.tier.TierQuery;
import io.fenceline.store.disk.PackDamage;
import io.fenceline.store.tier.TierSettings;
import io.fenceline.transport.ClusterSecret;
import io.fenceline.transport.Payload;
import io.fenceline.transport.RequestRouter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreNodeTest {
  private static final byte[] CONTENT = "published window".getBytes(StandardCharsets.UTF_8);
  private static final BlobId BLOB_ID = createId(StoreFixture.CURRENT_TOKEN, 0);
  static final Lease LEASE =
      new Lease(GroupId.CATALOG, "import", new NodeId("gateway"), StoreFixture.CURRENT_TOKEN);

  private StoreFixture fixture;
  private BlobClient client;

  @BeforeEach
  void startStores(@TempDir Path directory) throws IOException {
    fixture = new StoreFixture(directory);
    client = new BlobClient(fixture.coordinator);
    for (String name : List.of("a", "b", "c")) {
      fixture.startStore(name, name);
    }
  }

  @AfterEach
  void stopStores() throws IOException {
    fixture.close();
  }

  @Test
  void collectsSignedReceiptsFromDistinctFailureDomains() throws IOException {
    fixture.startStore("d", "a");
    ClusterSecret secret = fixture.coordinator.getCredentials().secret();

    for (int part = 0; part < 10; part++) {
      StagedBlob blob = client.stage(createId(StoreFixture.CURRENT_TOKEN, part), CONTENT);

      var otherBlob =
          new StagedBlob(blob.blobId(), ContentHash.ZERO, blob.byteCount(), blob.receipts());
      assertThat(blob.receipts())
          .hasSizeGreaterThanOrEqualTo(2)
          .allMatch(receipt -> receipt.isValidFor(blob, secret))
          .noneMatch(receipt -> receipt.isValidFor(otherBlob, secret))
          .extracting(Receipt::failureDomain)
          .doesNotHaveDuplicates();
      assertThat(client.read(blob.toBlobRef())).isEqualTo(CONTENT);
    }
  }

  @Test
  void servesANewResultFromTheMemoryOfItsBestRankedHolder() throws IOException {
    byte[] content = new byte[1_300_000];
    new SplittableRandom(1).nextBytes(content);
    var blobId = new BlobId(GroupId.ofGateShard(0), "task", StoreFixture.CURRENT_TOKEN, 0);
    BlobRef blob = client.stage(blobId, content).toBlobRef();
    List<NodeInfo> holders =
        BlobPlacement.rankStores(
            blobId,
            blob.storeIds().stream()
                .map(id -> fixture.getContext(id.name()).getNodeInfo())
                .toList());
    for (NodeInfo holder : holders) {
      Path directory = fixture.getContext(holder.nodeId().name()).getDataDirectory();
      PackDamage.flipBit(directory.resolve("blobs"), content, 0);
    }

    assertThat(client.read(blob)).isEqualTo(content);
    assertThat(holders)
        .map(holder ->
            fixture.callStore(holder.nodeId().name(), new ReadBlob(blobId, content.length)))
        .filteredOn(copy -> Arrays.equals(copy.getBytes(), content))
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"30e6, short_write", "60e6, long_write"})
  void writesThePartsOfALargeResultAsLongWork(double totalByteCount, String expectedName) {
    StagedBlob blob =
        BlobWriter.forLease(client, LEASE, SpacePriority.BULK, Urgency.SHORT)
            .stageBlob(new byte[1 << 20], totalByteCount, 0);

    String holder = blob.receipts().getFirst().storeId().name();
    assertThat(fixture.getContext(holder).getMetrics().listWaitSeries())
        .extracting(series -> series.name())
        .containsOnly(expectedName);
  }

  @Test
  void startsMovesWhenItsIndexFillsUp() throws IOException {
    var requestedCount = new CompletableFuture<Integer>();
    RequestRouter router = fixture.coordinator.getRouter();
    router.register(TierQuery.GetOwnerState.class, _ -> new OwnerState(null, 0, 0, 0, 0, null));
    router.register(
        TierQuery.FindMovableBlobs.class,
        request -> {
          requestedCount.complete(request.blobIds().size());
          return List.of();
        });
    // No blob is movable, so the endpoint gets no request.
    String endpoint = "http://" + fixture.coordinator.getNodeInfo().address();
    var tier =
        new TierSettings(1, "s3://bucket", endpoint, "us-east-1", null, 86_400, 50, null, false);
    fixture.startStore(
        "d",
        "d",
        fixture.coordinator.getDataDirectory().resolve("d"),
        new StoreOptions(Long.MAX_VALUE, tier, 1_500));
    for (String name : List.of("a", "b", "c")) {
      fixture.removeStore(name);
    }

    IntStream.range(0, 1_000)
        .parallel()
        .mapToObj(part -> createId(StoreFixture.CURRENT_TOKEN, part))
        .forEach(blobId -> {
          fixture.verdicts.put(blobId, Verdict.COMMITTED);
          fixture.callStore("d", new CopyBlob(blobId, Payload.of(CONTENT)));
        });

    assertThat(requestedCount).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(1_000);
  }

  @Test
  void rejectsStaleTokenBeforeItsSuccessorWrites() {
    assertThatThrownBy(() -> client.stage(createId(StoreFixture.CURRENT_TOKEN - 1, 0), CONTENT))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.STALE_FENCE_TOKEN);
  }

  @Test
  void deletesOnlyDeadBlobsAmongEqualContents() {
    List<Verdict> verdicts =
        List.of(Verdict.COMMITTED, Verdict.PENDING, Verdict.UNKNOWN, Verdict.DEAD);
    List<BlobRef> blobRefs = new ArrayList<>();
    for (Verdict verdict : verdicts) {
      blobRefs.add(
          client.stage(createId(StoreFixture.CURRENT_TOKEN, blobRefs.size()), CONTENT).toBlobRef());
      fixture.verdicts.put(blobRefs.getLast().blobId(), verdict);
    }

    waitUntil(() -> assertThat(fixture.listHolders(blobRefs.getLast().blobId())).isEmpty());

    assertThat(blobRefs.subList(0, 3)).extracting(client::read).containsOnly(CONTENT);
    assertThatThrownBy(() -> client.read(blobRefs.getLast()))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.BLOB_NOT_FOUND);
  }

  @Test
  void deletesADeadBlobThatFollowsManyPendingOnes() {
    int pendingCount = 600;
    BlobId deadBlobId = createId(StoreFixture.CURRENT_TOKEN + 1, 0);
    IntStream.range(0, pendingCount)
        .parallel()
        .forEach(part ->
            fixture.callStore(
                "a",
                new CopyBlob(createId(StoreFixture.CURRENT_TOKEN, part), Payload.of(CONTENT))));
    fixture.callStore("a", new CopyBlob(deadBlobId, Payload.of(CONTENT)));

    fixture.verdicts.put(deadBlobId, Verdict.DEAD);

    waitUntil(() -> assertThat(fixture.listHolders(deadBlobId)).isEmpty());
    assertThat(fixture.getContext("a").getMetrics().readValues())
        .containsEntry("staged_bytes", (long) pendingCount * CONTENT.length);
  }

  @Test
  void stagesTwoCopiesAndRepairsTheThirdOnAnEmptyDisk() throws IOException {
    fixture.stopStore("c");

    StagedBlob blob = commitBlob(BLOB_ID);
    fixture.startStore("c", "c");

    assertThat(blob.receipts()).hasSize(2);
    waitUntil(() -> assertThat(fixture.listHolders(BLOB_ID)).containsExactly("a", "b", "c"));
  }

  @Test
  void repairsMoreBlobsThanOneRoundChecks() throws IOException {
    List<BlobId> blobIds =
        IntStream.range(0, 2 * Replicator.MIN_BACKLOG_BLOBS_PER_ROUND + 1)
            .mapToObj(part -> createId(StoreFixture.CURRENT_TOKEN, part))
            .toList();
    blobIds.parallelStream().forEach(this::commitBlob);
    for (String name : List.of("a", "b")) {
      waitUntil(() ->
          assertThat(fixture.getContext(name).getMetrics().readValues())
              .containsEntry("staged_bytes", 0L)
              .containsEntry("repair_pending_count", 0L));
    }

    fixture.stopStore("c");
    fixture.startStore("c", "c");

    waitUntil(() ->
        assertThat(fixture.callStore("c", new FindBlobs(new NodeId("c"), blobIds)))
            .doesNotContain(FindBlobs.NO_COPY));
  }

  @Test
  void replacesAStoreWhoseDiskStaysStalled(@TempDir Path directory) {
    try (NodeContext stalledStore = fixture.openContext("d", NodeRole.STORE, "d", directory)) {
      stalledStore.getMetrics().registerGauge(Replicator.STALL_METRIC, () -> 60_000);
      fixture.registerStore(stalledStore);
      List<BlobId> blobIds =
          IntStream.range(0, 10)
              .mapToObj(part -> createId(StoreFixture.CURRENT_TOKEN, part))
              .toList();
      for (BlobId blobId : blobIds) {
        fixture.callStore("a", new CopyBlob(blobId, Payload.of(CONTENT)));
        fixture.verdicts.put(blobId, Verdict.COMMITTED);
      }

      waitUntil(() ->
          assertThat(blobIds)
              .extracting(fixture::listHolders)
              .containsOnly(List.of("a", "b", "c")));
    }
  }

  @Test
  void raisesItsEpochAtEachStart() throws IOException {
    fixture.stopStore("b");
    long firstEpoch = getEpochOfStoreC(client.stage(BLOB_ID, CONTENT));

    fixture.stopStore("c");
    fixture.startStore("c", "c");

    assertThat(getEpochOfStoreC(client.stage(BLOB_ID, CONTENT))).isGreaterThan(firstEpoch);
  }

  @Test
  void readsPastCorruptCopiesAndReplacesThem() throws IOException {
    BlobRef blobRef = commitBlob(BLOB_ID).toBlobRef();
    waitUntil(() -> assertThat(fixture.listHolders(BLOB_ID)).hasSize(3));
    for (String name : List.of("a", "b")) {
      PackDamage.flipBit(fixture.getContext(name).getDataDirectory().resolve("blobs"), CONTENT, 3);
    }

    for (int readCount = 0; readCount < 60; readCount++) {
      assertThat(client.read(blobRef)).isEqualTo(CONTENT);
    }

    waitUntil(() ->
        assertThat(List.of("a", "b"))
            .extracting(
                name -> fixture.callStore(name, new ReadBlob(BLOB_ID, CONTENT.length)).getBytes())
            .containsOnly(CONTENT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "a,b"})
  void replacesIntactCopiesOfOtherContentWithoutARead(String wrongStoreNames) {
    List<String> names = List.of("a", "b", "c");
    for (String name : names) {
      byte[] content = wrongStoreNames.contains(name) ? new byte[CONTENT.length] : CONTENT;
      fixture.callStore(name, new CopyBlob(BLOB_ID, Payload.of(content)));
    }

    fixture.committedBlobs.add(
        new BlobRef(BLOB_ID, ContentHash.of(CONTENT), CONTENT.length, List.of()));
    fixture.verdicts.put(BLOB_ID, Verdict.COMMITTED);

    waitUntil(() ->
        assertThat(names)
            .extracting(
                name -> fixture.callStore(name, new ReadBlob(BLOB_ID, CONTENT.length)).getBytes())
            .containsOnly(CONTENT));
  }

  @Test
  void commitsTheSameBlobsWithNewReceiptsAfterAStoreRestarts() throws IOException {
    fixture.stopStore("b");
    BlobWriter writer = BlobWriter.forLease(client, LEASE, SpacePriority.BULK, Urgency.SHORT);
    List<StagedBlob> blobs = List.of(writer.stageBlob(CONTENT), writer.stageBlob(new byte[3]));
    long voidEpoch = getEpochOfStoreC(blobs.getFirst());
    fixture.stopStore("c");
    fixture.startStore("c", "c");

    List<StagedBlob> committed =
        writer.commitBlobs(
            blobs,
            current -> {
              if (current.stream().anyMatch(blob -> getEpochOfStoreC(blob) == voidEpoch)) {
                throw new FencelineException(ErrorCode.STALE_STORE_EPOCH, "The store restarted");
              }
              return current;
            });

    assertThat(committed)
        .extracting(StagedBlob::blobId)
        .containsExactly(LEASE.getBlobId(0), LEASE.getBlobId(1));
    assertThat(committed)
        .extracting(blob -> client.read(blob.toBlobRef()))
        .containsExactly(CONTENT, new byte[3]);
  }

  @Test
  void readsTheSlicesOfASharedBlob() {
    BlobRef blob =
        createWriter(0, StoreFixture.CURRENT_TOKEN)
            .stageBlob(new byte[] {1, 2, 3, 4, 5})
            .toBlobRef();
    byte[] first = {1, 2};
    byte[] second = {3, 4, 5};
    var firstSlice = new BlobRef(blob.blobId(), ContentHash.of(first), 2, blob.storeIds(), 0);
    var secondSlice = new BlobRef(blob.blobId(), ContentHash.of(second), 3, blob.storeIds(), 2);

    assertThat(client.read(secondSlice)).isEqualTo(second);
    assertThat(client.readRanges(secondSlice, List.of(new ByteRange(1, 1)), _ -> true))
        .containsExactly(4);
    assertThat(client.readAll(List.of(secondSlice, firstSlice))).containsExactly(second, first);
  }

  @Test
  void readsRangesPastACorruptCopy() throws IOException {
    byte[] content = new byte[600_000];
    new SplittableRandom(1).nextBytes(content);
    BlobRef blob = client.stage(BLOB_ID, content).toBlobRef();
    List<ByteRange> ranges =
        List.of(new ByteRange(2, 5), new ByteRange(1_000, 300_000), new ByteRange(599_999, 1));
    var expected = new ByteArrayOutputStream();
    ranges.forEach(range -> expected.write(content, range.offset(), range.byteCount()));
    PackDamage.flipBit(fixture.getContext("a").getDataDirectory().resolve("blobs"), content, 3);

    for (int readCount = 0; readCount < 20; readCount++) {
      assertThat(
              client.readRanges(blob, ranges, copy -> Arrays.equals(copy, expected.toByteArray())))
          .isEqualTo(expected.toByteArray());
    }
  }

  private BlobWriter createWriter(int taskId, long fenceToken) {
    return BlobWriter.forLease(
        client,
        new Lease(GroupId.CATALOG, "task-" + taskId, LEASE.holder(), fenceToken),
        SpacePriority.BULK,
        Urgency.SHORT);
  }

  @Test
  void givesEachContentOfASharedPartItsOwnId() {
    List<StagedBlob> blobs =
        Stream.of(CONTENT, new byte[3], CONTENT)
            .map(content -> BlobWriter.forSharedPart(client, LEASE, 7).stageBlob(content))
            .toList();

    assertThat(blobs.getFirst().blobId())
        .isNotEqualTo(blobs.get(1).blobId())
        .isEqualTo(blobs.getLast().blobId());
    assertThat(blobs)
        .extracting(blob -> client.read(blob.toBlobRef()))
        .containsExactly(CONTENT, new byte[3], CONTENT);
  }

  @Test
  void confirmsNoCopyWhileItsDiskFails() throws IOException {
    commitBlob(BLOB_ID);
    waitUntil(() -> assertThat(fixture.callStore("a", new IsRepaired())).isTrue());
    Path directory = fixture.getContext("a").getDataDirectory().resolve("blobs");
    Path hiddenDirectory = Files.move(directory, directory.resolveSibling("hidden"));
    Files.createFile(directory);

    waitUntil(() -> assertThat(fixture.callStore("a", new IsRepaired())).isFalse());
    assertThat(fixture.listHolders(BLOB_ID)).containsExactly("b", "c");
    NodeMetrics metrics = fixture.getContext("a").getMetrics();
    waitUntil(() -> assertThat(metrics.readValues().get(Replicator.STALL_METRIC)).isPositive());

    Files.delete(directory);
    Files.move(hiddenDirectory, directory);
    waitUntil(() -> assertThat(fixture.callStore("a", new IsRepaired())).isTrue());
  }

  @Test
  void replacesACopyThatAReaderCouldNotRead() throws IOException {
    commitBlob(BLOB_ID);
    waitUntil(() -> assertThat(fixture.callStore("b", new IsRepaired())).isTrue());
    PackDamage.makeUnreadable(fixture.getContext("a").getDataDirectory().resolve("blobs"));
    var read = new ReadBlob(BLOB_ID, CONTENT.length);

    assertThatThrownBy(() -> fixture.callStore("a", read)).isInstanceOf(FencelineException.class);

    waitUntil(() ->
        assertThatCode(() -> assertThat(fixture.callStore("a", read).getBytes()).isEqualTo(CONTENT))
            .doesNotThrowAnyException());
  }

  @Test
  void replacesAnUnreadableCopy() throws IOException {
    byte[] content = Arrays.copyOf(CONTENT, 1 << 20);
    client.stage(BLOB_ID, content);
    fixture.verdicts.put(BLOB_ID, Verdict.COMMITTED);
    waitUntil(() -> assertThat(fixture.listHolders(BLOB_ID)).hasSize(3));
    PackDamage.makeUnreadable(fixture.getContext("a").getDataDirectory().resolve("blobs"));

    fixture.callStore("a", new ScrubBlob(BLOB_ID));

    waitUntil(() ->
        assertThat(fixture.callStore("a", new ReadBlob(BLOB_ID, content.length)).getBytes())
            .isEqualTo(content));
  }

  @Test
  void readsManyBlobsPastACorruptCopyAndAStoppedStore() throws IOException {
    List<byte[]> contents =
        IntStream.range(0, 12)
            .mapToObj(part -> Arrays.copyOf(CONTENT, 1 + 100_000 * part))
            .toList();
    List<BlobRef> blobRefs = new ArrayList<>();
    for (byte[] content : contents) {
      blobRefs.add(
          client.stage(createId(StoreFixture.CURRENT_TOKEN, blobRefs.size()), content).toBlobRef());
    }
    PackDamage.flipBit(
        fixture.getContext("a").getDataDirectory().resolve("blobs"), contents.get(3), 0);
    assertThat(client.readAll(blobRefs)).containsExactlyElementsOf(contents);

    fixture.stopStore("a");
    assertThat(client.readAll(blobRefs)).containsExactlyElementsOf(contents);
  }

  @Test
  void keepsThreeCopiesWhileStoresJoinAndDrain() throws IOException {
    List<BlobRef> blobRefs =
        IntStream.range(0, 20)
            .mapToObj(part -> commitBlob(createId(StoreFixture.CURRENT_TOKEN, part)).toBlobRef())
            .toList();

    fixture.startStore("d", "d");
    fixture.startStore("e", "e");
    fixture.drainingNames.add("a");
    waitUntil(() ->
        assertThat(fixture.getContext("a").getMetrics().readValues())
            .containsEntry("is_drained", 1L));
    fixture.stopStore("a");

    waitUntil(() ->
        assertThat(blobRefs)
            .extracting(blobRef -> fixture.listHolders(blobRef.blobId()).size())
            .containsOnly(3));
    assertThat(blobRefs).extracting(client::read).containsOnly(CONTENT);
  }

  private StagedBlob commitBlob(BlobId blobId) {
    StagedBlob blob = client.stage(blobId, CONTENT);
    fixture.verdicts.put(blobId, Verdict.COMMITTED);
    return blob;
  }

  private static long getEpochOfStoreC(StagedBlob blob) {
    return blob.receipts().stream()
        .filter(receipt -> receipt.storeId().name().equals("c"))
        .findFirst()
        .orElseThrow()
        .storeEpoch();
  }

  private static BlobId createId(long fenceToken, int part) {
    return new BlobId(GroupId.CATALOG, "import", fenceToken, part);
  }

  static void waitUntil(ThrowingRunnable assertion) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreException(FencelineException.class)
        .untilAsserted(assertion);
  }
}
