package io.fenceline.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class KafkaCheckpointTest {
  private static final TopicPartition FIRST = new TopicPartition("trades", 0);
  private static final TopicPartition SECOND = new TopicPartition("trades", 1);

  @Test
  void opensVersionOneAndKeepsItsOffsetsInVersionTwo() {
    var checkpoint =
        KafkaCheckpoint.parseJson(
            "{\"format_version\":1,\"next_offsets\":{\"trades-0\":12},\"skipped_record_count\":3}");
    var position = new OffsetAndMetadata(5, Optional.of(2), "");

    var reopened =
        KafkaCheckpoint.parseJson(Codec.toJson(checkpoint.withPositions(Map.of(SECOND, position))));

    assertThat(reopened.formatVersion()).isEqualTo(2);
    assertThat(reopened.findPosition(FIRST)).contains(new OffsetAndMetadata(12));
    assertThat(reopened.findPosition(SECOND)).contains(position);
    assertThat(reopened.skippedRecordCount()).isEqualTo(3);
  }

  @Test
  void resumeKeepsTheDroppedPositionUnlessTheTopicWasRecreated() {
    var position = new OffsetAndMetadata(100, Optional.of(2), "");
    var stopped =
        KafkaCheckpoint.parseJson(null)
            .withTopic("trades", new KafkaCheckpoint.TopicIdentity("first", 2))
            .withPositions(Map.of(FIRST, position, SECOND, position));
    var resumed =
        stopped
            .withoutPositions(List.of(FIRST))
            .withPositions(Map.of(SECOND, new OffsetAndMetadata(105)));
    var recreated = resumed.withTopic("trades", new KafkaCheckpoint.TopicIdentity("second", 2));

    assertThat(resumed.withMissingPositions("trades", stopped).nextOffsets())
        .isEqualTo(Map.of("trades-0", 100L, "trades-1", 105L));
    assertThat(recreated.withMissingPositions("trades", stopped)).isEqualTo(recreated);
  }

  @Test
  void refusesANewerVersion() {
    assertThatThrownBy(() -> KafkaCheckpoint.parseJson("{\"format_version\":3}"))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.UNSUPPORTED_FORMAT);
  }

  @Test
  void keepsLeaderEpochOnlyWhileOffsetIsUnchanged() {
    var position = new OffsetAndMetadata(5, Optional.of(2), "");

    var checkpoint =
        KafkaCheckpoint.parseJson(null)
            .withPositions(Map.of(FIRST, position, SECOND, position))
            .withPositions(
                Map.of(FIRST, new OffsetAndMetadata(5), SECOND, new OffsetAndMetadata(6)));

    assertThat(checkpoint.leaderEpochs()).isEqualTo(Map.of("trades-0", 2));
  }
}
