package io.fenceline.coordinator.state;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.rpc.blob.Receipt;
import io.fenceline.rpc.blob.StagedBlob;
import io.fenceline.rpc.gate.InputState;
import io.fenceline.rpc.gate.OutputPart;
import io.fenceline.rpc.gate.Provenance;
import io.fenceline.rpc.gate.Publication;
import io.fenceline.rpc.gate.WindowRange;
import io.fenceline.rpc.lease.Lease;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.module.SimpleModule;

/**
 * The encoding of log entries and stored state: {@link Codec}'s CBOR, except that a hash is 32
 * bytes and the records in every commit are arrays. New components of those must come last.
 * Thread-safe.
 */
final class StateCodec {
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

  private StateCodec() {}

  static byte[] encode(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  static <T> T decode(byte[] bytes, Class<T> type) {
    return MAPPER.readValue(bytes, type);
  }

  private static ObjectMapper buildMapper() {
    MapperBuilder<?, ?> builder = Codec.getBinaryMapper().rebuild();
    builder.addModule(
        new SimpleModule("binary-hashes")
            .addSerializer(ContentHash.class, new HashSerializer())
            .addDeserializer(ContentHash.class, new HashDeserializer()));
    for (Class<?> type : ARRAY_RECORD_TYPES) {
      builder.withConfigOverride(
          type, override -> override.setFormat(JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY)));
    }
    return builder.build();
  }

  private static final class HashSerializer extends ValueSerializer<ContentHash> {
    @Override
    public void serialize(ContentHash hash, JsonGenerator generator, SerializationContext context) {
      generator.writeBinary(hash.toBytes());
    }
  }

  private static final class HashDeserializer extends ValueDeserializer<ContentHash> {
    @Override
    public ContentHash deserialize(JsonParser parser, DeserializationContext context) {
      return ContentHash.fromBytes(parser.getBinaryValue());
    }
  }
}
