package io.fenceline.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A request record in its wire form.
 *
 * @param target the path and the query
 * @param jsonBody empty unless the endpoint has a JSON body
 */
record EncodedRequest(String target, byte[] jsonBody) {
  EncodedRequest {
    if (target.length() > Endpoint.MAX_TARGET_BYTE_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The URL has %d bytes; the limit is %d"
              .formatted(target.length(), Endpoint.MAX_TARGET_BYTE_COUNT));
    }
  }

  static <Q extends Record> EncodedRequest encode(Endpoint<Q, ?> endpoint, Q request) {
    ObjectNode fields = Codec.getJsonMapper().valueToTree(request);
    // A null field is omitted, because an older gateway refuses a field that it does not know.
    fields.removeNulls();
    String path = endpoint.path();
    for (String name : endpoint.getPathParameters()) {
      path =
          path.replace("{" + name + "}", encodePathSegment(name, fields.remove(name).asString()));
    }
    return endpoint.hasJsonBody()
        ? new EncodedRequest(path, Codec.getJsonMapper().writeValueAsBytes(fields))
        : new EncodedRequest(path + encodeQuery(fields), new byte[0]);
  }

  private static String encodePathSegment(String name, String value) {
    if (value.isEmpty() || value.equals(".") || value.equals("..")) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT, "Invalid %s='%s'".formatted(name, value));
    }
    return URLEncoder.encode(value, UTF_8).replace("+", "%20");
  }

  /**
   * A list repeats its parameter, and a nested object is JSON text, without nulls and empty lists.
   */
  private static String encodeQuery(ObjectNode fields) {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    for (Map.Entry<String, JsonNode> field : fields.properties()) {
      JsonNode value = field.getValue();
      for (JsonNode element : value.isArray() ? value.values() : List.of(value)) {
        if (element instanceof ObjectNode object) {
          object.removeIf(member -> member.isNull() || (member.isArray() && member.isEmpty()));
        }
        if (!element.isNull()) {
          String text = element.isObject() ? element.toString() : element.asString();
          query.add(field.getKey() + "=" + URLEncoder.encode(text, UTF_8));
        }
      }
    }
    return query.toString();
  }
}
