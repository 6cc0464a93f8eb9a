package io.fenceline.worker.bars;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScanQueueTest {
  @Test
  void alternatesFlowsAndScansEarliestBarsFirst() {
    var queue = new ScanQueue(1);
    List<String> admitted = new ArrayList<>();
    for (String scan : List.of("a9", "a5", "a1", "a3", "b7")) {
      queue
          .acquirePermit(ContentHash.of(scan.substring(0, 1)), scan.charAt(1))
          .thenRun(() -> admitted.add(scan));
    }
    assertThat(admitted).containsExactly("a9");

    for (int index = 0; index < 4; index++) {
      queue.releasePermit();
    }

    assertThat(admitted).containsExactly("a9", "a1", "b7", "a3", "a5");
  }
}
