package io.fenceline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.runs.Run;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Directories;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * The run from which {@code bin/startup-cache.sh} records the JVM's ahead-of-time cache. It loads
 * the classes of typical commands without a cluster, by running them against a stub on loopback.
 */
final class StartupTraining {
  private static final Run STUB_RUN =
      new Run(
          "r0",
          ContentHash.ZERO,
          ContentHash.ZERO,
          Run.Mode.BATCH,
          Run.State.SUCCEEDED,
          1,
          1,
          1,
          "admin",
          "training",
          Map.of("n", 1.0),
          Instant.EPOCH,
          0L,
          null,
          Instant.EPOCH,
          Instant.EPOCH,
          null,
          null,
          null,
          List.of(),
          null,
          List.of(),
          new Run.TaskTimes(0, 0, 0),
          false,
          false,
          null);

  private StartupTraining() {}

  static void main() throws IOException {
    Path directory = Files.createTempDirectory("fenceline-training");
    HttpServer server = startStubServer();
    try {
      Path configFile = directory.resolve(ClientConfig.FILE_NAME);
      ClientConfig.of(List.of("http://127.0.0.1:" + server.getAddress().getPort()), "none", null)
          .write(configFile);
      Path flowFile =
          Files.writeString(
              directory.resolve("training.flow"),
              "flow training\ninput ticks\nbar 1m\nparam n = 1\noutput x = last(ticks.price) * n\n");
      String config = "--config=" + configFile;
      Terminal terminal = Terminal.createSystemTerminal();
      Main.startPreloading();
      Main.execute(terminal, "--help");
      Main.execute(
          terminal,
          config,
          "run",
          flowFile.toString(),
          "--param=n=2",
          "--from=2024-01-02T00:00:00Z",
          "--json");
      Main.execute(terminal, config, "runs", "show", "r0");
      Main.execute(
          terminal, config, "results", "get", "r0", "--output=" + directory.resolve("out"));
    } finally {
      server.stop(0);
      Directories.deleteRecursively(directory);
    }
  }

  private static HttpServer startStubServer() throws IOException {
    byte[] body = Codec.toJson(STUB_RUN).getBytes(UTF_8);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    return server;
  }
}
