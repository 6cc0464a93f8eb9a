package io.fenceline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.Urgency;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.StoreProtocol.FindBlobs;
import io.fenceline.protocol.blob.StoreProtocol.IsRepaired;
import io.fenceline.protocol.blob.StoreProtocol.OtherCopies;
import io.fenceline.protocol.blob.StoreProtocol.ReadBlob;
import io.fenceline.protocol.blob.StoreProtocol.VerifyOtherCopies;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.store.disk.PackDamage;
import io.fenceline.transport.Payload;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The background work of a store covers the blobs that are settled when it starts. */
class SettledBlobsTest {
  private static final List<BlobId> BLOB_IDS =
      IntStream.range(0, 60)
          .mapToObj(part -> new BlobId(GroupId.CATALOG, "import", StoreFixture.CURRENT_TOKEN, part))
          .toList();

  /** Every sealed pack settles, since any has more than a twentieth of these blobs. */
  private static final StoreOptions OPTIONS = new StoreOptions(Long.MAX_VALUE, null, 200);

  @TempDir Path directory;
  private StoreFixture fixture;

  @BeforeEach
  void createFixture() {
    fixture = new StoreFixture(directory);
    BLOB_IDS.forEach(blobId -> fixture.verdicts.put(blobId, Verdict.COMMITTED));
  }

  @AfterEach
  void stopStores() throws IOException {
    fixture.close();
  }

  @Test
  void countsSettledBlobsAsPendingUntilTheyAreRepairedAndDrained() throws IOException {
    startSettledStore("a", OPTIONS);
    waitUntilMetric("a", "repair_pending_count", BLOB_IDS.size());
    assertThat(fixture.callStore("a", new IsRepaired())).isFalse();
    assertThat(verifyOtherCopies("a")).isEqualTo(OtherCopies.UNVERIFIED);

    for (String name : List.of("b", "c", "d")) {
      fixture.startStore(name, name);
    }
    fixture.drainingNames.add("a");
    waitUntilMetric("a", "is_drained", 1);

    assertThat(verifyOtherCopies("a")).isEqualTo(OtherCopies.INTACT);
    for (String name : List.of("b", "c", "d")) {
      assertThat(
              fixture.callStore(
                  name, new FindBlobs(fixture.getContext(name).getNodeId(), BLOB_IDS)))
          .doesNotContain(FindBlobs.NO_COPY);
    }
  }

  @Test
  void scrubsSettledBlobsAndSettlesTheirPackAgain() throws IOException {
    writeSettledBlobs("a");
    PackDamage.flipBit(directory.resolve("a/blobs"), createContent(BLOB_IDS.getFirst()), 0);
    fixture.startStore("a", "a", directory.resolve("a"), OPTIONS);

    waitUntilMetric("a", Scrubber.CORRUPT_BLOB_METRIC, 1);
    waitUntilMetric("a", "settled_blob_count", BLOB_IDS.size() - 1);
    byte[] expected = createContent(BLOB_IDS.getLast());
    assertThat(fixture.callStore("a", new ReadBlob(BLOB_IDS.getLast(), expected.length)).getBytes())
        .isEqualTo(expected);
  }

  @Test
  void deletesASettledBlobOnlyAfterTheDelayOfARetiredOne() throws IOException {
    writeSettledBlobs("a");
    var clock = new ManualTimeSource(new AtomicLong());
    try (BlobDisk disk = openDisk("a", clock)) {
      var inventory = new Inventory(disk, clock, _ -> {});
      new SettledBlobRechecker(disk.getSettledPacks(), inventory, clock).scheduleRechecks();
      assertThat(inventory.pollBlobsDueForRecheck(GroupId.CATALOG, 100)).isEqualTo(BLOB_IDS);

      inventory.applyVerdict(BLOB_IDS.getFirst(), Verdict.DEAD);
      inventory.applyVerdict(BLOB_IDS.getLast(), Verdict.COMMITTED);
      for (int expectedCount : new int[] {0, BLOB_IDS.size() - 1}) {
        inventory.deleteDeadBlobs(GroupId.CATALOG, InventoryTest.createStatus(10, 10));
        clock.nowNanos().addAndGet(20 * Times.SECOND);
        inventory.settlePacks(0, _ -> true);
        assertThat(disk.getSettledPacks().getBlobCount()).isEqualTo(expectedCount);
      }
      assertThat(disk.containsBlob(BLOB_IDS.getFirst())).isFalse();
      assertThat(inventory.listCommittedBlobs()).isEmpty();
    }
  }

  private OtherCopies verifyOtherCopies(String name) {
    return await()
        .until(
            () -> fixture.callStore(name, new VerifyOtherCopies()),
            result -> result != OtherCopies.VERIFYING);
  }

  private void startSettledStore(String name, StoreOptions options) throws IOException {
    writeSettledBlobs(name);
    fixture.startStore(name, name, directory.resolve(name), options);
  }

  private void writeSettledBlobs(String name) throws IOException {
    var clock = new ManualTimeSource(new AtomicLong());
    try (BlobDisk disk = openDisk(name, clock)) {
      BLOB_IDS.stream()
          .map(blobId -> disk.writeBlob(blobId, Payload.of(createContent(blobId)), Urgency.SHORT))
          .toList()
          .forEach(CompletableFuture::join);
    }
    try (BlobDisk disk = openDisk(name, clock)) {
      clock.nowNanos().addAndGet(Times.MINUTE);
      disk.getSettledPacks().settlePacks(0, _ -> true);
      assertThat(disk.getLoadedBlobIds()).isEmpty();
    }
  }

  private BlobDisk openDisk(String name, TimeSource clock) throws IOException {
    return BlobDisk.open(directory.resolve(name + "/blobs"), Long.MAX_VALUE, Runnable::run, clock);
  }

  private void waitUntilMetric(String name, String metric, long expected) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            assertThat(fixture.getContext(name).getMetrics().readValues())
                .containsEntry(metric, expected));
  }

  private static byte[] createContent(BlobId blobId) {
    return blobId.toString().getBytes(StandardCharsets.UTF_8);
  }
}
