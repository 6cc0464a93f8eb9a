package io.fenceline.transport.codec;

import java.lang.reflect.Type;
import org.jspecify.annotations.Nullable;

/**
 * The positional binary encoding of one declared type, as specified in docs/formats/rpc.md. It
 * carries no field names, so a component that is added to a stored record must come last.
 * Thread-safe.
 */
public interface CompactCodec {
  /** Returns the codec of a class, of a generic type, or of Jackson's resolved form of either. */
  static CompactCodec of(Type type) {
    return CodecRegistry.getCodec(type);
  }

  void writeValue(CompactWriter writer, Object value);

  Object readValue(CompactReader reader);

  default void writeNullable(CompactWriter writer, @Nullable Object value) {
    writer.writeByte(value == null ? 0 : 1);
    if (value != null) {
      writeValue(writer, value);
    }
  }

  default @Nullable Object readNullable(CompactReader reader) {
    return reader.readUnsigned() == 0 ? null : readValue(reader);
  }
}
