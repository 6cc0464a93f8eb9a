package io.fenceline.transport;

import io.fenceline.core.ContentHash;
import io.fenceline.core.NodeId;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Mutual challenge and response that proves possession of the cluster secret, and equal shard
 * counts and cluster identities.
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
    output.writeUTF(credentials.identity().text());
    output.flush();
    String serverNonce = input.readUTF();
    String serverIdentity = input.readUTF();
    String transcript =
        String.join(
            "\n",
            credentials.nodeId().name(),
            clientNonce,
            serverNonce,
            credentials.identity().text(),
            serverIdentity);
    writeProof(output, credentials, "client\n" + transcript);
    verifyProof(input, credentials, "server\n" + transcript);
    checkIdentity(credentials, serverIdentity);
  }

  /**
   * Returns the client's node id.
   *
   * @param successorListener receives the id of an authenticated client with a later identity
   */
  static NodeId authenticateAsServer(
      DataInputStream input,
      DataOutputStream output,
      NodeCredentials credentials,
      Consumer<NodeId> successorListener)
      throws IOException {
    int magic = input.readInt();
    if (magic != PROTOCOL_MAGIC) {
      throw new IOException(
          "Protocol magic is %08x, expected %08x".formatted(magic, PROTOCOL_MAGIC));
    }
    String clientName = input.readUTF();
    String serverNonce = UUID.randomUUID().toString();
    String clientNonce = input.readUTF();
    String clientIdentity = input.readUTF();
    String transcript =
        String.join(
            "\n",
            clientName,
            clientNonce,
            serverNonce,
            clientIdentity,
            credentials.identity().text());
    output.writeUTF(serverNonce);
    output.writeUTF(credentials.identity().text());
    output.flush();
    verifyProof(input, credentials, "client\n" + transcript);
    writeProof(output, credentials, "server\n" + transcript);
    var clientId = new NodeId(clientName);
    if (credentials.identity().precedes(new ClusterIdentity(clientIdentity))) {
      successorListener.accept(clientId);
    }
    checkIdentity(credentials, clientIdentity);
    return clientId;
  }

  private static void checkIdentity(NodeCredentials credentials, String peerIdentity)
      throws IOException {
    if (!credentials.identity().text().equals(peerIdentity)) {
      throw new IOException(
          "The peer's cluster.json has identity='%s', and this node's has identity='%s'. The shorter one is outdated"
              .formatted(peerIdentity, credentials.identity().text()));
    }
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
