package io.fenceline.testing.faults.load;

import io.fenceline.core.Codec;
import io.fenceline.core.Times;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Converts between the API's JSON and a history's numbers. */
final class JsonFields {
  private JsonFields() {}

  static JsonNode parseJson(String text) {
    return Codec.getJsonMapper().readTree(text);
  }

  static String getText(JsonNode node, String name) {
    return node.required(name).asString();
  }

  static long getLong(JsonNode node, String name) {
    return node.required(name).asLong();
  }

  static long getTime(JsonNode node, String name) {
    return Times.parse(getText(node, name));
  }

  static @Nullable Long findTime(JsonNode node, String name) {
    return node.hasNonNull(name) ? getTime(node, name) : null;
  }

  static double toDouble(JsonNode value) {
    return value.isNull() ? Double.NaN : value.asDouble();
  }
}
