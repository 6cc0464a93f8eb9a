package io.fenceline.coordinator.catalog;

import static io.fenceline.coordinator.catalog.CatalogFixture.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.CatalogCommand.AppendResult;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.ProducerInfo;
import io.fenceline.protocol.catalog.ReadManifest;
import io.fenceline.protocol.lease.Lease;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class LiveDatasetTest {
  private final CatalogFixture catalog = new CatalogFixture();
  private final ProducerInfo producer = catalog.openProducer("first", false);

  @Test
  void stampsKnownTimeAfterFrontierEvenIfClockMovesBack() {
    long frontier = catalog.sealSnapshot().datasets().getFirst().frontier();
    catalog.clock.shiftWallClock(-Times.HOUR);

    long knownTime = catalog.appendBatch(producer, 0, 5).knownTime();

    assertThat(knownTime).isGreaterThan(frontier).isEqualTo(catalog.getDataset().frontier());
  }

  @Test
  void commitsEachSequenceOnceAndInOrder() {
    AppendResult first = catalog.appendBatch(producer, 0, 5);

    assertThat(catalog.appendBatch(producer, 0, 5)).isEqualTo(first);
    assertRejected(ErrorCode.SEQUENCE_CONFLICT, () -> catalog.appendBatch(producer, 0, 6));
    assertRejected(ErrorCode.OUT_OF_ORDER, () -> catalog.appendBatch(producer, 2, 5));
    assertThat(catalog.getDataset().statistics().rowCount()).isEqualTo(5);
  }

  @Test
  void fencesPreviousSessionAndPassesOnItsPosition() {
    AppendResult first = catalog.appendBatch(producer, 0, 5);

    ProducerInfo successor = catalog.openProducer("second", false);

    assertThat(successor.nextSequence()).isEqualTo(1);
    assertThat(successor.checkpoint()).isEqualTo("offset 0");
    assertThat(catalog.appendBatch(successor, 0, 5)).isEqualTo(first);
    assertRejected(ErrorCode.STALE_FENCE_TOKEN, () -> catalog.appendBatch(producer, 1, 5));
    assertRejected(ErrorCode.STALE_FENCE_TOKEN, () -> catalog.openProducer("first", true));
  }

  @Test
  void reusesALargeManifestPageUntilTheNextAppend() {
    int segmentCount = ManifestReplies.MIN_LARGE_SEGMENT_COUNT;
    for (int sequence = 0; sequence < segmentCount; sequence++) {
      catalog.appendBatch(producer, sequence, 1);
    }
    var pages = new ManifestReplies();
    var request =
        new ReadManifest(catalog.getDataset().datasetId(), 0, DatasetInfo.NO_FRONTIER, false, 0);
    Supplier<Manifest> reader =
        () -> catalog.group.read((machine, _) -> pages.readManifest(machine, request)).join();

    Manifest first = reader.get();
    catalog.clock.advanceTime(Times.SECOND);
    catalog.sealSnapshot();
    Manifest second = reader.get();
    catalog.appendBatch(producer, segmentCount, 1);

    assertThat(second.segments()).isSameAs(first.segments());
    assertThat(second.dataset().frontier()).isGreaterThan(first.dataset().frontier());
    assertThat(reader.get().segments()).hasSize(segmentCount + 1);
  }

  @Test
  void reportsSilentProducerUntilItResumes() {
    catalog.clock.advanceTime(Lease.DURATION.toNanos());

    assertRejected(ErrorCode.STALE_FENCE_TOKEN, () -> catalog.appendBatch(producer, 0, 5));
    assertThat(catalog.readManifest(catalog.getDataset()).silentProducerIds())
        .containsExactly("feed");

    catalog.appendBatch(catalog.openProducer("first", true), 0, 5);
    assertThat(catalog.readManifest(catalog.getDataset()).silentProducerIds()).isEmpty();
  }

  @Test
  void answersPollsAtAppendAndAtRequestedFrontier() {
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      var polls = new ManifestPolls(catalog.group, timer);
      catalog.group.addListener(polls);
      ContentHash datasetId = catalog.getDataset().datasetId();
      long frontier = catalog.clock.getWallNanos() + 5 * Times.MILLISECOND;

      var appendPoll =
          polls.readManifest(new ReadManifest(datasetId, 0, Long.MAX_VALUE, true, 1_000));
      assertThat(appendPoll).isNotDone();
      catalog.appendBatch(producer, 0, 5);
      var frontierPoll = polls.readManifest(new ReadManifest(datasetId, 5, frontier, true, 1_000));
      assertThat(frontierPoll).isNotDone();
      catalog.clock.advanceTime(5 * Times.MILLISECOND);

      assertThat(appendPoll.join().segments()).hasSize(1);
      assertThat(frontierPoll.join().segments()).isEmpty();
      assertThat(frontierPoll.join().dataset().frontier()).isEqualTo(frontier);
    }
  }
}
