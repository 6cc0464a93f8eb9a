package io.fenceline.gateway.results;

import io.fenceline.client.results.ResultApi.SubscribeRequest;
import io.fenceline.client.results.SubscriptionEvent;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.flows.FlowReference;
import io.fenceline.gateway.http.Caller;
import java.io.IOException;
import java.util.function.Predicate;

/** Opens subscriptions, for HTTP requests and for Kafka sinks. Thread-safe. */
public final class Subscriptions {
  private final ClusterClients cluster;
  private final FlowClient flows;
  private final SourceResolver sources;
  private final LatestWindows latestWindows;
  private final WindowReader reader;
  private final StreamPoller poller;

  Subscriptions(
      ClusterClients cluster, FlowClient flows, SourceResolver sources, WindowReader reader) {
    this.cluster = cluster;
    this.flows = flows;
    this.sources = sources;
    this.reader = reader;
    latestWindows = new LatestWindows(cluster.gate(), flows, sources);
    poller = new StreamPoller(cluster.gate(), reader.getFetcher(), cluster.node());
  }

  /** Returns where a subscription to published windows would begin. */
  public SubscriptionEvent.Start resolveStart(Caller caller, SubscribeRequest request) {
    SubscriptionSession session = openSession(caller, request);
    session.getSource().requirePublished();
    return session.describeStart();
  }

  /** Passes windows to {@code subscriber}, and returns where a subscription would send its end. */
  public void followSource(Caller caller, SubscribeRequest request, WindowSubscriber subscriber)
      throws IOException {
    openSession(caller, request).sendPublications(caller, subscriber);
  }

  /** Returns false if any version of {@code reference} has a private input, or does not exist. */
  public boolean canRead(Caller caller, String reference) {
    try {
      sources.resolveVersions(caller, reference, _ -> true);
      return true;
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.PERMISSION_DENIED
          && e.getErrorCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  SubscriptionSession openSession(Caller caller, SubscribeRequest received) {
    SubscribeRequest request = latestWindows.resolveSubscription(caller, received);
    FlowReference alias = SourceResolver.findAlias(caller, request.source()).orElse(null);
    ResultSource source =
        alias == null
            ? sources.resolveVersions(caller, request.source(), _ -> false).getFirst()
            : sources
                .createAliasReader(caller, alias, _ -> false)
                .apply(sources.findAliasWindow(alias, Times.toInstant(cluster.getWallNanos())))
                .getFirst();
    AliasFollower follower = null;
    if (alias != null) {
      boolean startsAtCurrent = request.after() == null && !request.stopAtCursor();
      Predicate<ResultSource> isRead =
          version ->
              !version.selectReadableWindows(request.after(), request.to()).isEmpty()
                  && (!startsAtCurrent || version.scope().end() > source.scope().start());
      long firstWindow =
          startsAtCurrent
              ? source.scope().start()
              : request.after() == null
                  ? WindowRange.ALL.start()
                  : source.findWindow(request.after());
      follower =
          new AliasFollower(flows, sources.createAliasReader(caller, alias, isRead), firstWindow);
    }
    return new SubscriptionSession(
        cluster.gate(),
        flows,
        reader.limitToSubscriptionShare(caller.getPrincipal().name()),
        poller,
        alias == null ? source.reference() : alias.toString(),
        source,
        follower,
        request,
        sources);
  }
}
