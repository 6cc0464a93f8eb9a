package io.fenceline.client.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ClientConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A listener that never reads stands for a paused gateway. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpExchangesTest {
  private static final Endpoint<Empty, Empty> UPLOAD =
      Endpoint.post("/upload", Permission.FEED, "", Empty.class, Empty.class)
          .withUpload()
          .withReadTimeout(Duration.ofMillis(200));

  @Test
  void givesUpOnABodyThatThePeerDoesNotRead() throws IOException {
    byte[] body = new byte[32 << 20];
    try (var listener = new ServerSocket(0, 16, InetAddress.ofLiteral("127.0.0.1"))) {
      String url = "http://127.0.0.1:" + listener.getLocalPort();
      var exchanges = new HttpExchanges(ClientConfig.of(List.of(url), "token", null));

      assertThatThrownBy(() -> exchanges.sendBytes(url, UPLOAD, body))
          .isInstanceOf(IOException.class);
      assertThatThrownBy(() -> exchanges.sendStream(url, UPLOAD, output -> output.write(body)))
          .isInstanceOf(IOException.class);
    }
  }
}
