package io.fenceline.ingest.kafka;

import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.table.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.Optional;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns a record's value into a {@link Message}: it removes a schema registry's prefix, and
 * converts Avro. Thread-safe.
 */
final class KafkaValueReader {
  /** A zero, and a schema id of four bytes. */
  private static final int PREFIX_BYTE_COUNT = 5;

  private final @Nullable Schema fixedSchema;
  private final @Nullable SchemaRegistryClient registry;

  /** Refuses invalid options, and makes no request. */
  KafkaValueReader(KafkaSource source) {
    if (source.avroSchema() != null && source.schemaRegistry() != null) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT, "--avro-schema cannot be combined with --schema-registry");
    }
    registry =
        source.schemaRegistry() == null
            ? null
            : new SchemaRegistryClient(source, source.schemaRegistry());
    try {
      fixedSchema =
          source.avroSchema() == null ? null : AvroConverter.parseWriterSchema(source.avroSchema());
    } catch (AvroRuntimeException | IllegalArgumentException e) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT, "Invalid --avro-schema: " + e.getMessage(), e);
    }
  }

  /**
   * {@code name} is that of the record. Without {@code hasReadRecords}, a value that cannot be read
   * is the fault of the options, and so is not skipped.
   */
  Message readMessage(String name, byte[] value, boolean hasReadRecords, AvroFields fields) {
    ErrorCode errorCode = hasReadRecords ? ErrorCode.INVALID_INPUT : ErrorCode.INVALID_ARGUMENT;
    if (fixedSchema != null) {
      return convertAvro(name, fixedSchema, value, 0, errorCode, fields);
    }
    if (value.length <= PREFIX_BYTE_COUNT || value[0] != 0) {
      return new Message.Json(value);
    }
    int schemaId = ByteBuffer.wrap(value).getInt(1);
    if (registry == null && value[PREFIX_BYTE_COUNT] != '{') {
      throw new FencelineException(
          errorCode,
          "%s: the value starts with the schema id %d, and is not JSON. For Avro, add the source again with --schema-registry URL"
              .formatted(name, schemaId));
    }
    Optional<Schema> schema =
        registry == null ? Optional.empty() : registry.findAvroSchema(schemaId);
    return schema.isPresent()
        ? convertAvro(name, schema.get(), value, PREFIX_BYTE_COUNT, errorCode, fields)
        : new Message.Json(Arrays.copyOfRange(value, PREFIX_BYTE_COUNT, value.length));
  }

  private static Message convertAvro(
      String name,
      Schema schema,
      byte[] value,
      int offset,
      ErrorCode errorCode,
      AvroFields fields) {
    try {
      if (AvroConverter.convertDatum(schema, value, offset, fields) instanceof ObjectNode record) {
        return new Message.Typed(record);
      }
      throw new IOException("it has no fields");
    } catch (IOException
        | AvroRuntimeException
        | DateTimeException
        | ArithmeticException
        | IndexOutOfBoundsException
        | NumberFormatException
        | UnsupportedOperationException e) {
      throw new FencelineException(
          errorCode,
          "%s: the value is not an Avro record of schema '%s': %s"
              .formatted(name, schema.getFullName(), e),
          e);
    }
  }
}
