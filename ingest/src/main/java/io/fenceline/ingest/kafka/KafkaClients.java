package io.fenceline.ingest.kafka;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.CommonClientConfigs;
import org.jspecify.annotations.Nullable;

/** What Kafka sources and sinks share. */
public final class KafkaClients {
  private KafkaClients() {}

  /** Returns {@code defaults}, overridden by the file's properties and then by the brokers. */
  public static Properties loadProperties(
      Map<String, String> defaults, @Nullable String propertiesFile, String bootstrapServers)
      throws IOException {
    var properties = new Properties();
    properties.putAll(defaults);
    if (propertiesFile != null) {
      try (Reader reader = Files.newBufferedReader(Path.of(propertiesFile))) {
        properties.load(reader);
      }
    }
    properties.setProperty(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
    return properties;
  }
}
