package io.fenceline.ingest.kafka;

import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Records;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.feed.FeedDecoder;
import io.fenceline.ingest.feed.OptionalFields;
import io.fenceline.ingest.table.ColumnNames;
import io.fenceline.ingest.table.Message;
import io.fenceline.ingest.table.TableReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/**
 * Decodes records whose values a {@link KafkaValueReader} turns into messages.
 *
 * <p>Invariant: records are decoded together only if that gives the rows of decoding them one after
 * another, so that the boundaries of polls change nothing. Thread-safe.
 */
final class KafkaRecordDecoder {
  private static final int SAMPLE_RECORD_COUNT = 100;
  private static final ObjectReader JSON =
      Codec.getJsonMapper().reader().with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS);

  private final ReadOptions options;
  private final KafkaValueReader valueReader;
  private final OptionalFields optionalFields;

  /**
   * Rows, and what the checkpoint keeps of their records.
   *
   * @param presentNames the selected fields that at least one of the records has
   */
  record DecodedRecords(
      RecordBatch batch, List<String> presentNames, AvroFields avroFields, List<String> notes) {
    KafkaCheckpoint updateCheckpoint(KafkaCheckpoint checkpoint) {
      return checkpoint
          .withSeenFields(presentNames)
          .withAliases(avroFields.getPathsByAlias())
          .withOmittedFields(avroFields.getOmittedPaths())
          .withNotes(notes);
    }
  }

  KafkaRecordDecoder(KafkaSource source) {
    // A record's JSON is UTF-8, whatever the files of the source's specification are.
    options = Records.replaceComponent(ReadOptions.orDefault(source.options()), "encoding", null);
    valueReader = new KafkaValueReader(source);
    optionalFields = new OptionalFields(options);
  }

  /**
   * Returns the rows of {@code records}, or nothing if there are several and the caller must split
   * them. Throws the reason why a single record is invalid.
   *
   * @param checkpoint has the fields and aliases of earlier records
   */
  Optional<DecodedRecords> decodeRecords(
      List<ConsumerRecord<byte[], byte[]>> records, Schema schema, KafkaCheckpoint checkpoint) {
    Set<String> seenNames = checkpoint.seenFields();
    boolean isSingle = records.size() == 1;
    String name = describeRecord(records.getFirst());
    try {
      Map<String, Integer> countsByField = new HashMap<>();
      var avroFields = new AvroFields(name, schema, options, checkpoint);
      List<Message> messages = new ArrayList<>();
      for (ConsumerRecord<byte[], byte[]> record : records) {
        Message message =
            record.value() == null
                ? null
                : valueReader.readMessage(
                    name, record.value(), !schema.columns().isEmpty(), avroFields);
        if (message == null || !countFields(message, countsByField)) {
          throw new FencelineException(
              ErrorCode.INVALID_INPUT, name + ": the value is not one JSON object with fields");
        }
        messages.add(message);
      }
      avroFields.checkBinaryFields();
      if (!isSingle && hasMixedSpellings(countsByField, records.size())) {
        return Optional.empty();
      }
      List<String> presentNames = optionalFields.listPresentNames(countsByField.keySet());
      // Among several records, a field may first appear after its misspelling.
      optionalFields.checkSpelling(
          name,
          countsByField.keySet(),
          isSingle ? Stream.concat(seenNames.stream(), presentNames.stream()).toList() : seenNames);
      List<String> notes = new ArrayList<>(avroFields.getNotes());
      RecordBatch batch;
      try {
        batch = decodeMessages(name, messages, schema, notes::add);
      } catch (FencelineException e) {
        throw isSingle ? classifyFailure(name, messages.getFirst(), e) : e;
      }
      // A new column takes its type and spelling from its first value alone.
      return isSingle
              || schema
                  .columns()
                  .containsAll(SourceMetadata.getValueSchema(batch.schema()).columns())
          ? Optional.of(new DecodedRecords(batch, presentNames, avroFields, notes))
          : Optional.empty();
    } catch (FencelineException e) {
      if (isSingle) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Tells whether the options name an optional field that no stored record has had. */
  boolean hasUnseenFields(KafkaCheckpoint checkpoint) {
    return !optionalFields.listAbsentNames(checkpoint.seenFields()).isEmpty();
  }

  /** Adds the aliases in the schemas of {@code records}, which need not be valid. */
  KafkaCheckpoint addAliases(
      Iterable<ConsumerRecord<byte[], byte[]>> records, KafkaCheckpoint checkpoint) {
    var avroFields = new AvroFields("", Schema.of(), options, checkpoint);
    for (ConsumerRecord<byte[], byte[]> record : records) {
      try {
        if (record.value() != null) {
          var _ = valueReader.readMessage("", record.value(), true, avroFields);
        }
      } catch (SchemaRegistryClient.OutageException e) {
        throw e;
      } catch (FencelineException _) {
        // The source reports this error when it reaches the record.
      }
    }
    return checkpoint.withAliases(avroFields.getPathsByAlias());
  }

  private RecordBatch decodeMessages(
      String name, List<Message> messages, Schema schema, Consumer<String> notes) {
    return new FeedDecoder(schema, options)
        .reportNotes(notes)
        .acceptAbsentFields(optionalFields::listAbsentNames)
        .decodeBatch(TableReader.openMessages(name, messages, schema, options));
  }

  /** A typed record that a new dataset would take is valid, and must not be skipped. */
  private FencelineException classifyFailure(
      String name, Message message, FencelineException failure) {
    if (message instanceof Message.Json || failure.getErrorCode() != ErrorCode.INVALID_INPUT) {
      return failure;
    }
    try {
      var _ = decodeMessages(name, List.of(message), Schema.of(), _ -> {});
    } catch (FencelineException e) {
      return failure;
    }
    return new FencelineException(
        ErrorCode.SCHEMA_MISMATCH,
        failure.getMessage()
            + ". The record fits its Avro schema, so it is invalid only if --type names the column's type",
        failure);
  }

  /** Returns the event times of the valid records among the first of {@code records}. */
  LongStream sampleEventTimes(
      List<ConsumerRecord<byte[], byte[]>> records, Schema schema, KafkaCheckpoint checkpoint) {
    return records.stream()
        .limit(SAMPLE_RECORD_COUNT)
        .flatMapToLong(record -> {
          try {
            return decodeRecords(List.of(record), schema, checkpoint).stream()
                .mapToLong(decoded -> decoded.batch().eventTimes()[0]);
          } catch (FencelineException e) {
            return LongStream.empty();
          }
        });
  }

  static String describeRecord(ConsumerRecord<?, ?> record) {
    return "%s-%d offset %d".formatted(record.topic(), record.partition(), record.offset());
  }

  /** Among {@code price} and {@code Price}, one record's spelling would hide the other's. */
  private boolean hasMixedSpellings(Map<String, Integer> countsByField, int recordCount) {
    return countsByField.keySet().stream()
        .collect(Collectors.groupingBy(ColumnNames::normalizeName))
        .entrySet()
        .stream()
        .filter(group -> group.getValue().size() > 1 && optionalFields.isSelected(group.getKey()))
        .flatMap(group -> group.getValue().stream())
        .anyMatch(field -> countsByField.getOrDefault(field, 0) < recordCount);
  }

  /** Returns false unless {@code message} is one object with at least one field. */
  private boolean countFields(Message message, Map<String, Integer> countsByField) {
    return switch (message) {
      case Message.Json json -> countJsonFields(json.text(), countsByField);
      case Message.Typed typed -> countTypedFields(typed.fields(), "", countsByField);
    };
  }

  private boolean countTypedFields(
      JsonNode object, String prefix, Map<String, Integer> countsByField) {
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      String path = prefix.isEmpty() ? field.getKey() : prefix + field.getKey();
      countsByField.merge(path, 1, Integer::sum);
      if (field.getValue().isObject() && optionalFields.hasSelectedChild(path)) {
        countTypedFields(field.getValue(), path + ".", countsByField);
      }
    }
    return !object.isEmpty();
  }

  private boolean countJsonFields(byte[] value, Map<String, Integer> countsByField) {
    try (JsonParser parser = JSON.createParser(value)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return false;
      }
      return countObjectFields(parser, "", countsByField) && parser.nextToken() == null;
    } catch (JacksonException e) {
      return false;
    }
  }

  /** Counts the paths in the rest of an object, and returns whether it has a field. */
  private boolean countObjectFields(
      JsonParser parser, String prefix, Map<String, Integer> countsByField) {
    boolean hasField = false;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      hasField = true;
      String path = prefix + name;
      countsByField.merge(path, 1, Integer::sum);
      if (parser.nextToken() == JsonToken.START_OBJECT && optionalFields.hasSelectedChild(path)) {
        countObjectFields(parser, path + ".", countsByField);
      } else {
        parser.skipChildren();
      }
    }
    return hasField;
  }
}
