package io.fenceline.worker.live;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.engine.bars.live.KeyPartition;
import io.fenceline.flow.model.TreeScorers;
import io.fenceline.worker.input.PlanCache;
import org.junit.jupiter.api.Test;

class PartitionHostTest {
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
