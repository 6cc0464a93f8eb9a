package io.fenceline.client;

import io.fenceline.client.http.GatewayConnection;
import java.time.Duration;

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
}
