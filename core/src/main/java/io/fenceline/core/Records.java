package io.fenceline.core;

import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Creates and copies public records without listing all their components, so that a caller keeps
 * working when a record gains one. It uses reflection, and is not for per-row paths.
 */
public final class Records {
  private Records() {}

  /** Creates a record whose components after {@code leadingValues} are null, 0, false or empty. */
  public static <R extends Record> R createRecord(Class<R> type, Object... leadingValues) {
    RecordComponent[] components = type.getRecordComponents();
    if (leadingValues.length > components.length) {
      throw new IllegalArgumentException(
          "%s has %d components, not %d"
              .formatted(type.getSimpleName(), components.length, leadingValues.length));
    }
    @Nullable Object[] values = Arrays.copyOf(leadingValues, components.length, Object[].class);
    for (int index = leadingValues.length; index < values.length; index++) {
      values[index] = getDefaultValue(components[index].getType());
    }
    return callConstructor(type, components, values);
  }

  /** Returns a copy of {@code record} in which the component {@code name} is {@code value}. */
  public static <R extends Record> R replaceComponent(
      R record, String name, @Nullable Object value) {
    @SuppressWarnings("unchecked")
    var type = (Class<R>) record.getClass();
    RecordComponent[] components = type.getRecordComponents();
    if (Arrays.stream(components).noneMatch(component -> component.getName().equals(name))) {
      throw new IllegalArgumentException(
          "%s has no component '%s'".formatted(type.getSimpleName(), name));
    }
    @Nullable Object[] values = new Object[components.length];
    for (int index = 0; index < values.length; index++) {
      RecordComponent component = components[index];
      try {
        values[index] =
            component.getName().equals(name) ? value : component.getAccessor().invoke(record);
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException("Cannot read " + component, e);
      }
    }
    return callConstructor(type, components, values);
  }

  private static @Nullable Object getDefaultValue(Class<?> type) {
    if (type.isPrimitive()) {
      return Array.get(Array.newInstance(type, 1), 0);
    }
    return type == List.class ? List.of() : type == Map.class ? Map.of() : null;
  }

  private static <R> R callConstructor(
      Class<R> type, RecordComponent[] components, @Nullable Object[] values) {
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class[]::new);
    try {
      return type.getConstructor(types).newInstance(values);
    } catch (InvocationTargetException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Cannot create a " + type.getName(), e);
    }
  }
}
