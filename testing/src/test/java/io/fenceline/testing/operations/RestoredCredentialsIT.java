package io.fenceline.testing.operations;

import static io.fenceline.testing.operations.DisasterRecoveryIT.isTokenValid;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.results.ParquetApi;
import io.fenceline.core.Directories;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore revives no credential that was void, and keeps no URL. */
class RestoredCredentialsIT {
  private static final String ROWS =
      "symbol,event_time,known_time,price\nA,2024-01-01T00:00Z,2024-01-01T00:00Z,1\n";

  @TempDir private Path backup;

  @Test
  void keepsOnlyTheTokensThatOutlastedARenewal() throws IOException {
    String voidToken;
    String currentToken;
    try (TestCluster original = createBuilder().start()) {
      voidToken = original.runCli("user", "add", "former", "--role=admin").requireOutput();
      original.getLauncher().stop();
      original.getDirectory().renewIdentity();
      original.startAllNodes();
      currentToken = original.runCli("user", "add", "bob", "--role=reader").requireOutput();
      runClusterCommand(original, "backup");
    }

    try (TestCluster restored = createBuilder().create()) {
      runClusterCommand(restored, "restore", "--keep-tokens");

      assertThat(isTokenValid(restored, voidToken)).isFalse();
      assertThat(isTokenValid(restored, currentToken)).isTrue();
    }
  }

  @Test
  void endsUrlsAlsoInTheOriginalDirectory() throws Exception {
    try (TestCluster cluster = createBuilder().start()) {
      cluster.runCli("import", "prices", cluster.writeFile("rows.csv", ROWS)).requireOutput();
      cluster.runCli("snapshot", "seal").requireOutput();
      var request =
          ParquetApi.DatasetUrlRequest.of("prices", Instant.parse("2024-01-01T00:00:00Z"));
      String url = cluster.getClient().createParquetUrl(request);
      assertThat(fetchStatus(url)).isEqualTo(200);
      runClusterCommand(cluster, "backup");
      cluster.getLauncher().stop();
      Directories.deleteRecursively(cluster.getDirectory().path().resolve("nodes"));

      runClusterCommand(cluster, "restore");

      assertThat(fetchStatus(url)).isEqualTo(401);
      assertThat(fetchStatus(cluster.getClient().createParquetUrl(request))).isEqualTo(200);
    }
  }

  private static TestCluster.Builder createBuilder() {
    return TestCluster.builder().coordinators(1).stores(1).workers(1).gateways(1).gateShards(1);
  }

  private void runClusterCommand(TestCluster cluster, String command, String... options) {
    var arguments =
        new ArrayList<Object>(
            List.of("cluster", command, backup, "--dir", cluster.getDirectory().path()));
    arguments.addAll(List.of(options));
    cluster.runCli(arguments.toArray()).requireOutput();
  }

  private static int fetchStatus(String url) throws IOException, InterruptedException {
    try (var client = HttpClient.newHttpClient()) {
      return client
          .send(
              HttpRequest.newBuilder(URI.create(url)).build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }
}
