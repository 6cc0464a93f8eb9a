package io.fenceline.transport.codec;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes a map as its size and its entries in iteration order. Values can be null. */
record MapCodec(CompactCodec keyCodec, CompactCodec valueCodec) implements CompactCodec {
  @Override
  public void writeValue(CompactWriter writer, Object value) {
    List<Map.Entry<?, ?>> entries = List.copyOf(((Map<?, ?>) value).entrySet());
    writer.writeUnsigned(entries.size());
    for (Map.Entry<?, ?> entry : entries) {
      keyCodec.writeValue(writer, entry.getKey());
      valueCodec.writeNullable(writer, entry.getValue());
    }
  }

  @Override
  public Object readValue(CompactReader reader) {
    int entryCount = reader.readCount();
    Map<Object, @Nullable Object> entries = LinkedHashMap.newLinkedHashMap(entryCount);
    for (int index = 0; index < entryCount; index++) {
      entries.put(keyCodec.readValue(reader), valueCodec.readNullable(reader));
    }
    return entries;
  }
}
