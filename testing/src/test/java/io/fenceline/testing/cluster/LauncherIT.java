package io.fenceline.testing.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.cluster.ClusterApi;
import io.fenceline.client.http.Empty;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.TlsFiles;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class LauncherIT {
  @Test
  void keepsDataAndPortsAcrossRestartWithTlsAndAnotherWorker() throws Exception {
    try (TestCluster cluster = TestCluster.builder().coordinators(1).stores(1).workers(0).start()) {
      Path directory = cluster.getDirectory().path();
      Path ticks =
          cluster.writeFile(
              "ticks.csv",
              "symbol,event_time,known_time,price\nA,2024-01-02T00:00,2024-01-02T00:00Z,7\n");
      Path flow =
          cluster.writeFile(
              "a.flow", "flow a\ninput ticks\nbar 1d\noutput x = last(ticks.price) / 2\n");
      cluster.runCli("import", "ticks", ticks, "--timezone=UTC").requireOutput();
      List<NodeSpec> originalNodes = cluster.getDirectory().readTopology().nodes();

      cluster.runCli("cluster", "down", "--dir", directory).requireOutput();
      assertThat(cluster.listNodes()).noneMatch(NodeProcess::isRunning);
      cluster
          .runCli("cluster", "certificates", "--dir", directory, "api.test", "192.0.2.1")
          .requireOutput();
      cluster.runCli("cluster", "certificates", "--dir", directory, "console.test").requireOutput();
      var keyStore =
          KeyStore.getInstance(
              cluster.getDirectory().getTlsFiles().getNodeKeyStoreFile().toFile(),
              TlsFiles.KEY_STORE_PASSWORD.toCharArray());
      assertThat(keyStore.getCertificate("node").toString())
          .contains("api.test", "192.0.2.1", "console.test");
      cluster.runCli("cluster", "up", "--dir", directory, "--workers=1").requireOutput();

      assertThat(cluster.getDirectory().readTopology().nodes()).containsAll(originalNodes);
      assertThat(cluster.listNodes(NodeRole.WORKER)).hasSize(1);
      assertThat(cluster.getDirectory().getClientConfigFile()).content().contains("https://");
      assertThat(
              cluster
                  .runCli("cluster", "status", "--json")
                  .requireJson()
                  .findValues("certificate_remaining_seconds"))
          .hasSameSizeAs(cluster.listNodes())
          .allMatch(seconds -> Duration.ofSeconds(seconds.asLong()).toDays() == 817);
      // StorageLimitsIT checks the other metrics of the alert rules.
      var client =
          new FencelineClient(ClientConfig.read(cluster.getDirectory().getClientConfigFile()));
      assertThat(client.getConnection().openStream(ClusterApi.GET_METRICS, new Empty()))
          .asString(UTF_8)
          .contains("fenceline_node_" + TlsFiles.EXPIRY_METRIC + "{");
      cluster.runCli("snapshot", "seal").requireOutput();
      String runId = cluster.runCli("run", flow, "--json").requireJson().get("run_id").asString();
      assertThat(cluster.runCli("results", "get", runId).requireOutput()).endsWith(",A,3.5");
    }
  }

  @Test
  void initializesSeveralHostsOnceAndRequiresTheHostName(@TempDir Path parent) throws Exception {
    Path directory = parent.resolve("cluster");
    Path layout =
        Files.writeString(
            parent.resolve("hosts.json"),
            """
            {"hosts": [{"host": "localhost", "coordinators": 1, "gateways": 1},
                       {"host": "127.0.0.1", "stores": 1}]}
            """);

    runCli("cluster", "init", "--dir", directory, layout).requireOutput();

    assertThat(directory.resolve("node.p12")).exists();
    assertThat(runCli("cluster", "init", "--dir", directory, layout).stderr())
        .contains("already holds");
    assertThat(runCli("cluster", "up", "--dir", directory).stderr()).contains("--host must name");
  }

  @Test
  void refusesInvalidOptionsWithoutCreatingTheDirectory(@TempDir Path parent) {
    Path directory = parent.resolve("cluster");
    for (String option :
        List.of("--workers=-1", "--stores=0", "--slots=0", "--gate-shards=0", "--host=localhost")) {
      assertThat(runCli("cluster", "up", "--dir", directory, option).exitCode())
          .as(option)
          .isEqualTo(2);
      assertThat(directory).as(option).doesNotExist();
    }
  }

  private static CliResult runCli(Object... arguments) {
    return CliResult.runCommand(InputStream.nullInputStream(), List.of(arguments));
  }
}
