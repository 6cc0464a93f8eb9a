package io.fenceline.raft.state;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.Receipt;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.protocol.gate.OutputPart;
import io.fenceline.protocol.gate.Provenance;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.lease.Lease;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.module.SimpleModule;

/**
 * Reads the commands and values of format version 1: {@link Codec}'s CBOR, except that a hash is 32
 * bytes and the records in every commit are arrays. Thread-safe.
 */
final class CborStateDecoder {
  private static final List<Class<?>> ARRAY_RECORD_TYPES =
      List.of(
          BlobId.class,
          BlobRef.class,
          Receipt.class,
          StagedBlob.class,
          Lease.class,
          WindowRange.class,
          InputState.class,
          OutputPart.class,
          Provenance.class,
          Publication.class);
  private static final ObjectMapper MAPPER = buildMapper();

  private CborStateDecoder() {}

  static <T> T decode(byte[] bytes, Class<T> type) {
    return MAPPER.readValue(bytes, type);
  }

  private static ObjectMapper buildMapper() {
    MapperBuilder<?, ?> builder = Codec.getBinaryMapper().rebuild();
    builder.addModule(
        new SimpleModule("binary-hashes")
            .addDeserializer(ContentHash.class, new HashDeserializer()));
    for (Class<?> type : ARRAY_RECORD_TYPES) {
      builder.withConfigOverride(
          type, override -> override.setFormat(JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY)));
    }
    return builder.build();
  }

  private static final class HashDeserializer extends ValueDeserializer<ContentHash> {
    @Override
    public ContentHash deserialize(JsonParser parser, DeserializationContext context) {
      return ContentHash.fromBytes(parser.getBinaryValue());
    }
  }
}
