package io.fenceline.gateway.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.results.ResultApi;
import io.fenceline.core.ContentHash;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import io.fenceline.gateway.ManualTimeSource;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventWriterTest {
  private static final List<String> COLUMNS = List.of("x");
  private static final List<String> KEYS = List.of("A");

  @Test
  void flushesTheWindowsOfASparseSelectionOncePerHeartbeatInterval() throws IOException {
    var timeSource = new ManualTimeSource();
    var sentBytes = new ByteArrayOutputStream();
    var request = ResultApi.SubscribeRequest.of("flow@1").withKeys(KEYS);
    var sentEventCounts = new ArrayList<Long>();

    try (var events =
        new EventWriter(
            new BufferedOutputStream(sentBytes, 32 << 10), request, COLUMNS, timeSource)) {
      for (long window = 0; window < 5; window++) {
        timeSource.advanceNanos(EventWriter.HEARTBEAT_INTERVAL.toNanos() / 2);
        events.writeWindow(
            new WindowResult(
                window, window, window, COLUMNS, ResultKeys.of(KEYS), new double[][] {{1}}),
            ContentHash.ZERO,
            null,
            _ -> {});
        sentEventCounts.add(sentBytes.toString(UTF_8).lines().count());
      }
    }

    assertThat(sentEventCounts).containsExactly(0L, 2L, 2L, 4L, 4L);
  }
}
