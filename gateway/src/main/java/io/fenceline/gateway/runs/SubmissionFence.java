package io.fenceline.gateway.runs;

import io.fenceline.client.flows.FlowApi.NamedFlow;
import io.fenceline.cluster.RequestFence;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.access.AuditLog;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.protocol.catalog.CatalogCommand.ClaimTargets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates a submission's fence at first use, which costs a catalog write. Not thread-safe. */
final class SubmissionFence implements Supplier<RequestFence> {
  private final ClusterClients cluster;
  private final HttpCall call;
  private final Set<NamedFlow> claimedFlows = new HashSet<>();
  private @Nullable RequestFence fence;

  SubmissionFence(ClusterClients cluster, HttpCall call) {
    this.cluster = cluster;
    this.call = call;
  }

  /** Returns false if the request has already claimed the name of {@code flow}. */
  boolean addClaim(NamedFlow flow) {
    return claimedFlows.add(flow);
  }

  /** Refuses an attempt that its repeat has overtaken, whatever flow ids the two resolve to. */
  void claimKey(String idempotencyKey) {
    var claim =
        new ClaimTargets(
            List.of("submission\n" + call.getPrincipal().name() + "\n" + idempotencyKey));
    get().runAction(() -> cluster.catalog().call(claim));
  }

  @Override
  public RequestFence get() {
    if (fence == null) {
      fence = AuditLog.createUnrecordedFence(cluster.node().getGroupClient(), call);
    }
    return fence;
  }
}
