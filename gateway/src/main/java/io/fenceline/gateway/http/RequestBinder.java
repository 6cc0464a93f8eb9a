package io.fenceline.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Builds a request record from the path, the query and the JSON body. It refuses unknown fields,
 * because a misspelled {@code to} would silently select other windows.
 */
final class RequestBinder {
  private static final ObjectMapper MAPPER =
      Codec.getJsonMapper()
          .rebuild()
          .addModule(new SimpleModule().addDeserializer(Instant.class, new TimeDeserializer()))
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .build();

  /** Accepts the same times as the command line. */
  private static final class TimeDeserializer extends ValueDeserializer<Instant> {
    @Override
    public Instant deserialize(JsonParser parser, DeserializationContext context) {
      return Times.toInstant(Times.parse(parser.getString()));
    }
  }

  private RequestBinder() {}

  static <Q extends Record> Q bindRequest(
      Class<Q> type,
      Map<String, String> pathParameters,
      Map<String, List<String>> query,
      byte[] jsonBody) {
    try {
      JsonNode body = jsonBody.length == 0 ? MAPPER.createObjectNode() : MAPPER.readTree(jsonBody);
      if (!(body instanceof ObjectNode fields)) {
        throw createError("The request body must be a JSON object");
      }
      query.forEach(
          (name, values) -> fields.set(name, parseQueryValues(getField(type, name), values)));
      pathParameters.forEach(fields::put);
      checkUnicode("the request", fields);
      completeFields(type, fields);
      return MAPPER.treeToValue(fields, type);
    } catch (JacksonException e) {
      throw e.getCause() instanceof FencelineException cause
          ? cause
          : createError(describeFailure(e));
    }
  }

  private static RecordField getField(Class<?> type, String name) {
    List<RecordField> fields = RecordField.listFields(type);
    for (RecordField field : fields) {
      if (field.name().equals(name)) {
        return field;
      }
    }
    throw createError(
        "Unknown field '%s'; expected one of %s"
            .formatted(name, fields.stream().map(RecordField::name).toList()));
  }

  private static JsonNode parseQueryValues(RecordField field, List<String> values) {
    boolean isObject = field.rawType() == Map.class || field.getElementType().isRecord();
    ArrayNode elements = MAPPER.createArrayNode();
    for (String value : values) {
      elements.add(
          isObject && value.startsWith("{") ? MAPPER.readTree(value) : elements.stringNode(value));
    }
    if (field.isCollection()) {
      return elements;
    }
    if (values.size() != 1) {
      throw createError(
          "Field '%s' has %d values; expected 1".formatted(field.name(), values.size()));
    }
    return elements.get(0);
  }

  /** A JSON escape can spell half a surrogate pair, which UTF-8 cannot store. */
  private static void checkUnicode(String location, JsonNode node) {
    if (node.isString()) {
      checkUnicode(location, node.stringValue());
    } else if (node.isArray()) {
      node.forEach(element -> checkUnicode(location, element));
    } else {
      node.forEachEntry((name, value) -> {
        checkUnicode(location, name);
        checkUnicode("field '" + name + "'", value);
      });
    }
  }

  private static void checkUnicode(String location, String text) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw createError("A string in %s has an unpaired surrogate".formatted(location));
    }
  }

  /** Checks names and required fields at every depth, and makes absent collections empty. */
  private static void completeFields(Class<?> type, ObjectNode object) {
    object.propertyNames().forEach(name -> getField(type, name));
    for (RecordField field : RecordField.listFields(type)) {
      if (object.hasNonNull(field.name())) {
        completeElements(field, object.get(field.name()));
      } else if (field.isRequiredInRequest()) {
        throw createError("Field '%s' is required".formatted(field.name()));
      } else if (!field.isNullable() && field.isCollection()) {
        object.putArray(field.name());
      } else if (!field.isNullable() && field.rawType() == Map.class) {
        object.putObject(field.name());
      }
    }
  }

  private static void completeElements(RecordField field, JsonNode value) {
    boolean isContainer = field.isCollection() || field.rawType() == Map.class;
    for (JsonNode element : isContainer ? value.values() : List.of(value)) {
      if (element.isNull()) {
        throw createError("Field '%s' must not contain null".formatted(field.name()));
      }
      if (field.getElementType() == String.class && element.isContainer()) {
        throw createError(describeWrongType(field.name()));
      }
      if (field.getElementType().isRecord() && element instanceof ObjectNode nested) {
        completeFields(field.getElementType(), nested);
      }
    }
  }

  private static String describeFailure(JacksonException failure) {
    if (failure.getPath().isEmpty()) {
      return "Invalid JSON: " + failure.getOriginalMessage();
    }
    String name = failure.getPath().getFirst().getPropertyName();
    if (!(failure instanceof InvalidFormatException invalid)) {
      return describeWrongType(name);
    }
    Class<?> type = invalid.getTargetType();
    String expected =
        type.isEnum()
            ? "one of " + Arrays.toString(type.getEnumConstants())
            : "type " + type.getSimpleName();
    return "Invalid %s='%s': expected %s"
        .formatted(name, invalid.getValue(), expected.toLowerCase(Locale.ROOT));
  }

  private static String describeWrongType(String name) {
    return "Field '%s' has the wrong JSON type or is out of range".formatted(name);
  }

  private static FencelineException createError(String message) {
    return new FencelineException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
