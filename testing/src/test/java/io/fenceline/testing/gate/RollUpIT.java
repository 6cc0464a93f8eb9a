package io.fenceline.testing.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.cluster.gate.PublicationReader;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Provenance;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(240)
class RollUpIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void rollUpKeepsHashesAndProvenanceAcrossOwnersAndReclaimsOriginals() {
    try (TestCluster cluster =
        TestCluster.builder().coordinators(1).stores(1).gateShards(1).workers(2).start()) {
      var gate = new GateClient(cluster.getContext());
      var blobs = new BlobClient(cluster.getContext());
      var reader = new PublicationReader(gate, blobs);
      RunStatus run = gate.getRun(startStream(cluster, "100ms"));
      Supplier<List<Publication>> listPublications =
          () -> gate.streamPublications(run.flowId(), WindowRange.ALL).toList();
      List<Publication> originals =
          await()
              .atMost(TIMEOUT)
              .until(listPublications::get, publications -> publications.size() >= 10);
      var originalHashes = cluster.getClient().readHashes(run.runId().text());
      Publication original = originals.getFirst();

      cluster.getNode(original.provenance().workerId().name()).kill();
      Publication rollUp =
          await()
              .atMost(TIMEOUT)
              .until(
                  () -> listPublications.get().getFirst(), first -> first.provenanceBlob() != null);
      gate.stopStream(run.runId(), run.owner());

      assertThat(cluster.getClient().readHashes(run.runId().text()))
          .containsAllEntriesOf(originalHashes);
      List<Provenance> provenance = reader.readProvenance(run.flowId(), rollUp);
      assertThat(provenance)
          .containsSequence(originals.stream().map(Publication::provenance).toList());
      assertThat(provenance.stream().map(Provenance::workerId).distinct()).hasSize(2);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThatThrownBy(() -> blobs.read(original.blob()))
                  .hasMessageContaining("No store returned"));
      assertThat(reader.readResultBlob(run.flowId(), original))
          .isEqualTo(blobs.read(rollUp.blob()));
    }
  }

  @Test
  void secondRollUpKeepsHashesAndProvenance() {
    try (TestCluster cluster =
        TestCluster.builder().coordinators(1).stores(1).gateShards(1).workers(1).start()) {
      var gate = new GateClient(cluster.getContext());
      var reader = new PublicationReader(gate, new BlobClient(cluster.getContext()));
      RunStatus run = gate.getRun(startStream(cluster, "5ms"));
      Supplier<Optional<Publication>> firstRollUp =
          () ->
              gate.streamPublications(run.flowId(), WindowRange.ALL)
                  .findFirst()
                  .filter(Publication::isRollUp);
      Publication first =
          await().atMost(TIMEOUT).until(firstRollUp::get, Optional::isPresent).orElseThrow();
      List<Provenance> firstProvenance = reader.readProvenance(run.flowId(), first);
      var firstHashes = cluster.getClient().readHashes(run.runId().text());

      Publication second =
          await()
              .atMost(Duration.ofMinutes(3))
              .until(() -> firstRollUp.get().orElseThrow(), each -> !each.equals(first));
      gate.stopStream(run.runId(), run.owner());

      assertThat(reader.readProvenance(run.flowId(), second))
          .hasSizeGreaterThanOrEqualTo(32 * 128)
          .containsSequence(firstProvenance);
      assertThat(cluster.getClient().readHashes(run.runId().text()))
          .containsAllEntriesOf(firstHashes);
    }
  }

  private static RunId startStream(TestCluster cluster, String bar) {
    String rows = "symbol,event_time,price\nA," + Instant.now() + ",1.5\n";
    cluster
        .runCli(
            "feed", "send", "prices", "--repeats=records", cluster.writeFile("prices.csv", rows))
        .requireOutput();
    Path flow =
        cluster.writeFile(
            "rolled.flow",
            "flow rolled\ninput prices\nbar %s\noutput value = latest(prices.price, 1h) + bar_index()\n"
                .formatted(bar));
    return RunId.parse(
        cluster.runCli("live", "start", flow, "--json").requireJson().get("run_id").asString());
  }
}
