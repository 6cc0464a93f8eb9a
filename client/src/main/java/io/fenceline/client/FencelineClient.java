package io.fenceline.client;

import io.fenceline.client.http.GatewayConnection;
import io.fenceline.client.ingest.FeedProducer;
import io.fenceline.client.ingest.ImportApi;
import io.fenceline.client.ingest.ImportClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The Java client of a cluster. Thread-safe. */
public final class FencelineClient {
  private final GatewayConnection connection;

  public FencelineClient(ClientConfig config) {
    this(config, GatewayConnection.DEFAULT_RETRY_TIMEOUT);
  }

  /** Creates a client that repeats a request for {@code retryTimeout} after transient failures. */
  public FencelineClient(ClientConfig config, Duration retryTimeout) {
    connection = new GatewayConnection(config, retryTimeout);
  }

  /** Returns the HTTP layer, which can call any {@link Endpoint}. */
  public GatewayConnection getConnection() {
    return connection;
  }

  /** Imports all of {@code files} or none. Files that the dataset already has are skipped. */
  public ImportApi.ImportResult importFiles(ImportApi.ImportRequest request, List<Path> files) {
    return new ImportClient(connection).importFiles(request, files);
  }

  /** Opens an exactly-once producer, which fences any other that has {@code producerId}. */
  public FeedProducer openProducer(String dataset, String producerId) {
    return new FeedProducer(connection, dataset, producerId);
  }
}
