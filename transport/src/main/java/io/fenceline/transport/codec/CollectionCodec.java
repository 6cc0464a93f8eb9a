package io.fenceline.transport.codec;

import java.util.Collection;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Encodes a list or set as its size and its elements, which can be null. */
record CollectionCodec(CompactCodec elementCodec, IntFunction<Collection<@Nullable Object>> factory)
    implements CompactCodec {
  @Override
  public void writeValue(CompactWriter writer, Object value) {
    // The copy keeps the count right if a concurrent collection changes meanwhile.
    Object[] elements = ((Collection<?>) value).toArray();
    writer.writeUnsigned(elements.length);
    for (Object element : elements) {
      elementCodec.writeNullable(writer, element);
    }
  }

  @Override
  public Object readValue(CompactReader reader) {
    int elementCount = reader.readCount();
    Collection<@Nullable Object> elements = factory.apply(elementCount);
    for (int index = 0; index < elementCount; index++) {
      elements.add(elementCodec.readNullable(reader));
    }
    return elements;
  }
}
