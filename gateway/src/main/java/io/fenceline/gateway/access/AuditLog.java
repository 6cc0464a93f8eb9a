package io.fenceline.gateway.access;

import io.fenceline.client.cluster.NodeApi;
import io.fenceline.client.datasets.DatasetApi;
import io.fenceline.client.extensions.ExtensionApi;
import io.fenceline.client.flows.AliasApi;
import io.fenceline.client.flows.CalendarApi;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.ImportApi;
import io.fenceline.client.ingest.KafkaApi;
import io.fenceline.client.results.SinkApi;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.users.UserApi;
import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.RequestFence;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.http.RouteFilter;
import io.fenceline.protocol.catalog.CatalogCommand.FinishAuditEntry;
import io.fenceline.protocol.catalog.CatalogCommand.StartAuditEntry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Records users' changes in the catalog, and runs each under a {@link RequestFence}.
 *
 * <p>Invariant: an entry is replicated before its change starts, so no change lacks one. It is
 * removed if the change is refused or changes nothing. Thread-safe.
 */
public final class AuditLog implements RouteFilter {
  /** The action under which each changing endpoint is recorded. */
  private static final Map<Endpoint<?, ?>, String> ACTIONS =
      Map.ofEntries(
          Map.entry(ImportApi.IMPORT, "import"),
          Map.entry(DatasetApi.OPEN_DATASET, "open"),
          Map.entry(DatasetApi.CLOSE_DATASET, "close"),
          Map.entry(DatasetApi.REVERT_DATASET, "revert"),
          Map.entry(DatasetApi.CHANGE_ACCESS, "grant"),
          Map.entry(KafkaApi.ADD, "kafka add"),
          Map.entry(KafkaApi.RESUME, "kafka resume"),
          Map.entry(KafkaApi.REMOVE, "kafka remove"),
          Map.entry(SinkApi.ADD_SINK, "sink add"),
          Map.entry(SinkApi.RESUME_SINK, "sink resume"),
          Map.entry(SinkApi.REMOVE_SINK, "sink remove"),
          Map.entry(ExtensionApi.ADD_MODEL, "model"),
          Map.entry(ExtensionApi.ADD_PLUGIN, "plugin"),
          Map.entry(CalendarApi.ADD_CALENDAR, "calendar"),
          Map.entry(CalendarApi.UPDATE_CALENDAR, "calendar update"),
          Map.entry(CalendarApi.CLOSE_SESSION, "calendar close"),
          Map.entry(AliasApi.SET_ALIAS, "alias"),
          Map.entry(RunApi.STOP_STREAM, "stop"),
          Map.entry(RunApi.CANCEL_RUN, "cancel"),
          Map.entry(RunApi.RETRY_RUN, "retry"),
          Map.entry(RunApi.PIN_RESULTS, "pin"),
          Map.entry(UserApi.ADD_USER, "user add"),
          Map.entry(UserApi.UPDATE_USER, "user update"),
          Map.entry(UserApi.REPLACE_TOKEN, "user token"),
          Map.entry(UserApi.REMOVE_USER, "user remove"));

  /** Changes without an entry. Their handlers call {@link #createUnrecordedFence}. */
  private static final Set<Endpoint<?, ?>> UNRECORDED_CHANGES =
      Set.of(
          RunApi.SUBMIT_RUN,
          RunApi.SUBMIT_SWEEP,
          RunApi.VERIFY_RUN,
          NodeApi.ADD_NODE,
          NodeApi.DRAIN_NODE,
          NodeApi.REMOVE_NODE);

  /** An idempotency key can obtain a token again; the others only describe the transfer. */
  private static final List<String> UNRECORDED_NAMES =
      List.of("idempotency_key", "session_id", "bundle", "tail_first_byte_count");

  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final int MAX_TEXT_LENGTH = 2_000;

  private final CatalogClient catalog;
  private final GroupClient groups;

  public AuditLog(CatalogClient catalog, GroupClient groups) {
    this.groups = groups;
    this.catalog = catalog;
  }

  @Override
  public void filterRequest(Endpoint<?, ?> endpoint, HttpCall call, Record request, Chain chain)
      throws IOException {
    // A producer also opens every few seconds to renew its lease.
    String action =
        request instanceof FeedApi.OpenProducerRequest open && !open.resume()
            ? "feed"
            : ACTIONS.get(endpoint);
    if (action == null) {
      if (UNRECORDED_CHANGES.contains(endpoint)) {
        call.checkConnection();
      }
      chain.proceed();
      return;
    }
    if (endpoint.hasJsonBody()) {
      call.checkConnection();
    }
    ObjectNode fields = Codec.getJsonMapper().valueToTree(request);
    String targetName = endpoint.getPathParameters().stream().findFirst().orElse("name");
    String target = fields.path(targetName).asString("");
    removeDefaults(fields.remove(UNRECORDED_NAMES).without(targetName));
    long requestId =
        startEntry(
            call.getPrincipal(),
            action,
            List.of(limitText(target)),
            fields.isEmpty() ? "" : fields.toString());
    try {
      createFence(call)
          .runAction(() -> {
            chain.proceed();
            return call;
          });
    } catch (FencelineException e) {
      throw removeIfRefused(requestId, e);
    }
    finishEntry(requestId, call.getChangeOutcome());
  }

  /** Makes, fences and records a change whose targets are not in its request's path. */
  public <R> R recordFencedChange(
      HttpCall call,
      String action,
      List<String> targets,
      String request,
      Supplier<R> change,
      Function<R, @Nullable String> describeOutcome) {
    call.checkConnection();
    return recordChange(
        call.getPrincipal(),
        action,
        targets,
        request,
        () -> createFence(call).runAction(change::get),
        describeOutcome);
  }

  /** Makes and records a side effect of a request, under that request's fence if it has one. */
  public <R> R recordChange(
      Principal user,
      String action,
      List<String> targets,
      String request,
      Supplier<R> change,
      Function<R, @Nullable String> describeOutcome) {
    long requestId = startEntry(user, action, targets, request);
    R result;
    try {
      result = change.get();
    } catch (FencelineException e) {
      throw removeIfRefused(requestId, e);
    }
    finishEntry(requestId, describeOutcome.apply(result));
    return result;
  }

  /** Fences a change without an entry. See {@link RequestFence#openUnrecorded}. */
  public static RequestFence createUnrecordedFence(
      GroupClient groups, HttpCall call, List<String> targets) {
    return RequestFence.openUnrecorded(
        groups, call::checkConnection, call.getArrivalNanos(), targets);
  }

  private RequestFence createFence(HttpCall call) {
    return RequestFence.openRecorded(groups, call::checkConnection, call.getArrivalNanos());
  }

  private long startEntry(Principal user, String action, List<String> targets, String request) {
    long requestId = ThreadLocalRandom.current().nextLong();
    catalog.call(new StartAuditEntry(requestId, user.name(), action, targets, limitText(request)));
    return requestId;
  }

  private FencelineException removeIfRefused(long requestId, FencelineException failure) {
    ErrorCode code = failure.getErrorCode();
    if (code == ErrorCode.QUOTA_EXCEEDED
        || (!code.isRetryable() && code.getCategory() != ErrorCode.Category.INTERNAL)) {
      finishEntry(requestId, null);
    }
    return failure;
  }

  private void finishEntry(long requestId, @Nullable String outcome) {
    try {
      catalog.call(new FinishAuditEntry(requestId, outcome == null ? null : limitText(outcome)));
    } catch (FencelineException e) {
      LOGGER.warn("An audit entry keeps an unknown outcome: {}", e.getMessage());
    }
  }

  private static void removeDefaults(JsonNode node) {
    if (node instanceof ObjectNode object) {
      object.forEach(AuditLog::removeDefaults);
      object.removeIf(value ->
          value.isNull()
              || value.equals(BooleanNode.FALSE)
              || (value.isContainer() && value.isEmpty()));
    }
  }

  private static String limitText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_TEXT_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_TEXT_LENGTH)) + "...";
  }
}
