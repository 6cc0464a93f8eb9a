package io.fenceline.gateway.results;

import io.fenceline.client.results.ResultApi.DownloadRequest;
import io.fenceline.client.results.ResultApi.SubscribeRequest;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.flows.FlowReference;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.Caller;
import io.fenceline.gateway.runs.WindowResolver;
import io.fenceline.protocol.gate.RunMode;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a request for the newest published windows to one with explicit times. The rules for
 * access and gaps then apply to exactly those windows. Thread-safe.
 */
record LatestWindows(GateClient gate, FlowClient flows, SourceResolver sources) {
  private static final Instant NO_WINDOW_END = Instant.EPOCH.plusNanos(1);
  private static final int MAX_RECENT_VERSION_COUNT = 4;

  /**
   * The published windows of a source.
   *
   * @param reference the alias, or else the run or exact version
   * @param span from the first published window to the last, within the requested times
   */
  private record Published(String reference, List<ResultSource> versions, WindowRange span) {}

  DownloadRequest resolveDownload(Caller call, DownloadRequest request) {
    Integer windowCount = request.latestWindowCount();
    if (windowCount == null) {
      return request;
    }
    Arguments.checkRange("latest_window_count", windowCount, 1, Integer.MAX_VALUE);
    Published published = findPublished(call, request.source(), request.from(), request.to());
    ResultSource source = published.versions().getFirst();
    WindowRange span = published.span();
    long firstWindow = Math.max(span.start(), span.end() - windowCount);
    return new DownloadRequest(
        published.reference(),
        request.format(),
        span.isEmpty() ? NO_WINDOW_END.minusNanos(1) : source.findTimeBefore(firstWindow),
        span.isEmpty() ? NO_WINDOW_END : source.getWindowEnd(span.end() - 1),
        request.key(),
        null,
        request.column());
  }

  /**
   * Starts at the newest published window, or at the first of a stream that begins after a gap, as
   * beside an old backtest. If none is published, the default start applies.
   */
  SubscribeRequest resolveSubscription(Caller call, SubscribeRequest request) {
    if (!request.startAtLatest() || request.after() != null) {
      return request;
    }
    Published published = findLastPublished(call, request.source(), request.to());
    if (published.span().isEmpty()) {
      return request;
    }
    long nextWindow = published.span().end();
    ResultSource next =
        published.versions().reversed().stream()
            .filter(version -> version.scope().start() <= nextWindow)
            .findFirst()
            .orElseThrow();
    long streamStart = next.run().windows().start();
    boolean hasGap =
        request.to() == null
            && next.run().mode() == RunMode.LIVE
            && streamStart > nextWindow
            && sources.createStreamFinder(next).apply(nextWindow).isEmpty();
    return request.withStart(
        published.reference(), next.findTimeBefore(hasGap ? streamStart : nextWindow - 1));
  }

  /** As {@link #findPublished}, but the span can omit all but an alias's last versions. */
  private Published findLastPublished(Caller call, String reference, @Nullable Instant to) {
    Optional<FlowReference> alias = SourceResolver.findAlias(call, reference);
    long firstWindow = WindowRange.ALL.end() - 1;
    for (int count = 0; alias.isPresent() && count < MAX_RECENT_VERSION_COUNT; count++) {
      List<ResultSource> versions =
          new AliasFollower(
                  flows, sources.createAliasReader(call, alias.get(), _ -> false), firstWindow)
              .readPublishedVersions();
      Published published = describePublished(call, reference, versions, null, to);
      long scopeStart = versions.getFirst().scope().start();
      if (!published.span().isEmpty() || scopeStart == WindowRange.ALL.start()) {
        return published;
      }
      firstWindow = scopeStart - 1;
    }
    return findPublished(call, reference, null, to);
  }

  private Published findPublished(
      Caller call, String reference, @Nullable Instant from, @Nullable Instant to) {
    List<ResultSource> versions =
        sources.resolvePublishedVersions(call, flows, reference, _ -> false);
    return describePublished(call, reference, versions, from, to);
  }

  private Published describePublished(
      Caller call,
      String reference,
      List<ResultSource> versions,
      @Nullable Instant from,
      @Nullable Instant to) {
    ResultSource source = versions.getFirst();
    return new Published(
        SourceResolver.findAlias(call, reference).isPresent() ? reference : source.reference(),
        versions,
        source.isFlowVersion()
            ? new PublishedRanges(gate, flows, versions)
                .findSpan(WindowResolver.selectWindows(source.schedule(), from, to))
            : source.selectReadableWindows(from, to));
  }
}
