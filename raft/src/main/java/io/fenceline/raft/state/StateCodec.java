package io.fenceline.raft.state;

import io.fenceline.core.Polymorphic;
import io.fenceline.transport.codec.CompactCodec;
import io.fenceline.transport.codec.CompactReader;
import io.fenceline.transport.codec.CompactWriter;
import java.util.Arrays;
import java.util.List;

/**
 * The encoding of logged commands and stored values: a marker byte and the {@link CompactCodec}
 * form. It is positional, so a stored record's new components must come last. Thread-safe.
 */
final class StateCodec {
  /** No CBOR value starts with this byte, which tells format version 2 from version 1. */
  private static final byte MARKER = (byte) 0xff;

  private static final ClassValue<CompactCodec> CODECS =
      new ClassValue<>() {
        @Override
        protected CompactCodec computeValue(Class<?> type) {
          return CompactCodec.of(
              Arrays.stream(type.getInterfaces())
                  .filter(supertype -> supertype.isAnnotationPresent(Polymorphic.class))
                  .findFirst()
                  .orElse(type));
        }
      };

  private StateCodec() {}

  static byte[] encode(Object value) {
    var writer = new CompactWriter();
    writer.writeByte(MARKER);
    CODECS.get(value.getClass()).writeValue(writer, value);
    return writer.toBytes();
  }

  static <T> T decode(byte[] bytes, Class<T> type) {
    return bytes[0] == MARKER
        ? type.cast(CODECS.get(type).readValue(new CompactReader(bytes, 1, List.of())))
        : CborStateDecoder.decode(bytes, type);
  }
}
