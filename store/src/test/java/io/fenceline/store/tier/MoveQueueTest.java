package io.fenceline.store.tier;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MoveQueueTest {
  private static final GroupId SHARD = GroupId.ofGateShard(0);

  private final MoveQueue queue = new MoveQueue();

  @Test
  void fillsAnObjectWithTheOldestBlobsOfOneGroup() {
    queue.addBlob(new BlobId(GroupId.CATALOG, "import", 1, 0), 100, 0);
    IntStream.range(0, 2_500).forEach(part -> queue.addBlob(createId(part), 200, part / 1_000));

    MoveQueue.Batch batch = queue.selectBatch(SHARD, 5, blobId -> blobId.part() > 0);

    assertThat(batch.isFull()).isTrue();
    assertThat(batch.blobIds())
        .isEqualTo(IntStream.rangeClosed(1, 1_000).mapToObj(MoveQueueTest::createId).toList());
    assertThat(queue.selectBatch(SHARD, 0, blobId -> blobId.part() > 0).isFull()).isFalse();
  }

  @Test
  void endsAnObjectWithTheBlobThatReachesItsSize() {
    IntStream.range(0, 5).forEach(part -> queue.addBlob(createId(part), 12 << 20, 0));

    assertThat(queue.selectBatch(SHARD, 0, _ -> true).blobIds()).hasSize(3);
  }

  @Test
  void findsTheAgeThatFreesEnoughBytesWithoutRemovedBlobs() {
    IntStream.range(0, 5).forEach(part -> queue.addBlob(createId(part), 100, part));
    queue.addBlob(createId(0), 100, 9);
    queue.removeBlob(createId(1));

    assertThat(queue.findCutoffSecond(0)).isEqualTo(Long.MIN_VALUE);
    assertThat(queue.findCutoffSecond(100)).isZero();
    assertThat(queue.findCutoffSecond(101)).isEqualTo(2);
    assertThat(queue.findCutoffSecond(10_000)).isEqualTo(4);
  }

  @Test
  void loadsDuePacksByAgeUntilEnoughBlobsPrecedeThem() {
    queue.addBlob(createId(100), 100, 30);
    queue.addPack(1, 1_000, 20);
    queue.addPack(2, 1_000, 10);
    queue.addPack(3, 1_000, 10);

    assertThat(queue.findCutoffSecond(2_001)).isEqualTo(20);
    assertThat(queue.findPackToLoad(9, 5)).isNull();
    assertThat(queue.findPackToLoad(30, 5)).isEqualTo(2);

    long second = queue.removePack(2);
    IntStream.range(0, 5).forEach(part -> queue.addBlob(createId(part), 200, second));
    assertThat(queue.findPackToLoad(30, 5)).isNull();
    assertThat(queue.findSecondOfBlob(5)).isEqualTo(10);
    assertThat(queue.selectBatch(SHARD, 30, _ -> true).blobIds())
        .startsWith(createId(0))
        .endsWith(createId(100));

    queue.removeBlob(createId(0));
    assertThat(queue.findPackToLoad(30, 5)).isEqualTo(3);
  }

  private static BlobId createId(int part) {
    return new BlobId(SHARD, "stream", 1, part);
  }
}
