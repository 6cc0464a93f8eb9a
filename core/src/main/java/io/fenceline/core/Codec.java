package io.fenceline.core;

import com.fasterxml.jackson.annotation.JsonInclude;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Encodes records: as CBOR for definitions and registry values, and as JSON for files and HTTP.
 *
 * <p>Only record components are encoded. Names are snake_case and enum constants are lowercase. A
 * decoder ignores unknown fields and reads a missing one as null, 0 or false, so adding a component
 * keeps stored data readable. Thread-safe.
 */
public final class Codec {
  private Codec() {}

  // Each mapper is created at first use, because the command line needs only one.
  private static final class Binary {
    static final ObjectMapper MAPPER =
        buildMapper(
            CBORMapper.builder()
                .changeDefaultPropertyInclusion(
                    inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL)));
  }

  private static final class Json {
    static final ObjectMapper MAPPER =
        buildMapper(JsonMapper.builder().addModule(RecordInstantiator.createModule()));
  }

  public static byte[] encode(Object value) {
    return Binary.MAPPER.writeValueAsBytes(value);
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return Binary.MAPPER.readValue(bytes, type);
  }

  public static String toJson(Object value) {
    return Json.MAPPER.writeValueAsString(value);
  }

  public static <T> T fromJson(String json, Class<T> type) {
    return Json.MAPPER.readValue(json, type);
  }

  /** Returns the CBOR mapper, for streams and generic types. */
  public static ObjectMapper getBinaryMapper() {
    return Binary.MAPPER;
  }

  /** Returns the JSON mapper, for streams, trees and generic types. */
  public static ObjectMapper getJsonMapper() {
    return Json.MAPPER;
  }

  private static ObjectMapper buildMapper(MapperBuilder<?, ?> builder) {
    return builder
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
        .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
        .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
        .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .build();
  }
}
