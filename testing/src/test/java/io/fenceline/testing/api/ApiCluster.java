package io.fenceline.testing.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.ClientConfig;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The data and requests that are shared by the tests that use a cluster as its users do. */
final class ApiCluster {
  /** B's first price is revised at 00:02:30, and A's second is cancelled at 00:03:30. */
  static final String TICKS =
      """
      symbol,event_time,known_time,deleted,price
      A,2024-01-02T00:00:30Z,2024-01-02T00:00:31Z,false,10
      B,2024-01-02T00:00:40Z,2024-01-02T00:00:41Z,false,20
      A,2024-01-02T00:01:30Z,2024-01-02T00:01:31Z,false,11
      B,2024-01-02T00:00:40Z,2024-01-02T00:02:30Z,false,25
      A,2024-01-02T00:01:30Z,2024-01-02T00:03:30Z,true,
      """;

  static final String FLOW =
      """
      flow totals
      input ticks
      bar 1m
      param n = 3
      output close = last(ticks.price)
      output total = ts_sum(close, n, min_count = 1)
      """;

  private ApiCluster() {}

  /** Returns the smallest shape of a cluster, for tests that inject no faults. */
  static TestCluster.Builder createSmallCluster() {
    return TestCluster.builder().coordinators(1).stores(1).workers(1);
  }

  /** Imports {@link #TICKS}, seals it through 00:05 and returns the snapshot's id. */
  static String importTicks(TestCluster cluster) {
    cluster
        .runCli("import", "ticks", cluster.writeFile("ticks.csv", TICKS), "--repeats", "revisions")
        .requireOutput();
    return cluster
        .runCli("snapshot", "seal", "ticks", "--frontier", "2024-01-02T00:05:00Z")
        .requireOutput();
  }

  static ClientConfig readConfig(TestCluster cluster) {
    return ClientConfig.read(cluster.getDirectory().getClientConfigFile());
  }

  /** Sends a request without the product's client. An empty {@code token} sends no credential. */
  static HttpResponse<String> sendRequest(
      TestCluster cluster, String token, String method, String target, String body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(readConfig(cluster).gateways().getFirst() + target))
            .version(HttpClient.Version.HTTP_1_1)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    }
  }

  static void assertFailure(CliResult result, int expectedExitCode, String... expectedTexts) {
    assertThat(result.stderr()).contains(expectedTexts).doesNotContain("\tat ");
    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
  }

  /** Returns the new user's configuration file. */
  static Path addUser(TestCluster cluster, String name, String role, String... options) {
    Path file = cluster.writeFile(name + ".json", "");
    cluster
        .runCli(
            Stream.concat(
                    Stream.of("user", "add", name, "--role", role, "--output", file),
                    Stream.of(options))
                .toArray())
        .requireOutput();
    return file;
  }

  static CliResult runCliAs(Path user, Object... arguments) {
    return CliResult.runCommand(
        InputStream.nullInputStream(),
        Stream.concat(Stream.of("--config", user), Stream.of(arguments)).toList());
  }
}
