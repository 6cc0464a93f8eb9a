package io.fenceline.client.cluster;

import io.fenceline.client.http.ByteStream;
import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;

/** The endpoints that describe the cluster and the gateway. */
public final class ClusterApi {
  /** Checks the token, and nothing else. */
  public static final Endpoint<Empty, Empty> PING =
      Endpoint.get(
          "/v1/ping",
          Permission.AUTHENTICATED,
          "Check that the token is valid",
          Empty.class,
          Empty.class);

  public static final Endpoint<Empty, ClusterStatus> GET_STATUS =
      Endpoint.get(
          "/v1/cluster",
          Permission.READ,
          "Get the nodes and counters",
          Empty.class,
          ClusterStatus.class);

  public static final Endpoint<Empty, ByteStream> GET_METRICS =
      Endpoint.get(
              "/v1/metrics",
              Permission.READ,
              "Get all nodes' metrics in the Prometheus text format",
              Empty.class,
              ByteStream.class)
          .withResponseMediaTypes("text/plain");

  public static final Endpoint<Empty, Empty> CHECK_LIVENESS =
      Endpoint.get(
          "/v1/health/live",
          Permission.PUBLIC,
          "Succeed if the gateway is running",
          Empty.class,
          Empty.class);

  public static final Endpoint<Empty, Empty> CHECK_READINESS =
      Endpoint.get(
          "/v1/health/ready",
          Permission.PUBLIC,
          "Succeed if the gateway reaches every Raft group and enough stores are up",
          Empty.class,
          Empty.class);

  public static final Endpoint<Empty, ByteStream> GET_OPEN_API =
      Endpoint.get(
          "/v1/openapi.json",
          Permission.AUTHENTICATED,
          "Get the OpenAPI description",
          Empty.class,
          ByteStream.class);

  private ClusterApi() {}
}
