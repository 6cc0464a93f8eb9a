package io.fenceline.rpc.codec;

import java.util.HashMap;
import java.util.Map;

/** Encodes a value of a sealed interface as its record's simple name, and then that record. */
final class SealedCodec implements CompactCodec {
  private final Map<String, Class<?>> subtypesByName = new HashMap<>();

  SealedCodec(Class<?> type) {
    addSubtypes(type);
  }

  @Override
  public void writeValue(CompactWriter writer, Object value) {
    writer.writeString(value.getClass().getSimpleName());
    CompactCodec.of(value.getClass()).writeValue(writer, value);
  }

  @Override
  public Object readValue(CompactReader reader) {
    return CompactCodec.of(reader.readNamedValue(subtypesByName)).readValue(reader);
  }

  private void addSubtypes(Class<?> type) {
    for (Class<?> subtype : type.getPermittedSubclasses()) {
      if (subtype.isInterface() && subtype.isSealed()) {
        addSubtypes(subtype);
      } else if (!subtype.isRecord()
          || subtypesByName.computeIfAbsent(subtype.getSimpleName(), _ -> subtype) != subtype) {
        throw new IllegalArgumentException(
            "%s of %s is not a record with a unique simple name".formatted(subtype, type));
      }
    }
  }
}
