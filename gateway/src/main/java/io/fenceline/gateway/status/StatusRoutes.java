package io.fenceline.gateway.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.fenceline.client.cluster.ClusterApi;
import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.OpenApiDocument;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.time.Duration;

/** Serves the cluster's status, metrics and health checks. */
public final class StatusRoutes implements RouteGroup {
  private final NodeContext context;
  private final StatusCollector collector;

  /** The readiness check needs no credential, so its cost to the cluster is bounded by a cache. */
  private final LoadingCache<Empty, Boolean> readiness;

  public StatusRoutes(ClusterClients cluster) {
    context = cluster.node();
    collector = new StatusCollector(cluster);
    readiness = Caffeine.newBuilder().expireAfterWrite(Duration.ofSeconds(1)).build(_ -> isReady());
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(ClusterApi.PING, (_, request) -> request);
    router.add(ClusterApi.CHECK_LIVENESS, (_, request) -> request);
    router.add(ClusterApi.CHECK_READINESS, (_, request) -> checkReadiness(request));
    router.add(ClusterApi.GET_STATUS, (_, _) -> collector.collectReport().status());
    router.addStream(ClusterApi.GET_METRICS, (call, _) -> sendMetrics(call));
    router.addStream(
        ClusterApi.GET_OPEN_API,
        (call, _) ->
            sendText(
                call,
                Endpoint.JSON_MEDIA_TYPE,
                OpenApiDocument.describeEndpoints(router.listEndpoints()).toPrettyString()));
  }

  private void sendMetrics(HttpCall call) throws IOException {
    MetricSnapshots metrics =
        ClusterMetrics.collectMetrics(collector.collectReport(), collector.collectWaitSeries());
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    writer.write(call.openResponseBody(writer.getContentType()), metrics);
  }

  private static void sendText(HttpCall call, String mediaType, String text) throws IOException {
    call.openResponseBody(mediaType).write(text.getBytes(UTF_8));
  }

  private Empty checkReadiness(Empty request) {
    if (context.isDraining() || !readiness.get(request)) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE, "The gateway is not ready; see 'fenceline cluster status'");
    }
    return request;
  }

  private boolean isReady() {
    try {
      return collector.collectNodeReport().isReady();
    } catch (FencelineException e) {
      return false;
    }
  }
}
