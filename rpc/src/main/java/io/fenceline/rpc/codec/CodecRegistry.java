package io.fenceline.rpc.codec;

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
import java.util.function.BiConsumer;
import java.util.function.Function;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.type.TypeFactory;

/** Derives each type's {@link CompactCodec} once. Thread-safe. */
final class CodecRegistry {
  private static final TypeFactory TYPES = TypeFactory.createDefaultInstance();
  private static final Map<Type, CompactCodec> CODECS = new ConcurrentHashMap<>();

  private record ScalarCodec(
      BiConsumer<CompactWriter, Object> encoder, Function<CompactReader, Object> decoder)
      implements CompactCodec {
    @Override
    public void writeValue(CompactWriter writer, Object value) {
      encoder.accept(writer, value);
    }

    @Override
    public Object readValue(CompactReader reader) {
      return decoder.apply(reader);
    }

    void registerFor(Class<?>... types) {
      for (Class<?> type : types) {
        CODECS.put(type, this);
      }
    }
  }

  static {
    new ScalarCodec((writer, value) -> writer.writeSigned((Long) value), CompactReader::readSigned)
        .registerFor(long.class, Long.class);
    new ScalarCodec(
            (writer, value) -> writer.writeSigned((Integer) value),
            reader -> (int) reader.readSigned())
        .registerFor(int.class, Integer.class);
    new ScalarCodec(
            (writer, value) -> writer.writeUnsigned((Boolean) value ? 1 : 0),
            reader -> reader.readUnsigned() != 0)
        .registerFor(boolean.class, Boolean.class);
    new ScalarCodec(
            (writer, value) -> writer.writeUnsigned(Double.doubleToRawLongBits((Double) value)),
            reader -> Double.longBitsToDouble(reader.readUnsigned()))
        .registerFor(double.class, Double.class);
    new ScalarCodec((writer, text) -> writer.writeString((String) text), CompactReader::readString)
        .registerFor(String.class);
    new ScalarCodec((writer, bytes) -> writer.writeBytes((byte[]) bytes), CompactReader::readBytes)
        .registerFor(byte[].class);
    new ScalarCodec(
            (writer, hash) -> writer.writeBytes(((ContentHash) hash).toBytes()),
            reader -> ContentHash.fromBytes(reader.readBytes()))
        .registerFor(ContentHash.class);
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
        ? createCborCodec(type)
        : CODECS.computeIfAbsent(rawType, _ -> createClassCodec(rawType));
  }

  private static CompactCodec createClassCodec(Class<?> type) {
    if (Attachment.class.isAssignableFrom(type)) {
      return new ScalarCodec(
          (writer, value) -> writer.writeAttachment((Attachment) value),
          CompactReader::readAttachment);
    }
    if (type.isRecord()) {
      return new RecordCodec(type);
    }
    if (type.isEnum()) {
      return createEnumCodec(type);
    }
    return type.isSealed() ? new SealedCodec(type) : createCborCodec(TYPES.constructType(type));
  }

  private static CompactCodec createEnumCodec(Class<?> type) {
    Map<String, Object> constants = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      constants.put(((Enum<?>) constant).name(), constant);
    }
    return new ScalarCodec(
        (writer, constant) -> writer.writeString(((Enum<?>) constant).name()),
        reader -> reader.readNamedValue(constants));
  }

  /** Other types, such as those of {@code java.time}, are rare in messages. */
  private static CompactCodec createCborCodec(JavaType type) {
    return new ScalarCodec(
        (writer, value) ->
            writer.writeBytes(Codec.getBinaryMapper().writerFor(type).writeValueAsBytes(value)),
        reader -> Codec.getBinaryMapper().readValue(reader.readBytes(), type));
  }
}
