package io.fenceline.client.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.Records;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The HTTP operations that feed datasets from Kafka topics. */
public final class KafkaApi {
  private static final String PATH = "/v1/datasets/{dataset}/kafka-sources/{name}";

  /** Only administrators add sources, because a source makes gateways connect to any address. */
  public static final Endpoint<KafkaSource, Empty> ADD =
      Endpoint.post(
          PATH,
          Permission.ADMIN,
          "Add or reconfigure a Kafka source",
          KafkaSource.class,
          Empty.class);

  public static final Endpoint<KafkaSourceName, Empty> REMOVE =
      Endpoint.delete(
          PATH,
          Permission.ADMIN,
          "Stop a Kafka source, keeping its offsets",
          KafkaSourceName.class,
          Empty.class);
  public static final Endpoint<KafkaSourceName, KafkaResumption> RESUME =
      Endpoint.post(
          PATH + "/resume",
          Permission.ADMIN,
          "Continue a Kafka source that stopped at lost records",
          KafkaSourceName.class,
          KafkaResumption.class);
  public static final Endpoint<Empty, KafkaSourceList> LIST =
      Endpoint.get(
          "/v1/kafka-sources",
          Permission.READ,
          "List the Kafka sources with their offsets and errors",
          Empty.class,
          KafkaSourceList.class);

  private KafkaApi() {}

  /**
   * A topic whose record values are JSON objects or Avro records, each one row.
   *
   * @param name identifies the source, and its committed offsets, within the dataset
   * @param propertiesFile a file of consumer properties, such as credentials, on every gateway
   * @param skipInvalid drop a record that is not a valid row, instead of stopping before it
   * @param absentAsNull a field that a revision omits is null, instead of stopping the source
   * @param schemaRegistry the URL of the registry with the schemas of Avro values that start with
   *     an id
   * @param avroSchema the schema, as JSON text, of Avro values without an id
   * @param spec the name of a stored specification, whose current options the source takes
   */
  public record KafkaSource(
      String dataset,
      String name,
      String bootstrapServers,
      String topic,
      @Nullable ReadOptions options,
      @Nullable String propertiesFile,
      boolean skipInvalid,
      @Nullable Repeats repeats,
      boolean absentAsNull,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String schemaRegistry,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String avroSchema,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String spec) {
    public static KafkaSource of(
        String dataset, String name, String bootstrapServers, String topic) {
      return Records.createRecord(KafkaSource.class, dataset, name, bootstrapServers, topic);
    }

    public KafkaSource withOptions(@Nullable ReadOptions value) {
      return Records.replaceComponent(this, "options", value);
    }

    public KafkaSource withSpec(@Nullable String value) {
      return Records.replaceComponent(this, "spec", value);
    }

    public KafkaSource withPropertiesFile(@Nullable String value) {
      return Records.replaceComponent(this, "propertiesFile", value);
    }

    public KafkaSource withSchemaRegistry(@Nullable String value) {
      return Records.replaceComponent(this, "schemaRegistry", value);
    }

    public KafkaSource withAvroSchema(@Nullable String value) {
      return Records.replaceComponent(this, "avroSchema", value);
    }

    public KafkaSource withSkipInvalid(boolean value) {
      return Records.replaceComponent(this, "skipInvalid", value);
    }

    public KafkaSource withRepeats(@Nullable Repeats value) {
      return Records.replaceComponent(this, "repeats", value);
    }

    public KafkaSource withAbsentAsNull(boolean value) {
      return Records.replaceComponent(this, "absentAsNull", value);
    }
  }

  public record KafkaSourceName(String dataset, String name) {}

  /**
   * {@code acceptedLoss} is null if the source had stopped neither at lost records nor at a failing
   * record.
   */
  public record KafkaResumption(@Nullable String acceptedLoss) {}

  /**
   * A source's committed position.
   *
   * @param nextOffsets by topic and partition, as in {@code trades-0}
   * @param unseenFields the names in its options that no record has had, which may be misspelled
   * @param notes those of an import, such as that a field is stored under another name
   * @param error why it is not consuming some or all partitions
   */
  public record KafkaSourceStatus(
      KafkaSource source,
      Map<String, Long> nextOffsets,
      long skippedRecordCount,
      List<String> unseenFields,
      List<String> notes,
      @Nullable String error) {}

  public record KafkaSourceList(List<KafkaSourceStatus> sources) {}
}
