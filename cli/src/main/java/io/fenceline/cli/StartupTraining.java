package io.fenceline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.results.SubscriptionEvent;
import io.fenceline.core.Codec;
import io.fenceline.core.Directories;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The run from which {@code bin/startup-cache.sh} records the JVM's ahead-of-time cache. It loads
 * the classes of typical commands without a cluster, by running them against stubs on loopback.
 */
final class StartupTraining {
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
  private static final String KEY_STORE_PASSWORD = "training";

  /** A client ignores the fields that it does not know, so this response suits every command. */
  private static final String RESPONSE =
      Preloader.SAMPLE_RUN.replaceFirst(
          "\\{",
          """
          {"runs": [%s], "datasets": [], "nodes": [], "warnings": [], "columns": [],
           "skipped_files": [], "row_count": 1,
          """
              .formatted(Preloader.SAMPLE_RUN));

  /** CONFIG, FLOW and OUTPUT stand for files. */
  private static final List<String> COMMANDS =
      List.of(
          "run FLOW --param=n=2 --from=2024-01-02T00:00:00Z --to=2024-01-03 --json",
          "runs show r0",
          "runs list",
          "results get r0 --output OUTPUT",
          "import ticks FLOW",
          "dataset list",
          "dataset export ticks",
          "cluster status");

  private StartupTraining() {}

  static void main() throws IOException, GeneralSecurityException, InterruptedException {
    Path directory = Files.createTempDirectory("fenceline-training");
    try {
      Preloader.startThreads();
      runCommands(directory, HttpServer.create(ADDRESS, 0), null);
      KeyStore keys = generateKeys(directory.resolve("keys.p12"));
      String certificate =
          "-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n"
              .formatted(
                  Base64.getMimeEncoder().encodeToString(keys.getCertificate("stub").getEncoded()));
      runCommands(directory, createSecureServer(keys), certificate);
      // A subscription's events are CBOR.
      Codec.decode(Codec.encode(SubscriptionEvent.ofEnd(new byte[1])), SubscriptionEvent.class);
    } finally {
      Directories.deleteRecursively(directory);
    }
  }

  private static void runCommands(Path directory, HttpServer server, @Nullable String certificate)
      throws IOException {
    server.createContext("/", StartupTraining::sendResponse);
    server.start();
    try {
      String url =
          "%s://127.0.0.1:%d"
              .formatted(certificate == null ? "http" : "https", server.getAddress().getPort());
      Path configFile = directory.resolve(ClientConfig.FILE_NAME);
      ClientConfig.of(List.of(url), "none", certificate).write(configFile);
      Path flowFile =
          Files.writeString(
              directory.resolve("training.flow"),
              "flow training\ninput ticks\nbar 1m\nparam n = 1\noutput x = last(ticks.price) * n\n");
      for (String command : COMMANDS) {
        var arguments = new ArrayList<>(List.of(("--config CONFIG " + command).split(" ", -1)));
        Collections.replaceAll(arguments, "CONFIG", configFile.toString());
        Collections.replaceAll(arguments, "FLOW", flowFile.toString());
        Collections.replaceAll(arguments, "OUTPUT", directory.resolve("output").toString());
        Main.execute(Terminal.createSystemTerminal(), arguments.toArray(String[]::new));
      }
    } finally {
      server.stop(0);
    }
  }

  private static void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(RESPONSE.getBytes(UTF_8));
    }
  }

  /** Uses another process, so that the cache holds no classes that create certificates. */
  private static KeyStore generateKeys(Path file)
      throws IOException, GeneralSecurityException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(
        List.of(
            "-genkeypair -alias stub -keyalg EC -groupname secp256r1 -dname CN=stub -ext san=ip:127.0.0.1"
                .split(" ", -1)));
    command.addAll(List.of("-storepass", KEY_STORE_PASSWORD, "-keystore", file.toString()));
    new ProcessBuilder(command).inheritIO().start().waitFor();
    return KeyStore.getInstance(file.toFile(), KEY_STORE_PASSWORD.toCharArray());
  }

  private static HttpsServer createSecureServer(KeyStore keys)
      throws IOException, GeneralSecurityException {
    var keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keyManagers.init(keys, KEY_STORE_PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keyManagers.getKeyManagers(), null, null);
    HttpsServer server = HttpsServer.create(ADDRESS, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    return server;
  }
}
