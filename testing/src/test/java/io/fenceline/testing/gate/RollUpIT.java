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
      RunStatus run = gate.getRun(startStream(cluster));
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
      List<Provenance> provenance = reader.readProvenance(rollUp);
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

  private static RunId startStream(TestCluster cluster) {
    String rows = "symbol,event_time,price\nA," + Instant.now() + ",1.5\n";
    cluster
        .runCli(
            "feed", "send", "prices", "--repeats=records", cluster.writeFile("prices.csv", rows))
        .requireOutput();
    Path flow =
        cluster.writeFile(
            "rolled.flow",
            "flow rolled\ninput prices\nbar 100ms\noutput value = latest(prices.price, 1h) + bar_index()\n");
    return RunId.parse(
        cluster.runCli("live", "start", flow, "--json").requireJson().get("run_id").asString());
  }
}
