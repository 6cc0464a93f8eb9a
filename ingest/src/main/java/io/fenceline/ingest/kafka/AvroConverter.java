package io.fenceline.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Converts one Avro value to a tree whose nodes have the schema's types. Times become ISO text, and
 * bytes hexadecimal text. Unlike Avro's own reader, it allocates no more than the value's size
 * allows, whatever lengths damaged bytes state. Not thread-safe.
 */
final class AvroConverter {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final int MAX_DEPTH = 200;

  /** Bounds the length of a decimal's text. */
  private static final int MAX_DECIMAL_SCALE = 1000;

  private final BinaryDecoder input;
  private final int byteCount;
  private final AvroFields fields;
  private long itemCount;

  private AvroConverter(byte[] value, int offset, AvroFields fields) {
    input = DecoderFactory.get().binaryDecoder(value, offset, value.length - offset, null);
    byteCount = value.length;
    this.fields = fields;
  }

  /** Decoding uses no default or namespace, so Avro's own readers do not validate them either. */
  static Schema parseWriterSchema(String json) {
    return new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false).parse(json);
  }

  /**
   * Converts the bytes of {@code value} from {@code offset} on, which must be exactly one datum.
   */
  static JsonNode convertDatum(Schema schema, byte[] value, int offset, AvroFields fields)
      throws IOException {
    var converter = new AvroConverter(value, offset, fields);
    JsonNode datum = converter.convertValue(schema, "", 0);
    converter.checkEnd();
    return datum;
  }

  private void checkEnd() throws IOException {
    if (!input.isEnd()) {
      throw new IOException("it has bytes after its last field");
    }
  }

  private JsonNode convertValue(Schema schema, String path, int depth) throws IOException {
    if (depth > MAX_DEPTH) {
      throw new IOException("it has more than %d levels of nesting".formatted(MAX_DEPTH));
    }
    return switch (schema.getType()) {
      case RECORD -> convertRecord(schema, path, depth + 1);
      case ARRAY -> convertArray(schema, path, depth + 1);
      case MAP -> convertMap(schema, path, depth + 1);
      case UNION -> convertUnion(schema, path, depth);
      case ENUM -> NODES.stringNode(schema.getEnumSymbols().get(input.readEnum()));
      case STRING -> NODES.stringNode(readString());
      case BYTES -> convertBytes(schema, path, readBytes(input.readLong()));
      case FIXED -> convertBytes(schema, path, readBytes(schema.getFixedSize()));
      case INT, LONG -> convertInteger(schema, input.readLong());
      case FLOAT -> replaceNonFinite(NODES.numberNode(input.readFloat()));
      case DOUBLE -> replaceNonFinite(NODES.numberNode(input.readDouble()));
      case BOOLEAN -> NODES.booleanNode(input.readBoolean());
      case NULL -> NODES.nullNode();
    };
  }

  private JsonNode convertRecord(Schema schema, String path, int depth) throws IOException {
    ObjectNode object = NODES.objectNode();
    List<String> names = fields.resolveNames(schema, path);
    for (Schema.Field field : schema.getFields()) {
      String name = names.get(field.pos());
      object.set(name, convertValue(field.schema(), AvroFields.appendName(path, name), depth));
    }
    return object;
  }

  private JsonNode convertArray(Schema schema, String path, int depth) throws IOException {
    ArrayNode array = NODES.arrayNode();
    for (long count = input.readArrayStart(); count > 0; count = input.arrayNext()) {
      addItems(count);
      for (long index = 0; index < count; index++) {
        array.add(convertValue(schema.getElementType(), path, depth));
      }
    }
    return array;
  }

  private JsonNode convertMap(Schema schema, String path, int depth) throws IOException {
    ObjectNode object = NODES.objectNode();
    for (long count = input.readMapStart(); count > 0; count = input.mapNext()) {
      addItems(count);
      for (long index = 0; index < count; index++) {
        String name = readString();
        object.set(
            name, convertValue(schema.getValueType(), AvroFields.appendName(path, name), depth));
      }
    }
    return object;
  }

  /** An integer that could be a float becomes a decimal, which gets a float64 column. */
  private JsonNode convertUnion(Schema schema, String path, int depth) throws IOException {
    JsonNode value = convertValue(schema.getTypes().get(input.readIndex()), path, depth);
    return value.isLong() && schema.getTypes().stream().anyMatch(AvroConverter::isFloat)
        ? DecimalNode.valueOf(BigDecimal.valueOf(value.longValue()))
        : value;
  }

  private static boolean isFloat(Schema schema) {
    return schema.getType() == Schema.Type.FLOAT || schema.getType() == Schema.Type.DOUBLE;
  }

  private void addItems(long count) throws IOException {
    itemCount += count;
    if (itemCount > byteCount) {
      throw new IOException("it states more items than it has bytes");
    }
  }

  private String readString() throws IOException {
    return UTF_8.newDecoder().decode(ByteBuffer.wrap(readBytes(input.readLong()))).toString();
  }

  private byte[] readBytes(long length) throws IOException {
    if (length < 0 || length > byteCount) {
      throw new IOException("it states a length of %d bytes".formatted(length));
    }
    byte[] bytes = new byte[(int) length];
    input.readFixed(bytes);
    return bytes;
  }

  private JsonNode convertBytes(Schema schema, String path, byte[] bytes) throws IOException {
    if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
      return createDecimal(bytes, decimal.getScale());
    }
    if (schema.getLogicalType() instanceof LogicalTypes.BigDecimal) {
      var content = new AvroConverter(bytes, 0, fields);
      JsonNode decimal =
          createDecimal(content.readBytes(content.input.readLong()), content.input.readInt());
      content.checkEnd();
      return decimal;
    }
    fields.addBinaryPath(path);
    return NODES.stringNode(HexFormat.of().formatHex(bytes));
  }

  private static JsonNode createDecimal(byte[] unscaledValue, int scale) throws IOException {
    if (scale < -MAX_DECIMAL_SCALE || scale > MAX_DECIMAL_SCALE) {
      throw new IOException("a decimal has the unsupported scale " + scale);
    }
    return DecimalNode.valueOf(new BigDecimal(new BigInteger(unscaledValue), scale));
  }

  private static JsonNode replaceNonFinite(JsonNode number) {
    return Double.isFinite(number.numberValue().doubleValue()) ? number : NODES.nullNode();
  }

  private static JsonNode convertInteger(Schema schema, long value) {
    String type = schema.getLogicalType() == null ? "" : schema.getLogicalType().getName();
    ChronoUnit unit =
        type.endsWith("millis")
            ? ChronoUnit.MILLIS
            : type.endsWith("micros") ? ChronoUnit.MICROS : ChronoUnit.NANOS;
    if (type.equals("date")) {
      return NODES.stringNode(LocalDate.ofEpochDay(value).toString());
    }
    if (type.startsWith("timestamp-")) {
      return NODES.stringNode(Instant.EPOCH.plus(value, unit).toString());
    }
    if (type.startsWith("local-timestamp-")) {
      return NODES.stringNode(
          DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
              LocalDateTime.ofInstant(Instant.EPOCH.plus(value, unit), ZoneOffset.UTC)));
    }
    return type.startsWith("time-")
        ? NODES.stringNode(
            DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.MIDNIGHT.plus(value, unit)))
        : NODES.numberNode(value);
  }
}
