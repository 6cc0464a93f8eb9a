package io.fenceline.gateway.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.cluster.ClusterStatus;
import io.fenceline.transport.TlsFiles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StatusCollectorTest {
  private static Map<String, Long> createMetrics(int dayCount) {
    return Map.of(TlsFiles.EXPIRY_METRIC, Duration.ofDays(dayCount).toSeconds());
  }

  @Test
  void warnsOfAStoreIndexBeforeItRefusesWrites() {
    assertThat(StoreSpace.findIndexWarning(createStore(69))).isEmpty();
    assertThat(StoreSpace.findIndexWarning(createStore(70)))
        .hasValueSatisfying(warning -> assertThat(warning).contains("store-1 is 70% full", "-Xmx"));
  }

  private static ClusterStatus.Node createStore(long indexPercent) {
    return new ClusterStatus.Node(
        "store-1",
        ClusterStatus.Role.STORE,
        "localhost:1",
        1,
        ClusterStatus.State.UP,
        ".",
        0,
        false,
        List.of(),
        "a",
        Map.of("index_used_percent", indexPercent));
  }

  @Test
  void warnsOfTheFirstCertificateToExpire() {
    assertThat(StatusCollector.findCertificateWarning(List.of(Map.of(), createMetrics(90))))
        .isEmpty();
    assertThat(
            StatusCollector.findCertificateWarning(List.of(createMetrics(800), createMetrics(89))))
        .hasValueSatisfying(warning -> assertThat(warning).contains("expires in 89 days"));
  }
}
