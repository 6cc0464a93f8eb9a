package io.fenceline.worker.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import io.fenceline.engine.bars.live.KeyPartition;
import io.fenceline.flow.model.TreeScorers;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Address;
import io.fenceline.worker.input.PlanCache;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionHostTest {
  @Test
  void twoPartitionsShareNoHostAmongFourWorkers() {
    List<NodeInfo> workers =
        IntStream.range(0, 4).mapToObj(PartitionHostTest::createWorker).toList();
    for (int feed = 0; feed < 20; feed++) {
      ContentHash feedId = ContentHash.of("feed " + feed);

      assertThat(
              IntStream.range(0, 2)
                  .mapToObj(index ->
                      new PartitionProtocol.PartitionId(feedId, new KeyPartition(index, 2)))
                  .flatMap(partition -> partition.rankHosts(workers).stream().limit(2)))
          .containsExactlyInAnyOrderElementsOf(workers);
    }
  }

  private static NodeInfo createWorker(int index) {
    return NodeInfo.create(
        new NodeId("worker-" + index),
        NodeRole.WORKER,
        new Address("host", 1 + index),
        "host",
        Path.of("."));
  }

  @Test
  void backsOffWhileAnAggregatorWithoutSeriesFails() {
    var partition = new PartitionProtocol.PartitionId(ContentHash.ZERO, KeyPartition.ALL);
    var host = new PartitionHost(partition, null, new PlanCache(TreeScorers.WITHOUT_STORE));
    var cause = new FencelineException(ErrorCode.DATASET_NOT_LIVE, "injected");
    host.recordFailure(cause);

    for (int index = 0; index < 10; index++) {
      host.recordFailure(cause);
      assertThat(host.getBackoffNanos()).isPositive();
      assertThatCode(host::checkAvailable).doesNotThrowAnyException();
    }
  }
}
