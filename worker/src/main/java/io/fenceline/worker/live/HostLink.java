package io.fenceline.worker.live;

import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.engine.bars.live.AggregatorKeys;
import io.fenceline.engine.bars.live.BarUpdate;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.transport.Request;
import io.fenceline.transport.Transport;
import io.fenceline.worker.live.PartitionProtocol.Interest;
import io.fenceline.worker.live.PartitionProtocol.PartitionId;
import io.fenceline.worker.live.PartitionProtocol.Reply;
import io.fenceline.worker.live.PartitionProtocol.SeriesRequest;
import io.fenceline.worker.live.PartitionProtocol.Step;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A worker's requests to one host of a partition. Thread-safe. */
final class HostLink {
  /** The mirror's slot for each slot of the host {@code hostId}. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record KeyMap(long hostId, int[] slots) {}

  final NodeInfo node;
  private final PartitionId partition;
  private final Transport transport;
  private final AggregatorKeys keys;
  private volatile KeyMap keyMap = new KeyMap(0, new int[0]);

  /** The error of its last poll. */
  volatile @Nullable FencelineException failure;

  /** The last time that it was behind another host, or had failed. */
  volatile long lastBehindNanos = System.nanoTime();

  /** Whether it was not behind another host at its last poll. */
  volatile boolean isCurrent;

  volatile boolean isClosed;

  HostLink(NodeInfo node, PartitionId partition, Transport transport, AggregatorKeys keys) {
    this.node = node;
    this.partition = partition;
    this.transport = transport;
    this.keys = keys;
  }

  /**
   * Sends a request for some series, and adds the reply's steps to their logs.
   *
   * @param flow is sent if there is no series, so that the host learns the datasets
   */
  Reply requestSteps(
      List<MirroredSeries.Request> series,
      FlowDescriptor flow,
      Function<Interest, Request<Reply>> requestFactory) {
    List<SeriesRequest> messages = series.stream().map(MirroredSeries.Request::message).toList();
    Map<ContentHash, FlowDescriptor> flows = new HashMap<>();
    if (series.isEmpty()) {
      flows.put(ContentHash.of(flow.definition()), flow);
    }
    while (true) {
      KeyMap known = keyMap;
      var interest =
          new Interest(
              partition,
              messages,
              series.stream().map(each -> each.first().mirrored.findUnreadStep()).toList(),
              List.copyOf(flows.values()),
              known.hostId,
              known.slots.length);
      Reply reply = transport.call(node.address(), requestFactory.apply(interest));
      if (reply.missingDefinitionHashes().isEmpty()) {
        addSteps(series, reply, extendKeyMap(known, reply));
        return reply;
      }
      Set<ContentHash> missingHashes = Set.copyOf(reply.missingDefinitionHashes());
      series.stream()
          .map(MirroredSeries.Request::first)
          .filter(reader -> missingHashes.contains(reader.definitionHash))
          .forEach(reader -> flows.put(reader.definitionHash, reader.flow));
    }
  }

  private int[] extendKeyMap(KeyMap known, Reply reply) {
    if (reply.hostId() == known.hostId && reply.newKeys().isEmpty()) {
      return known.slots;
    }
    int[] slots = Arrays.copyOf(known.slots, reply.firstNewSlot() + reply.newKeys().size());
    for (int slot = reply.firstNewSlot(); slot < slots.length; slot++) {
      slots[slot] = keys.resolveSlot(reply.newKeys().get(slot - reply.firstNewSlot()));
    }
    keyMap = new KeyMap(reply.hostId(), slots);
    return slots;
  }

  private void addSteps(List<MirroredSeries.Request> series, Reply reply, int[] slots) {
    for (Step step : reply.steps()) {
      MirroredSeries.Reader first = series.get(step.seriesIndex()).first();
      StepLog<BarUpdate> log = first.mirrored.getLog(partition.keys().index());
      Set<String> stepKeys = step.isAllKeys() ? null : first.demand.keys();
      byte[] bytes = step.update().getBytes();
      // Each step arrives from both hosts.
      if (log.findEntry(BarUpdate.readStep(bytes), BarUpdate.readMinBar(bytes), stepKeys) == null) {
        BarUpdate update = BarUpdate.decode(bytes, slots);
        log.addEntry(
            new StepLog.Entry<>(
                update.getStep(),
                update.getMinBar(),
                stepKeys,
                step.inputs(),
                update.getByteCount(),
                update));
      }
    }
  }
}
