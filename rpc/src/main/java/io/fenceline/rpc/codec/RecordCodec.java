package io.fenceline.rpc.codec;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record as a bit mask of its non-null components, and then their values. A component
 * that is not in the mask is read as null, 0 or false.
 */
final class RecordCodec implements CompactCodec {
  private final Constructor<?> constructor;
  private final Field[] fields;
  private final @Nullable Object[] defaultValues;

  /** Resolved at first use, because a record can contain its own type. */
  private volatile CompactCodec @Nullable [] componentCodecs;

  RecordCodec(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    if (components.length >= Long.SIZE) {
      throw new IllegalArgumentException(
          "%s has %d components; the limit is 63".formatted(type, components.length));
    }
    fields = new Field[components.length];
    defaultValues = new Object[components.length];
    Class<?>[] componentTypes = new Class<?>[components.length];
    try {
      for (int index = 0; index < components.length; index++) {
        fields[index] = type.getDeclaredField(components[index].getName());
        componentTypes[index] = components[index].getType();
        defaultValues[index] = Array.get(Array.newInstance(componentTypes[index], 1), 0);
      }
      constructor = type.getDeclaredConstructor(componentTypes);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot inspect " + type, e);
    }
    constructor.setAccessible(true);
    Field.setAccessible(fields, true);
  }

  @Override
  public void writeValue(CompactWriter writer, Object record) {
    @Nullable Object[] values = new Object[fields.length];
    long mask = 0;
    try {
      for (int index = 0; index < values.length; index++) {
        values[index] = fields[index].get(record);
        mask |= values[index] == null ? 0 : 1L << index;
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Cannot read " + constructor.getName(), e);
    }
    writer.writeUnsigned(mask);
    CompactCodec[] codecs = getComponentCodecs();
    for (int index = 0; index < values.length; index++) {
      Object value = values[index];
      if (value != null) {
        writeComponent(writer, codecs[index], value);
      }
    }
  }

  @Override
  public Object readValue(CompactReader reader) {
    long mask = reader.readUnsigned();
    if (mask >>> fields.length != 0) {
      throw reader.describeError("an unknown component of " + constructor.getName());
    }
    @Nullable Object[] values = defaultValues.clone();
    CompactCodec[] codecs = getComponentCodecs();
    for (int index = 0; index < values.length; index++) {
      if ((mask & (1L << index)) != 0) {
        values[index] = readComponent(reader, codecs[index]);
      }
    }
    return createRecord(values);
  }

  /** Most components are scalars, and the type test costs less than a megamorphic call. */
  private static void writeComponent(CompactWriter writer, CompactCodec codec, Object value) {
    if (codec instanceof ScalarCodec scalarCodec) {
      scalarCodec.writeValue(writer, value);
    } else {
      codec.writeValue(writer, value);
    }
  }

  private static Object readComponent(CompactReader reader, CompactCodec codec) {
    return codec instanceof ScalarCodec scalarCodec
        ? scalarCodec.readValue(reader)
        : codec.readValue(reader);
  }

  private Object createRecord(@Nullable Object[] values) {
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(
          "Cannot create %s: %s".formatted(constructor.getName(), e.getCause()), e);
    }
  }

  private CompactCodec[] getComponentCodecs() {
    CompactCodec[] codecs = componentCodecs;
    if (codecs == null) {
      codecs =
          Arrays.stream(fields)
              .map(field -> CompactCodec.of(field.getGenericType()))
              .toArray(CompactCodec[]::new);
      componentCodecs = codecs;
    }
    return codecs;
  }
}
