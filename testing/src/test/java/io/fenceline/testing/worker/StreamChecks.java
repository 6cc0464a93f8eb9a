package io.fenceline.testing.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ContentHash;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks of running live streams. */
final class StreamChecks {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private StreamChecks() {}

  /** Waits until every stream has published a window that ends a second from now. */
  static void awaitProgress(FencelineClient client, Collection<String> runIds) {
    Instant targetTime = Instant.now().plusSeconds(1);
    for (String runId : runIds) {
      await()
          .atMost(TIMEOUT)
          .until(
              () -> client.getRun(runId).checkNotFailed().publishedThrough(),
              time -> time != null && time.isAfter(targetTime));
    }
  }

  /** Stops the streams, and recomputes their windows in batch. */
  static void assertStreamsEqualBatch(FencelineClient client, Map<String, String> flowsByRunId) {
    flowsByRunId.keySet().forEach(client::stopStream);
    client.sealSnapshot(List.of(), null);
    flowsByRunId.forEach((runId, flow) -> {
      NavigableMap<Instant, ContentHash> hashes = new TreeMap<>(client.readHashes(runId));
      RunRequest request =
          RunRequest.builder(flow)
              .setRecompute(true)
              .setFrom(hashes.firstKey().minusMillis(1))
              .setTo(hashes.lastKey())
              .build();
      Run batch = client.runFlow(request).checkNotFailed();
      assertThat(batch.computedWindowCount()).isEqualTo(hashes.size());
      assertThat(client.readHashes(batch.runId())).isEqualTo(hashes);
    });
  }
}
