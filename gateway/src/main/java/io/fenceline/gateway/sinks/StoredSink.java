package io.fenceline.gateway.sinks;

import io.fenceline.client.results.ResultApi.SubscribeRequest;
import io.fenceline.client.results.SinkApi.KafkaSink;
import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sink in the catalog.
 *
 * @param sink its source names a flow's owner, and an exact version or an alias
 * @param defaultAfter where it begins without a cursor, unless the sink's {@code after} is later
 * @param historyId the catalog's when the sink was added or resumed; a restore changes it
 * @param revision a random number for each change
 * @param nodeDirectories the data directory of each gateway and coordinator at that time, by its
 *     name; null from release 0.6.0
 */
record StoredSink(
    KafkaSink sink,
    @Nullable Instant defaultAfter,
    long historyId,
    long revision,
    @Nullable Map<String, String> nodeDirectories) {
  /**
   * What each transaction commits beside its records.
   *
   * @param sessionId a random id of the session that wrote the window; null from release 0.6.0
   */
  record Cursor(String source, Instant windowEnd, @Nullable String sessionId) {}

  /** Returns why the topic belongs to the cluster that this one is a copy of, if it does. */
  Optional<String> findCopyReason(NodeContext node) {
    if (historyId != SinkRoutes.readHistoryId(node)) {
      return Optional.of("The cluster was restored from a backup");
    }
    if (nodeDirectories == null) {
      return Optional.empty();
    }
    String directory = nodeDirectories.get(node.getNodeId().name());
    if (directory != null) {
      return isSameDirectory(Path.of(directory), node.getDataDirectory())
          ? Optional.empty()
          : Optional.of(
              "The cluster was copied or moved: the directory of %s was %s"
                  .formatted(node.getNodeId(), directory));
    }
    // This gateway has joined since. A node without metrics is only presumed to be up.
    for (NodeStatus other : listNodes(node)) {
      String otherDirectory = nodeDirectories.get(other.node().nodeId().name());
      if (other.isUp()
          && !other.metrics().isEmpty()
          && other.node().dataDirectory().equals(otherDirectory)) {
        return Optional.empty();
      }
    }
    return Optional.of(
        "The cluster was copied or moved: no node that is up has the directory that it had when the sink was added or resumed");
  }

  /** Lists the nodes whose directories identify the cluster. Some coordinator is always up. */
  static List<NodeStatus> listNodes(NodeContext node) {
    return node
        .getGroupClient()
        .call(new ListNodes(null, Set.of(NodeContext.UPTIME_METRIC)))
        .stream()
        .filter(status ->
            status.node().role() == NodeRole.GATEWAY
                || status.node().role() == NodeRole.COORDINATOR)
        .toList();
  }

  private static boolean isSameDirectory(Path first, Path second) {
    try {
      return Files.isSameFile(first, second);
    } catch (IOException e) {
      return false;
    }
  }

  static SubscribeRequest createRequest(KafkaSink sink, @Nullable Instant after) {
    return new SubscribeRequest(
        sink.source(), after, null, sink.key(), false, null, null, sink.column(), false);
  }

  static @Nullable Instant findLater(@Nullable Instant first, @Nullable Instant second) {
    return Stream.of(first, second)
        .filter(Objects::nonNull)
        .max(Comparator.naturalOrder())
        .orElse(null);
  }

  /**
   * Returns the time after which the next window ends. Fails if that could repeat a window, or skip
   * one without being told to.
   *
   * @param recordedEnd the end of a window that the catalog knows to be committed
   * @param sessionIds those of this cluster that can have written the cursor
   */
  @Nullable Instant resolveStart(
      @Nullable Cursor cursor, @Nullable Instant recordedEnd, List<String> sessionIds) {
    if (cursor != null
        && cursor.sessionId() != null
        && !sessionIds.contains(cursor.sessionId())
        && !skipsThrough(cursor.windowEnd())) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "A sink named '%s' of another cluster, or of a copy of this one, has written %s to topic '%s' through %s. To skip this cluster's windows through that time, stop that sink, and add or resume this one with that time as after. Otherwise choose another name"
              .formatted(sink.name(), cursor.source(), sink.topic(), cursor.windowEnd()));
    }
    if (cursor != null
        && !cursor.source().equals(sink.source())
        && !skipsThrough(cursor.windowEnd())) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "A sink named '%s' has written %s to topic '%s' through %s. To continue it with %s, pass that time as after. Otherwise choose another name"
              .formatted(
                  sink.name(), cursor.source(), sink.topic(), cursor.windowEnd(), sink.source()));
    }
    Instant start = findLater(cursor == null ? null : cursor.windowEnd(), sink.after());
    if (recordedEnd != null && (start == null || start.isBefore(recordedEnd))) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "Kafka has lost the cursor of sink '%s', which had written to topic '%s' at least through %s. Resume or add the sink with after set to the topic's last window_end, and no earlier than that time. To write all windows again, add a sink with another name"
              .formatted(sink.name(), sink.topic(), recordedEnd));
    }
    return cursor == null ? findLater(start, defaultAfter) : start;
  }

  private boolean skipsThrough(Instant time) {
    return sink.after() != null && !sink.after().isBefore(time);
  }
}
