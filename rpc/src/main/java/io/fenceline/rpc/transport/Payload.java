package io.fenceline.rpc.transport;

import io.fenceline.core.Codec;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * Bulk bytes in a request or reply. Unlike a {@code byte[]} component, a payload travels beside the
 * encoded message and is never copied into it. It cannot be logged or stored with {@link Codec}.
 */
@JsonSerialize(using = Payload.Serializer.class)
@JsonDeserialize(using = Payload.Deserializer.class)
public final class Payload {
  /** Produces a payload's bytes when the connection is ready for them. */
  public interface Source {
    void writeTo(OutputStream output) throws IOException;
  }

  private final int byteCount;
  private final Source source;
  private final byte @Nullable [] bytes;

  private Payload(int byteCount, Source source, byte @Nullable [] bytes) {
    this.byteCount = byteCount;
    this.source = source;
    this.bytes = bytes;
  }

  /** Wraps {@code bytes}, which must not change afterwards. */
  public static Payload of(byte[] bytes) {
    return new Payload(bytes.length, output -> output.write(bytes), bytes);
  }

  /** Creates an outgoing payload whose {@code source} writes exactly {@code byteCount} bytes. */
  public static Payload ofSource(int byteCount, Source source) {
    return new Payload(byteCount, source, null);
  }

  public byte[] getBytes() {
    return Objects.requireNonNull(bytes, "A streamed payload has no byte array");
  }

  public int getByteCount() {
    return byteCount;
  }

  public void writeTo(OutputStream output) throws IOException {
    source.writeTo(output);
  }

  /** The payloads of one message, which refers to them by index. */
  record Attachments(List<Payload> payloads) {}

  static final class Serializer extends ValueSerializer<Payload> {
    @Override
    public void serialize(Payload payload, JsonGenerator generator, SerializationContext context) {
      List<Payload> payloads = ((Attachments) context.getAttribute(Attachments.class)).payloads();
      generator.writeNumber(payloads.size());
      payloads.add(payload);
    }
  }

  static final class Deserializer extends ValueDeserializer<Payload> {
    @Override
    public Payload deserialize(JsonParser parser, DeserializationContext context) {
      return ((Attachments) context.getAttribute(Attachments.class))
          .payloads()
          .get(parser.getIntValue());
    }
  }
}
