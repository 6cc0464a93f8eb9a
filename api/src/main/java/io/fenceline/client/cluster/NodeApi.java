package io.fenceline.client.cluster;

import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import java.time.Duration;

/** The endpoints that add, check, drain and remove nodes while the cluster runs. */
public final class NodeApi {
  public static final Endpoint<NodeRequest, Empty> ADD_NODE =
      Endpoint.post(
              "/v1/nodes/{node}/add",
              Permission.ADMIN,
              "Make a running coordinator a voter, or cancel a node's draining",
              NodeRequest.class,
              Empty.class)
          .withReadTimeout(Duration.ofMinutes(30));

  public static final Endpoint<NodeRequest, DrainProgress> DRAIN_NODE =
      Endpoint.post(
          "/v1/nodes/{node}/drain",
          Permission.ADMIN,
          "Move a node's work and data to other nodes; repeat until it is drained",
          NodeRequest.class,
          DrainProgress.class);

  public static final Endpoint<NodeRequest, Empty> REMOVE_NODE =
      Endpoint.post(
          "/v1/nodes/{node}/remove",
          Permission.ADMIN,
          "Remove a stopped node from the cluster",
          NodeRequest.class,
          Empty.class);

  public static final Endpoint<NodeRequest, StopSafety> CHECK_STOP =
      Endpoint.get(
          "/v1/nodes/{node}/stop-safety",
          Permission.ADMIN,
          "Check whether a node is safe to stop",
          NodeRequest.class,
          StopSafety.class);

  private NodeApi() {}

  /** Names a node, such as {@code store-2}. */
  public record NodeRequest(String node) {}

  /** Whether a draining node can now be stopped. */
  public record DrainProgress(boolean isDrained) {}
}
