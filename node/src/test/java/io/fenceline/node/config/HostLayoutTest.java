package io.fenceline.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostLayoutTest {
  @TempDir Path directory;

  @Test
  void assignsNamesPortsAndFailureDomains() throws IOException {
    Topology topology =
        readTopology(
            """
            {"first_port": 9000, "hosts": [
              {"host": "a", "coordinators": 1, "gateways": 1, "workers": 1},
              {"host": "b", "stores": 1, "workers": 1, "failure_domain": "rack"}]}
            """);

    assertThat(topology.nodes())
        .map(node -> node.nodeId() + " " + node.address() + " " + node.failureDomain())
        .containsExactly(
            "coordinator-1 a:9000 a",
            "gateway-1 a:9001 a",
            "worker-1 a:9003 a",
            "store-1 b:9000 rack",
            "worker-2 b:9001 rack");
    assertThatThrownBy(() -> topology.selectHost(null)).hasMessageContaining("one of a, b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"hosts": [{"host": "a", "worker": 1}]}       | worker
          {"hosts": [{"host": "a", "workers": -1}]}     | workers=-1
          {"hosts": [{"host": "a", "coordinators": 1}]} | at least 1 store
          {"hosts": [{"host": "a b"}]}                  | Invalid host
          {"hosts": [{"host": "a"}, {"host": "a"}]}     | appears once
          {}                                            | hosts must be a list
          """)
  void refusesInvalidLayout(String json, String expectedMessage) {
    assertThatThrownBy(() -> readTopology(json))
        .isInstanceOf(FencelineException.class)
        .hasMessageContaining(expectedMessage);
  }

  private Topology readTopology(String json) throws IOException {
    return HostLayout.read(Files.writeString(directory.resolve("hosts.json"), json)).toTopology();
  }
}
