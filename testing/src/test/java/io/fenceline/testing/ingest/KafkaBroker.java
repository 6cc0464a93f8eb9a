package io.fenceline.testing.ingest;

import io.fenceline.node.launcher.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.Reader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.common.utils.Time;

/** A real Kafka broker and its controller, in this process, on loopback ports. */
final class KafkaBroker implements AutoCloseable {
  private static final String CLUSTER_ID = "ZmVuY2VsaW5lLXRlc3QtMQ";

  private final String address;
  private final KafkaRaftServer server;

  KafkaBroker(Path directory) throws IOException {
    address = allocateAddress();
    String config =
        """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@%2$s
        log.dirs=%3$s
        log.cleaner.dedupe.buffer.size=2097152
        num.partitions=3
        """
            .formatted(address, allocateAddress(), directory.resolve("logs"));
    Path configFile = Files.writeString(directory.resolve("server.properties"), config);
    StorageTool.execute(
        new String[] {"format", "-t", CLUSTER_ID, "-c", configFile.toString()},
        new PrintStream(OutputStream.nullOutputStream()));
    var properties = new Properties();
    properties.load(Reader.of(config));
    server = new KafkaRaftServer(KafkaConfig.fromProps(properties, false), Time.SYSTEM);
    server.startup();
  }

  String getAddress() {
    return address;
  }

  @Override
  public void close() {
    server.shutdown();
    server.awaitShutdown();
  }

  private static String allocateAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return LocalCluster.LOOPBACK_HOST + ":" + socket.getLocalPort();
    }
  }
}
