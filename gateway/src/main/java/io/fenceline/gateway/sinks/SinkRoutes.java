package io.fenceline.gateway.sinks;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.http.Empty;
import io.fenceline.client.results.ResultApi.SubscribeRequest;
import io.fenceline.client.results.SinkApi;
import io.fenceline.client.results.SinkApi.KafkaSink;
import io.fenceline.client.results.SinkApi.SinkStatus;
import io.fenceline.client.results.SubscriptionEvent;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.gateway.results.Subscriptions;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds, lists and removes Kafka sinks, and runs this gateway's share of them. */
public final class SinkRoutes implements RouteGroup {
  private static final Logger LOGGER = LoggerFactory.getLogger(SinkRoutes.class);
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,249}");

  private final NodeContext node;
  private final SinkRegistry registry;
  private final Subscriptions subscriptions;
  private final SinkSupervisor supervisor;

  public SinkRoutes(ClusterClients cluster, Subscriptions subscriptions) {
    node = cluster.node();
    registry = new SinkRegistry(cluster.catalog());
    this.subscriptions = subscriptions;
    supervisor = new SinkSupervisor(node, registry, subscriptions);
  }

  static long readHistoryId(NodeContext node) {
    return node.getGroupClient().call(new GetGroupStatus(GroupId.CATALOG)).history().getHistoryId();
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(SinkApi.ADD_SINK, this::addSink);
    router.add(SinkApi.RESUME_SINK, (_, request) -> resumeSink(request));
    router.add(SinkApi.REMOVE_SINK, (_, request) -> removeSink(request.name()));
    router.add(SinkApi.LIST_SINKS, (call, _) -> listSinks(call));
  }

  @Override
  public void close() {
    supervisor.close();
  }

  private SinkApi.SinkList listSinks(HttpCall call) {
    return new SinkApi.SinkList(
        registry.listStatuses().stream()
            .filter(status ->
                call.getPrincipal().isAdmin()
                    || subscriptions.canRead(call, status.sink().source()))
            .toList());
  }

  private SinkStatus addSink(HttpCall call, KafkaSink request) {
    checkName("name", request.name());
    checkName("topic", request.topic());
    Arguments.checkArgument(
        request.after() == null || !request.startAtLatest(),
        "after cannot be combined with start_at_latest");
    SubscriptionEvent.Start start =
        subscriptions.resolveStart(
            call,
            new SubscribeRequest(
                request.source(),
                request.after(),
                null,
                request.key(),
                false,
                null,
                null,
                request.column(),
                request.startAtLatest()));
    KafkaSink sink =
        request
            .withStart(start.source(), request.after())
            .withLayout(requireNonNullElse(request.layout(), SinkApi.Layout.ROWS));
    return changeSink(
        sink.name(),
        current -> {
          if (current == null) {
            return createRevision(sink, start.after());
          }
          checkSameStream(current.sink(), sink);
          boolean hasStart = request.startAtLatest() || request.after() != null;
          return createRevision(
              keepAfter(sink, current.sink().after()),
              hasStart ? start.after() : current.defaultAfter());
        });
  }

  private SinkStatus resumeSink(SinkApi.ResumeRequest request) {
    return changeSink(
        request.name(),
        current ->
            current == null
                ? null
                : createRevision(
                    keepAfter(
                        current.sink().withStart(current.sink().source(), request.after()),
                        current.sink().after()),
                    request.after() == null ? current.defaultAfter() : null));
  }

  private Empty removeSink(String name) {
    Optional<StoredSink> current = registry.findSink(name);
    registry.deleteSink(name);
    current.ifPresent(this::fenceWriter);
    return new Empty();
  }

  /** Checks the changed sink against its topic and cursor, and stores it. */
  private SinkStatus changeSink(String name, UnaryOperator<@Nullable StoredSink> change) {
    Optional<StoredSink> previous = registry.findSink(name);
    StoredSink stored =
        registry.updateSink(
            name,
            current -> {
              StoredSink changed = change.apply(current);
              if (changed != null) {
                checkTopic(changed, current != null && current.findCopyReason(node).isPresent());
              }
              return changed;
            });
    previous.filter(other -> !other.sink().equals(stored.sink())).ifPresent(this::fenceWriter);
    return registry.readStatus(stored);
  }

  /**
   * With {@code continuesOriginal}, the cursor of the copied or restored cluster becomes its own.
   */
  private void checkTopic(StoredSink stored, boolean continuesOriginal) {
    try (var topic = new SinkTopic(stored.sink())) {
      topic.checkTopicExists();
      Instant recordedEnd = registry.findRecordedEnd(stored.sink());
      StoredSink.Cursor cursor = topic.readCursor();
      if (cursor != null && cursor.sessionId() == null && !registry.hasProgress(stored.sink())) {
        // Release 0.6.0 wrote it, but not in this cluster.
        cursor = new StoredSink.Cursor(cursor.source(), cursor.windowEnd(), "");
      }
      // The cursor is read first, because a session stores its id before it writes.
      SinkRegistry.Sessions sessions = registry.readSessions(stored.sink());
      List<String> ids = new ArrayList<>(sessions.ids());
      if (continuesOriginal && cursor != null && cursor.sessionId() != null) {
        ids.add(cursor.sessionId());
        registry.replaceSessions(stored.sink(), sessions, ids);
      }
      stored.resolveStart(cursor, recordedEnd, ids);
    } catch (KafkaException e) {
      throw SinkTopic.createError(stored.sink(), e);
    }
  }

  /**
   * Keeps the gateway of a replaced revision from committing, also if it is paused. In a copy or
   * after a restore, the writer would be the original cluster's.
   */
  private void fenceWriter(StoredSink replaced) {
    if (replaced.findCopyReason(node).isPresent()) {
      return;
    }
    try (var topic = new SinkTopic(replaced.sink())) {
      topic.fenceOtherWriters();
    } catch (KafkaException e) {
      LOGGER.warn(SinkTopic.createError(replaced.sink(), e).getMessage());
    }
  }

  private StoredSink createRevision(KafkaSink sink, @Nullable Instant defaultAfter) {
    Map<String, String> directories = new HashMap<>();
    StoredSink.listNodes(node)
        .forEach(status ->
            directories.put(status.node().nodeId().name(), status.node().dataDirectory()));
    return new StoredSink(
        sink, defaultAfter, readHistoryId(node), CatalogClient.createRequestId(), directories);
  }

  private static KafkaSink keepAfter(KafkaSink sink, @Nullable Instant earlierAfter) {
    return sink.after() == null ? sink.withStart(sink.source(), earlierAfter) : sink;
  }

  private static void checkSameStream(KafkaSink current, KafkaSink requested) {
    if (!current.source().equals(requested.source())
        || !current.topic().equals(requested.topic())) {
      throw new FencelineException(
          ErrorCode.ALREADY_EXISTS,
          "Sink '%s' writes %s to topic '%s'. Remove it first, or choose another name"
              .formatted(current.name(), current.source(), current.topic()));
    }
  }

  private static void checkName(String field, String value) {
    Arguments.checkArgument(
        NAME.matcher(value).matches(), "%s='%s' must match %s".formatted(field, value, NAME));
  }
}
