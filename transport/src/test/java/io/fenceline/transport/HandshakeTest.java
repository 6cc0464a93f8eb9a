package io.fenceline.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.NodeId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandshakeTest {
  private final NodeCredentials credentials =
      new NodeCredentials(
          new NodeId("test"), new ClusterSecret(ClusterSecret.generateText()), 1, null);

  /** Releases 0.3.0 and 0.4.0 have version 3, and halt at this release's log entries. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void refusesProtocolVersionOfEarlierRelease(int version) throws IOException {
    var greeting = new ByteArrayOutputStream();
    try (var output = new DataOutputStream(greeting)) {
      output.writeInt(0x464c5200 + version);
      output.writeUTF("coordinator-1");
      output.writeUTF("nonce");
    }
    var reply = new ByteArrayOutputStream();

    assertThatThrownBy(() ->
            Handshake.authenticateAsServer(
                new DataInputStream(new ByteArrayInputStream(greeting.toByteArray())),
                new DataOutputStream(reply),
                credentials,
                _ -> {}))
        .hasMessageContaining("Protocol magic is 464c520" + version);
    assertThat(reply.size()).isZero();
  }
}
