package io.fenceline.transport.codec;

import java.util.HashMap;
import java.util.Map;

/**
 * Encodes a value of a sealed interface as its record's identifier, and then that record. The
 * identifier is a zero byte and the record's {@link TypeTag}, or its simple name if it has no tag.
 * A name is read for a tagged record too, because coordinator formats 2 and 3 stored names.
 */
final class SealedCodec implements CompactCodec {
  private final Map<String, Class<?>> subtypesByName = new HashMap<>();
  private final Map<Long, Class<?>> subtypesByTag = new HashMap<>();
  private final Map<Class<?>, Long> tagsBySubtype = new HashMap<>();

  SealedCodec(Class<?> type) {
    addSubtypes(type);
  }

  @Override
  public void writeValue(CompactWriter writer, Object value) {
    Long tag = tagsBySubtype.get(value.getClass());
    if (tag == null) {
      writer.writeString(value.getClass().getSimpleName());
    } else {
      writer.writeByte(0);
      writer.writeUnsigned(tag);
    }
    CompactCodec.of(value.getClass()).writeValue(writer, value);
  }

  @Override
  public Object readValue(CompactReader reader) {
    Class<?> subtype =
        reader.skipZeroByte()
            ? reader.getValue(subtypesByTag, reader.readUnsigned())
            : reader.getValue(subtypesByName, reader.readString());
    return CompactCodec.of(subtype).readValue(reader);
  }

  private void addSubtypes(Class<?> type) {
    for (Class<?> subtype : type.getPermittedSubclasses()) {
      if (subtype.isInterface() && subtype.isSealed()) {
        addSubtypes(subtype);
      } else if (subtype.isRecord()
          && addUnique(subtypesByName, subtype.getSimpleName(), subtype)) {
        addTag(subtype);
      } else {
        throw new IllegalArgumentException(
            "%s of %s is not a record with a unique simple name".formatted(subtype, type));
      }
    }
  }

  private void addTag(Class<?> subtype) {
    TypeTag annotation = subtype.getAnnotation(TypeTag.class);
    if (annotation == null) {
      return;
    }
    long tag = annotation.value();
    if (!addUnique(subtypesByTag, tag, subtype)) {
      throw new IllegalArgumentException(
          "%s and %s both have tag=%d".formatted(subtype, subtypesByTag.get(tag), tag));
    }
    tagsBySubtype.put(subtype, tag);
  }

  /** Returns false if {@code key} already identifies another subtype. */
  private static <K> boolean addUnique(Map<K, Class<?>> subtypes, K key, Class<?> subtype) {
    return subtypes.computeIfAbsent(key, _ -> subtype) == subtype;
  }
}
