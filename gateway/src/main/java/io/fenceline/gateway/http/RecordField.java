package io.fenceline.gateway.http;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A record component as JSON shows it. */
record RecordField(
    String name,
    Class<?> rawType,
    Type genericType,
    boolean isNullable,
    boolean hasNullableValues) {
  private static final ClassValue<List<RecordField>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<RecordField> computeValue(Class<?> recordType) {
          return Arrays.stream(recordType.getRecordComponents())
              .map(RecordField::describeComponent)
              .toList();
        }
      };

  static List<RecordField> listFields(Class<?> recordType) {
    return FIELDS.get(recordType);
  }

  private static RecordField describeComponent(RecordComponent component) {
    return new RecordField(
        component.getName().replaceAll("([A-Z]+)", "_$1").toLowerCase(Locale.ROOT),
        component.getType(),
        component.getGenericType(),
        component.getAnnotatedType().isAnnotationPresent(Nullable.class),
        component.getType() == Map.class
            && component.getAnnotatedType() instanceof AnnotatedParameterizedType map
            && map.getAnnotatedActualTypeArguments()[1].isAnnotationPresent(Nullable.class));
  }

  boolean isCollection() {
    return Collection.class.isAssignableFrom(rawType);
  }

  boolean isRequiredInRequest() {
    return !isNullable && !rawType.isPrimitive() && !isCollection() && rawType != Map.class;
  }

  /** Returns the class of a collection's elements or a map's values, or else the field's own. */
  Class<?> getElementType() {
    return genericType instanceof ParameterizedType parameterized
            && List.of(parameterized.getActualTypeArguments()).getLast() instanceof Class<?> element
        ? element
        : rawType;
  }
}
