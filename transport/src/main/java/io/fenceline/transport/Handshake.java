package io.fenceline.transport;

import io.fenceline.core.ContentHash;
import io.fenceline.core.NodeId;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.UUID;

/**
 * Mutual challenge and response that proves possession of the cluster secret, and equal shard
 * counts.
 */
final class Handshake {
  /** "FLR" and the protocol version. */
  private static final int PROTOCOL_MAGIC = 0x464c5205;

  private Handshake() {}

  static void authenticateAsClient(
      DataInputStream input, DataOutputStream output, NodeCredentials credentials)
      throws IOException {
    String clientNonce = UUID.randomUUID().toString();
    output.writeInt(PROTOCOL_MAGIC);
    output.writeUTF(credentials.nodeId().name());
    output.writeUTF(clientNonce);
    output.flush();
    String transcript =
        String.join("\n", credentials.nodeId().name(), clientNonce, input.readUTF());
    writeProof(output, credentials, "client\n" + transcript);
    verifyProof(input, credentials, "server\n" + transcript);
  }

  /** Returns the client's node id. */
  static NodeId authenticateAsServer(
      DataInputStream input, DataOutputStream output, NodeCredentials credentials)
      throws IOException {
    int magic = input.readInt();
    if (magic != PROTOCOL_MAGIC) {
      throw new IOException(
          "Protocol magic is %08x, expected %08x".formatted(magic, PROTOCOL_MAGIC));
    }
    String clientName = input.readUTF();
    String serverNonce = UUID.randomUUID().toString();
    String transcript = String.join("\n", clientName, input.readUTF(), serverNonce);
    output.writeUTF(serverNonce);
    output.flush();
    verifyProof(input, credentials, "client\n" + transcript);
    writeProof(output, credentials, "server\n" + transcript);
    return new NodeId(clientName);
  }

  private static void writeProof(
      DataOutputStream output, NodeCredentials credentials, String transcript) throws IOException {
    output.write(signTranscript(credentials, transcript).toBytes());
    output.flush();
  }

  private static void verifyProof(
      DataInputStream input, NodeCredentials credentials, String transcript) throws IOException {
    ContentHash proof = ContentHash.fromBytes(Frame.readBytes(input, ContentHash.BYTE_COUNT));
    if (!proof.equals(signTranscript(credentials, transcript))) {
      throw new IOException("The peer has another cluster secret or gate_shard_count");
    }
  }

  private static ContentHash signTranscript(NodeCredentials credentials, String transcript) {
    return credentials.secret().signMessage(transcript + "\n" + credentials.gateShardCount());
  }
}
