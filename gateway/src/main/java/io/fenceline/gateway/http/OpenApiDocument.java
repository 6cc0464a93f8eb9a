package io.fenceline.gateway.http;

import com.fasterxml.jackson.annotation.JsonValue;
import io.fenceline.client.http.ByteStream;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.ErrorResponse;
import io.fenceline.client.http.Permission;
import io.fenceline.core.Codec;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Derives an OpenAPI 3.1 description from the endpoints that a router serves. */
public final class OpenApiDocument {
  private static final Map<Class<?>, String> SCALAR_TYPES =
      Map.of(
          boolean.class,
          "boolean",
          Boolean.class,
          "boolean",
          int.class,
          "integer",
          Integer.class,
          "integer",
          long.class,
          "integer",
          Long.class,
          "integer",
          double.class,
          "number",
          Double.class,
          "number");

  private final ObjectNode root = Codec.getJsonMapper().createObjectNode();
  private final ObjectNode schemas = root.objectNode();

  private OpenApiDocument() {}

  public static ObjectNode describeEndpoints(List<Endpoint<?, ?>> endpoints) {
    var document = new OpenApiDocument();
    ObjectNode root = document.root.put("openapi", "3.1.0");
    root.putObject("info").put("title", "Fenceline").put("version", "1");
    root.putArray("security").addObject().putArray("token");
    ObjectNode paths = root.putObject("paths");
    for (Endpoint<?, ?> endpoint : endpoints) {
      document.describeOperation(
          endpoint,
          paths
              .withObjectProperty(endpoint.path())
              .putObject(endpoint.method().toLowerCase(Locale.ROOT)));
    }
    ObjectNode components = root.putObject("components").set("schemas", document.schemas);
    components
        .putObject("securitySchemes")
        .putObject("token")
        .put("type", "http")
        .put("scheme", "bearer");
    return root;
  }

  private void describeOperation(Endpoint<?, ?> endpoint, ObjectNode operation) {
    operation.put("summary", endpoint.summary()).put("x-permission", endpoint.permission().name());
    if (endpoint.permission() == Permission.PUBLIC || endpoint.isSigned()) {
      operation.putArray("security");
    }
    describeRequest(endpoint, operation);
    ObjectNode responses = operation.putObject("responses");
    ObjectNode success = responses.putObject("200").put("description", "Success");
    for (String mediaType : endpoint.responseMediaTypes()) {
      addContent(success, mediaType, describeType(endpoint.responseType()));
    }
    addContent(
        responses.putObject("default").put("description", "Failure"),
        Endpoint.JSON_MEDIA_TYPE,
        describeType(ErrorResponse.class));
  }

  private void describeRequest(Endpoint<?, ?> endpoint, ObjectNode operation) {
    var bodyFields = new ArrayList<RecordField>();
    for (RecordField field : RecordField.listFields(endpoint.requestType())) {
      boolean isInPath = endpoint.getPathParameters().contains(field.name());
      if (!isInPath && endpoint.hasJsonBody()) {
        bodyFields.add(field);
        continue;
      }
      ObjectNode parameter =
          operation
              .withArrayProperty("parameters")
              .addObject()
              .put("name", field.name())
              .put("in", isInPath ? "path" : "query")
              .put("required", isInPath || field.isRequiredInRequest());
      ObjectNode schema = describeType(field.genericType());
      if (schema.has("$ref") || field.rawType() == Map.class) {
        addContent(parameter, Endpoint.JSON_MEDIA_TYPE, schema);
      } else {
        parameter.set("schema", schema);
      }
    }
    if (endpoint.isUpload()) {
      addContent(operation.putObject("requestBody"), Endpoint.BINARY_MEDIA_TYPE, root.objectNode());
    } else if (!bodyFields.isEmpty()) {
      addContent(
          operation.putObject("requestBody"), Endpoint.JSON_MEDIA_TYPE, describeFields(bodyFields));
    }
  }

  private static void addContent(ObjectNode parent, String mediaType, ObjectNode schema) {
    parent.withObjectProperty("content").putObject(mediaType).set("schema", schema);
  }

  private ObjectNode describeFields(List<RecordField> fields) {
    ObjectNode schema = root.objectNode().put("type", "object");
    ObjectNode properties = schema.putObject("properties");
    for (RecordField field : fields) {
      ObjectNode property = describeType(field.genericType());
      if (field.hasNullableValues()) {
        property.set("additionalProperties", allowNull(property.get("additionalProperties")));
      }
      properties.set(field.name(), field.isNullable() ? allowNull(property) : property);
      if (field.isRequiredInRequest()) {
        schema.withArrayProperty("required").add(field.name());
      }
    }
    return schema;
  }

  private ObjectNode allowNull(JsonNode schema) {
    ObjectNode union = root.objectNode();
    union.putArray("anyOf").add(schema).addObject().put("type", "null");
    return union;
  }

  private ObjectNode describeType(Type type) {
    if (!(type instanceof ParameterizedType container)) {
      return describeClass((Class<?>) type);
    }
    ObjectNode element = describeType(List.of(container.getActualTypeArguments()).getLast());
    return Map.class.isAssignableFrom((Class<?>) container.getRawType())
        ? root.objectNode().put("type", "object").set("additionalProperties", element)
        : root.objectNode().put("type", "array").set("items", element);
  }

  private ObjectNode describeClass(Class<?> type) {
    ObjectNode schema = root.objectNode();
    if (type == Object.class || type == ByteStream.class) {
      return schema;
    }
    if (type.isRecord()) {
      return describeRecord(type);
    }
    if (type.isArray() && type != byte[].class) {
      return schema.put("type", "array").set("items", describeClass(type.getComponentType()));
    }
    if (type.isEnum()) {
      schema.set("enum", Codec.getJsonMapper().valueToTree(type.getEnumConstants()));
    } else if (type == Instant.class) {
      schema.put("format", "date-time");
    }
    return schema.put("type", SCALAR_TYPES.getOrDefault(type, "string"));
  }

  private ObjectNode describeRecord(Class<?> type) {
    for (RecordComponent component : type.getRecordComponents()) {
      if (component.getAccessor().isAnnotationPresent(JsonValue.class)) {
        return describeClass(component.getType());
      }
    }
    String name = type.getName().substring(type.getPackageName().length() + 1).replace('$', '.');
    if (!schemas.has(name)) {
      schemas.putObject(name).setAll(describeFields(RecordField.listFields(type)));
    }
    return root.objectNode().put("$ref", "#/components/schemas/" + name);
  }
}
