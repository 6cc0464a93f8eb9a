package io.fenceline.transport.codec;

import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.type.TypeFactory;

/** Derives each type's {@link CompactCodec} once. Thread-safe. */
final class CodecRegistry {
  private static final TypeFactory TYPES = TypeFactory.createDefaultInstance();
  private static final Map<Type, CompactCodec> CODECS =
      new ConcurrentHashMap<>(
          Map.ofEntries(
              Map.entry(long.class, ScalarCodec.LONG),
              Map.entry(Long.class, ScalarCodec.LONG),
              Map.entry(int.class, ScalarCodec.INTEGER),
              Map.entry(Integer.class, ScalarCodec.INTEGER),
              Map.entry(boolean.class, ScalarCodec.BOOLEAN),
              Map.entry(Boolean.class, ScalarCodec.BOOLEAN),
              Map.entry(double.class, ScalarCodec.DOUBLE),
              Map.entry(Double.class, ScalarCodec.DOUBLE),
              Map.entry(String.class, ScalarCodec.STRING),
              Map.entry(byte[].class, ScalarCodec.BYTES),
              Map.entry(ContentHash.class, ScalarCodec.HASH)));

  private record EnumCodec(Map<String, Object> constantsByName) implements CompactCodec {
    @Override
    public void writeValue(CompactWriter writer, Object constant) {
      writer.writeString(((Enum<?>) constant).name());
    }

    @Override
    public Object readValue(CompactReader reader) {
      return reader.getValue(constantsByName, reader.readString());
    }
  }

  /** For all other types, such as those of {@code java.time}, which are rare in messages. */
  private record CborCodec(JavaType type) implements CompactCodec {
    @Override
    public void writeValue(CompactWriter writer, Object value) {
      writer.writeBytes(Codec.getBinaryMapper().writerFor(type).writeValueAsBytes(value));
    }

    @Override
    public Object readValue(CompactReader reader) {
      return Codec.getBinaryMapper().readValue(reader.readBytes(), type);
    }
  }

  private CodecRegistry() {}

  static CompactCodec getCodec(Type type) {
    // Creation is recursive, which computeIfAbsent forbids. A race only creates an equal codec.
    CompactCodec codec = CODECS.get(type);
    if (codec == null) {
      codec = createCodec(TYPES.constructType(type));
      CODECS.put(type, codec);
    }
    return codec;
  }

  private static CompactCodec createCodec(JavaType type) {
    Class<?> rawType = type.getRawClass();
    if (rawType == List.class) {
      return new CollectionCodec(getCodec(type.getContentType()), ArrayList::new);
    }
    if (rawType == Set.class) {
      return new CollectionCodec(getCodec(type.getContentType()), LinkedHashSet::newLinkedHashSet);
    }
    if (rawType == Map.class) {
      return new MapCodec(getCodec(type.getKeyType()), getCodec(type.getContentType()));
    }
    return type.hasGenericTypes()
        ? new CborCodec(type)
        : CODECS.computeIfAbsent(rawType, _ -> createClassCodec(rawType));
  }

  private static CompactCodec createClassCodec(Class<?> type) {
    if (Attachment.class.isAssignableFrom(type)) {
      return ScalarCodec.ATTACHMENT;
    }
    if (type.isRecord()) {
      return RecordCodecGenerator.generateCodec(type);
    }
    if (type.isEnum()) {
      return createEnumCodec(type);
    }
    return type.isSealed() ? new SealedCodec(type) : new CborCodec(TYPES.constructType(type));
  }

  private static CompactCodec createEnumCodec(Class<?> type) {
    Map<String, Object> constants = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      constants.put(((Enum<?>) constant).name(), constant);
    }
    return new EnumCodec(constants);
  }
}
