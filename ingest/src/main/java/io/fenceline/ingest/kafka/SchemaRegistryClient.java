package io.fenceline.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Reads schemas by id from a registry with Confluent's HTTP interface. Thread-safe. */
final class SchemaRegistryClient {
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int MAX_RESPONSE_BYTE_COUNT = 4 << 20;
  private static final String CREDENTIALS_PROPERTY = "basic.auth.user.info";

  /** The registry has not answered for a schema. That is no reason to drop its record. */
  static final class OutageException extends FencelineException {
    private static final long serialVersionUID = 1;

    OutageException(String message, Exception cause) {
      super(ErrorCode.INVALID_ARGUMENT, message, cause);
    }
  }

  private final KafkaSource source;
  private final String url;
  private final Map<Integer, Optional<Schema>> schemasById = new ConcurrentHashMap<>();

  SchemaRegistryClient(KafkaSource source, String url) {
    this.source = source;
    this.url = url.replaceFirst("/$", "");
    if (!url.matches("https?://[^@\\s]+")) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid --schema-registry: expected an http or https URL without credentials, which belong in the property %s of --properties-file"
              .formatted(CREDENTIALS_PROPERTY));
    }
  }

  /**
   * Returns nothing for the id of a JSON schema. A failure is no fault of the record, since even a
   * 404 can come from another registry or from a replica that lags.
   */
  Optional<Schema> findAvroSchema(int id) {
    return schemasById.computeIfAbsent(id, this::fetchSchema);
  }

  private Optional<Schema> fetchSchema(int id) {
    try {
      JsonNode response = fetchResponse(id);
      String type =
          response.hasNonNull("schemaType") ? response.get("schemaType").asString() : "AVRO";
      return switch (type) {
        case "JSON" -> Optional.empty();
        case "AVRO" ->
            Optional.of(AvroConverter.parseWriterSchema(response.path("schema").asString()));
        default ->
            throw new IllegalArgumentException(
                "its type is %s, but only AVRO and JSON are read".formatted(type));
      };
    } catch (IOException | JacksonException e) {
      throw new OutageException(describeFailure(id, e), e);
    } catch (AvroRuntimeException | IllegalArgumentException e) {
      throw new FencelineException(ErrorCode.INVALID_ARGUMENT, describeFailure(id, e), e);
    }
  }

  private String describeFailure(int id, Exception failure) {
    return "Cannot read schema %d from %s: %s".formatted(id, url, failure.getMessage());
  }

  private JsonNode fetchResponse(int id) throws IOException {
    var connection =
        (HttpURLConnection) URI.create(url + "/schemas/ids/" + id).toURL().openConnection();
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setInstanceFollowRedirects(false);
    String credentials =
        KafkaClients.loadProperties(Map.of(), source.propertiesFile(), source.bootstrapServers())
            .getProperty(CREDENTIALS_PROPERTY);
    if (credentials != null) {
      connection.setRequestProperty(
          "Authorization",
          "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)));
    }
    try {
      if (connection.getResponseCode() == HttpURLConnection.HTTP_NOT_FOUND) {
        throw new IllegalArgumentException("the HTTP status is 404");
      }
      if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
        throw new IOException("the HTTP status is " + connection.getResponseCode());
      }
      try (InputStream body = connection.getInputStream()) {
        return Codec.getJsonMapper().readTree(body.readNBytes(MAX_RESPONSE_BYTE_COUNT));
      }
    } finally {
      connection.disconnect();
    }
  }
}
