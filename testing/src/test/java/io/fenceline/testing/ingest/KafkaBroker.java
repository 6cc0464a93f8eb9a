package io.fenceline.testing.ingest;

import io.fenceline.node.launcher.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.Reader;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import kafka.server.BrokerServer;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.common.utils.Time;
import scala.Option;

/** A real Kafka broker in this process, on loopback ports. Node 1 is also the controller. */
public final class KafkaBroker implements AutoCloseable {
  private static final String CLUSTER_ID = "ZmVuY2VsaW5lLXRlc3QtMQ";

  private final String address = allocateAddress();
  private final String controllerAddress;
  private final Path logDirectory;
  private final Properties properties = new Properties();
  private KafkaRaftServer server;

  public KafkaBroker(Path directory) throws IOException {
    this(directory, 1, allocateAddress());
  }

  private KafkaBroker(Path directory, int nodeId, String controllerAddress) throws IOException {
    this.controllerAddress = controllerAddress;
    logDirectory = directory.resolve("logs-" + nodeId);
    String config =
        """
        process.roles=%s
        node.id=%d
        listeners=PLAINTEXT://%s%s
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@%s
        log.dirs=%s
        log.cleaner.dedupe.buffer.size=2097152
        log.cleaner.backoff.ms=200
        num.partitions=3
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        """
            .formatted(
                nodeId == 1 ? "broker,controller" : "broker",
                nodeId,
                address,
                nodeId == 1 ? ",CONTROLLER://" + controllerAddress : "",
                controllerAddress,
                logDirectory);
    Path configFile = Files.writeString(directory.resolve(nodeId + ".properties"), config);
    StorageTool.execute(
        new String[] {"format", "-t", CLUSTER_ID, "-c", configFile.toString()},
        new PrintStream(OutputStream.nullOutputStream()));
    properties.load(Reader.of(config));
    startServer();
  }

  /** Starts another node of this broker's cluster. */
  KafkaBroker startBroker(int nodeId) throws IOException {
    return new KafkaBroker(logDirectory.getParent(), nodeId, controllerAddress);
  }

  public String getAddress() {
    return address;
  }

  Path getLogDirectory() {
    return logDirectory;
  }

  void startServer() {
    server = new KafkaRaftServer(KafkaConfig.fromProps(properties, false), Time.SYSTEM);
    server.startup();
  }

  /**
   * Stops the transaction coordinator first, at any step of a transaction. That of Kafka 4.3 and
   * 4.4 would drop the markers of partitions that have just lost their leader, and so leave
   * transactions open for ever.
   */
  void stopServer() {
    getBrokerServer().transactionCoordinator().shutdown();
    server.shutdown();
    server.awaitShutdown();
  }

  private BrokerServer getBrokerServer() {
    try {
      Field field = KafkaRaftServer.class.getDeclaredField("broker");
      field.setAccessible(true);
      return (BrokerServer) ((Option<?>) field.get(server)).get();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    stopServer();
  }

  private static String allocateAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return LocalCluster.LOOPBACK_HOST + ":" + socket.getLocalPort();
    }
  }
}
