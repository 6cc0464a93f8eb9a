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

  private static BlobId createId(int part) {
    return new BlobId(SHARD, "stream", 1, part);
  }
}
