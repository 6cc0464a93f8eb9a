package io.fenceline.gateway.http;

import io.fenceline.client.cluster.ClusterApi;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.results.ResultApi;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The requests that share slots of a gateway. No class can take those of another. */
enum RequestClass {
  HEALTH(250),
  MONITORING(500),
  FEED(1_000),
  SUBSCRIPTION(4_000),
  OTHER(4_000);

  private static final Map<Endpoint<?, ?>, RequestClass> CLASSES_BY_ENDPOINT =
      Map.of(
          ClusterApi.CHECK_LIVENESS, HEALTH,
          ClusterApi.CHECK_READINESS, HEALTH,
          ClusterApi.PING, MONITORING,
          ClusterApi.GET_STATUS, MONITORING,
          ClusterApi.GET_METRICS, MONITORING,
          FeedApi.OPEN, FEED,
          FeedApi.APPEND, FEED,
          FeedApi.CLOSE, FEED,
          FeedApi.GET_SCHEMA, FEED,
          ResultApi.SUBSCRIBE, SUBSCRIPTION);

  final int slotCount;

  RequestClass(int slotCount) {
    this.slotCount = slotCount;
  }

  static RequestClass of(Endpoint<?, ?> endpoint) {
    return CLASSES_BY_ENDPOINT.getOrDefault(endpoint, OTHER);
  }

  static int countAllSlots() {
    return Stream.of(values()).mapToInt(each -> each.slotCount).sum();
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
