package io.fenceline.client.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FeedProducerTest {
  @Test
  void batchesGrowWithTheBacklogUnlessTheLinkIsSlow() {
    assertThat(FeedProducer.chooseRowLimit(100_000, 2_000_000)).isEqualTo(65_536);
    assertThat(FeedProducer.chooseRowLimit(800_000, 2_000_000)).isEqualTo(200_000);
    assertThat(FeedProducer.chooseRowLimit(800_000, 20_000)).isEqualTo(65_536);
  }
}
