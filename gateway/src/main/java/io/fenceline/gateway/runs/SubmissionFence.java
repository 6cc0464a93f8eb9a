package io.fenceline.gateway.runs;

import io.fenceline.cluster.RequestFence;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.access.AuditLog;
import io.fenceline.gateway.http.HttpCall;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates a submission's fence at first use, which costs a catalog write. Not thread-safe. */
final class SubmissionFence implements Supplier<RequestFence> {
  private final ClusterClients cluster;
  private final HttpCall call;
  private @Nullable RequestFence fence;

  SubmissionFence(ClusterClients cluster, HttpCall call) {
    this.cluster = cluster;
    this.call = call;
  }

  @Override
  public RequestFence get() {
    if (fence == null) {
      fence = AuditLog.createUnrecordedFence(cluster.node().getGroupClient(), call);
    }
    return fence;
  }
}
