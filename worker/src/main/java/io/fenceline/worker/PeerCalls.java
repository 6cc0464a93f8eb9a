package io.fenceline.worker;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.Rendezvous;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.operator.CallRepeater;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.worker.WorkerProtocol.RepeatCall;
import io.fenceline.transport.Payload;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * Repeats a sample of this worker's Python calls on other workers, and theirs here. Thread-safe.
 */
final class PeerCalls implements CallRepeater.Peer {
  /** A larger table is checked on its own worker. */
  private static final int MAX_REQUEST_BYTE_COUNT = 32 << 20;

  private final NodeContext context;
  private final LongAdder repeatedCount;

  private PeerCalls(NodeContext context) {
    this.context = context;
    repeatedCount = context.getMetrics().getCounter("python_peer_check_count");
  }

  static void register(NodeContext context) {
    ServiceLoader.load(CallRepeater.class, CallRepeater.class.getClassLoader())
        .findFirst()
        .ifPresent(repeater -> {
          repeater.setPeer(new PeerCalls(context));
          context
              .getMetrics()
              .registerGauge("python_reserved_bytes", repeater::getReservedByteCount);
          // A call blocks in a pipe, which would pin a virtual thread's carrier.
          context
              .getRouter()
              .register(
                  RepeatCall.class,
                  Thread.ofPlatform().daemon().name("repeated-call")::start,
                  request ->
                      repeater.executeCall(
                          new CallRepeater.Call(
                              request.plugin(),
                              request.request().getBytes(),
                              request.valueCount())));
        });
  }

  @Override
  public CompletableFuture<Optional<ContentHash>> repeatCall(CallRepeater.Call call) {
    Optional<NodeInfo> peer;
    try {
      peer = call.request().length > MAX_REQUEST_BYTE_COUNT ? Optional.empty() : selectPeer(call);
    } catch (FencelineException _) {
      peer = Optional.empty();
    }
    return peer.map(node ->
            CompletableFuture.supplyAsync(
                    () -> Optional.of(sendCall(node, call)), Thread::startVirtualThread)
                .exceptionally(_ -> Optional.empty()))
        .orElse(CompletableFuture.completedFuture(Optional.empty()));
  }

  private ContentHash sendCall(NodeInfo peer, CallRepeater.Call call) {
    ContentHash hash =
        context
            .getTransport()
            .call(
                peer.address(),
                new RepeatCall(call.plugin(), Payload.of(call.request()), call.valueCount()));
    repeatedCount.increment();
    return hash;
  }

  /** Prefers another host, and keeps to one peer for a plug-in, whose sandbox then stays warm. */
  private Optional<NodeInfo> selectPeer(CallRepeater.Call call) {
    NodeInfo self = context.getNodeInfo();
    List<NodeInfo> peers =
        context.getNodeDirectory().getNodes(NodeRole.WORKER).stream()
            .filter(NodeStatus::isInService)
            .map(NodeStatus::node)
            .filter(node -> !node.nodeId().equals(self.nodeId()))
            .toList();
    return Rendezvous.rankNodes(
            ContentHash.of(call.plugin()).toLong() + self.nodeId().hashCode(), peers)
        .stream()
        .min(Comparator.comparing(node -> node.address().host().equals(self.address().host())));
  }
}
