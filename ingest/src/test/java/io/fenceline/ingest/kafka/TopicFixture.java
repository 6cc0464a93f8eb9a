package io.fenceline.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.TestRows;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.Conversions;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Decodes a topic's records into a dataset in memory, bisecting them as a session does. */
public final class TopicFixture {
  private final ReadOptions options;
  private final List<RecordBatch> batches = new ArrayList<>();
  private Schema schema;
  private KafkaCheckpoint checkpoint = KafkaCheckpoint.parseJson(null);

  /** Single quotes stand for double quotes in all JSON arguments. */
  public TopicFixture(String optionMembers, Schema schema) {
    options = ReadOptions.fromJson("{" + optionMembers.replace('\'', '"') + "}");
    this.schema = schema;
  }

  /** Returns a record's schema with {@code symbol}, {@code event_time} and {@code fields}. */
  static String createSchema(String fields) {
    return ("{'type':'record','name':'Trade','fields':[{'name':'symbol','type':'string'},"
            + "{'name':'event_time','type':{'type':'long','logicalType':'timestamp-millis'}},%s]}")
        .formatted(fields)
        .replace('\'', '"');
  }

  static byte[] encodeRecord(String fields, long seconds, Object... values) throws IOException {
    var avroSchema = AvroConverter.parseWriterSchema(createSchema(fields));
    var record = new GenericData.Record(avroSchema);
    record.put(0, "A");
    record.put(1, 1_700_000_000_000L + 1_000 * seconds);
    for (int index = 0; index < values.length; index++) {
      record.put(2 + index, values[index]);
    }
    var data = new GenericData();
    data.addLogicalTypeConversion(new Conversions.DecimalConversion());
    data.addLogicalTypeConversion(new Conversions.BigDecimalConversion());
    var bytes = new ByteArrayOutputStream();
    new GenericDatumWriter<>(avroSchema, data)
        .write(record, EncoderFactory.get().directBinaryEncoder(bytes, null));
    return bytes.toByteArray();
  }

  /** Sends one Avro record for each of the {@code values} of {@code field}. */
  public TopicFixture sendAvro(String field, List<?> values) throws IOException {
    List<byte[]> encodedValues = new ArrayList<>();
    for (Object value : values) {
      encodedValues.add(encodeRecord(field, encodedValues.size(), value));
    }
    return sendValues(createSource().withAvroSchema(createSchema(field)), encodedValues);
  }

  public TopicFixture sendJson(List<String> objects) {
    return sendValues(createSource(), objects.stream().map(text -> text.getBytes(UTF_8)).toList());
  }

  KafkaSource createSource() {
    return KafkaSource.of("trades", "trades", "broker:9092", "trades").withOptions(options);
  }

  TopicFixture sendValues(KafkaSource source, List<byte[]> values) {
    appendRecords(
        new KafkaRecordDecoder(source),
        values.stream()
            .map(value -> new ConsumerRecord<>("trades", 0, 7, new byte[0], value))
            .toList());
    return this;
  }

  public List<RecordBatch> getBatches() {
    return batches;
  }

  List<String> getNotes() {
    return checkpoint.notes();
  }

  /** Returns the stored values of a column, with null where a batch lacks it. */
  List<Object> listValues(String columnName) {
    return TestRows.listValues(batches, columnName);
  }

  private void appendRecords(
      KafkaRecordDecoder decoder, List<ConsumerRecord<byte[], byte[]>> records) {
    var decoded = decoder.decodeRecords(records, schema, checkpoint).orElse(null);
    if (decoded == null) {
      appendRecords(decoder, records.subList(0, records.size() / 2));
      appendRecords(decoder, records.subList(records.size() / 2, records.size()));
      return;
    }
    batches.add(decoded.batch());
    Map<String, Schema.Column> columns = new LinkedHashMap<>();
    Stream.of(schema, SourceMetadata.getValueSchema(decoded.batch().schema()))
        .forEach(each -> each.columns().forEach(column -> columns.put(column.name(), column)));
    schema = new Schema(List.copyOf(columns.values()));
    checkpoint = KafkaCheckpoint.parseJson(Codec.toJson(decoded.updateCheckpoint(checkpoint)));
  }
}
