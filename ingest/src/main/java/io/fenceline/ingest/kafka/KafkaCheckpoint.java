package io.fenceline.ingest.kafka;

import io.fenceline.core.Codec;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A source's position, stored as JSON in the catalog entry of each of its batches. */
record KafkaCheckpoint(int formatVersion, Map<String, Long> nextOffsets, long skippedRecordCount) {
  static KafkaCheckpoint parse(@Nullable String json) {
    if (json == null) {
      return new KafkaCheckpoint(KafkaRegistry.FORMAT_VERSION, Map.of(), 0);
    }
    KafkaCheckpoint checkpoint = Codec.fromJson(json, KafkaCheckpoint.class);
    KafkaRegistry.checkFormatVersion(checkpoint.formatVersion());
    return checkpoint;
  }

  static String format(Map<String, Long> nextOffsets, long skippedRecordCount) {
    return Codec.toJson(
        new KafkaCheckpoint(KafkaRegistry.FORMAT_VERSION, nextOffsets, skippedRecordCount));
  }
}
