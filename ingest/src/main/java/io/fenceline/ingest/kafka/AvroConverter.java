package io.fenceline.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.Codec;
import java.io.ByteArrayOutputStream;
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
import java.util.function.Consumer;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import tools.jackson.core.JsonGenerator;

/**
 * Converts one Avro value to JSON. Unlike Avro's own reader, it allocates no more than the value's
 * size allows, whatever lengths damaged bytes state. Not thread-safe.
 */
final class AvroConverter {
  private final BinaryDecoder input;
  private final JsonGenerator output;
  private final int byteCount;
  private final Consumer<String> stringFields;
  private long itemCount;

  private AvroConverter(
      BinaryDecoder input, JsonGenerator output, int byteCount, Consumer<String> stringFields) {
    this.stringFields = stringFields;
    this.input = input;
    this.output = output;
    this.byteCount = byteCount;
  }

  /**
   * Converts the bytes of {@code value} from {@code offset} on, which must be exactly one datum.
   *
   * @param stringFields receives the path of each field that is text, even if it has only digits
   */
  static byte[] convertToJson(
      Schema schema, byte[] value, int offset, Consumer<String> stringFields) throws IOException {
    BinaryDecoder input =
        DecoderFactory.get().binaryDecoder(value, offset, value.length - offset, null);
    var json = new ByteArrayOutputStream();
    try (JsonGenerator output = Codec.getJsonMapper().createGenerator(json)) {
      new AvroConverter(input, output, value.length, stringFields).convertValue(schema, "");
    }
    if (!input.isEnd()) {
      throw new IOException("it has bytes after its last field");
    }
    return json.toByteArray();
  }

  private void convertValue(Schema schema, String path) throws IOException {
    switch (schema.getType()) {
      case RECORD -> {
        output.writeStartObject();
        for (Schema.Field field : schema.getFields()) {
          output.writeName(field.name());
          convertValue(field.schema(), appendName(path, field.name()));
        }
        output.writeEndObject();
      }
      case ARRAY -> {
        output.writeStartArray();
        for (long count = input.readArrayStart(); count > 0; count = input.arrayNext()) {
          addItems(count);
          for (long index = 0; index < count; index++) {
            convertValue(schema.getElementType(), path);
          }
        }
        output.writeEndArray();
      }
      case MAP -> {
        output.writeStartObject();
        for (long count = input.readMapStart(); count > 0; count = input.mapNext()) {
          addItems(count);
          for (long index = 0; index < count; index++) {
            String name = readString();
            output.writeName(name);
            convertValue(schema.getValueType(), appendName(path, name));
          }
        }
        output.writeEndObject();
      }
      case UNION -> convertValue(schema.getTypes().get(input.readIndex()), path);
      case ENUM -> writeString(path, schema.getEnumSymbols().get(input.readEnum()));
      case STRING -> writeString(path, readString());
      case BYTES -> writeBytes(schema, path, readBytes(input.readLong()));
      case FIXED -> writeBytes(schema, path, readBytes(schema.getFixedSize()));
      case INT, LONG -> writeInteger(schema, input.readLong());
      case FLOAT -> writeFloat(input.readFloat());
      case DOUBLE -> writeFloat(input.readDouble());
      case BOOLEAN -> output.writeBoolean(input.readBoolean());
      case NULL -> output.writeNull();
    }
  }

  private static String appendName(String path, String name) {
    return path.isEmpty() ? name : path + "." + name;
  }

  private void writeString(String path, String text) {
    stringFields.accept(path);
    output.writeString(text);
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

  private void writeBytes(Schema schema, String path, byte[] bytes) {
    if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
      output.writeNumber(new BigDecimal(new BigInteger(bytes), decimal.getScale()).toPlainString());
    } else {
      writeString(path, HexFormat.of().formatHex(bytes));
    }
  }

  private void writeFloat(double value) {
    if (Double.isFinite(value)) {
      output.writeNumber(value);
    } else {
      output.writeNull();
    }
  }

  private void writeInteger(Schema schema, long value) {
    String type = schema.getLogicalType() == null ? "" : schema.getLogicalType().getName();
    ChronoUnit unit =
        type.endsWith("millis")
            ? ChronoUnit.MILLIS
            : type.endsWith("micros") ? ChronoUnit.MICROS : ChronoUnit.NANOS;
    if (type.equals("date")) {
      output.writeString(LocalDate.ofEpochDay(value).toString());
    } else if (type.startsWith("timestamp-")) {
      output.writeString(Instant.EPOCH.plus(value, unit).toString());
    } else if (type.startsWith("local-timestamp-")) {
      output.writeString(
          DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
              LocalDateTime.ofInstant(Instant.EPOCH.plus(value, unit), ZoneOffset.UTC)));
    } else if (type.startsWith("time-")) {
      output.writeString(
          DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.MIDNIGHT.plus(value, unit)));
    } else {
      output.writeNumber(value);
    }
  }
}
