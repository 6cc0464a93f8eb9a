package io.fenceline.testing.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.CalendarChange;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.model.TreeScorers;
import io.fenceline.flow.plan.Upstream;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.worker.input.FlowSegments;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class FlowSegmentsIT {
  @Test
  void listingUnderAnEarlierCalendarIsNotReused() {
    try (TestCluster cluster = TestCluster.builder().coordinators(1).stores(1).workers(1).start()) {
      new Pipelines(cluster).importDays("days", 2, 6);
      String header = "calendar XNYS\nbar 1d\n";
      String upstreamText = header + "flow up\ninput days\noutput x = last(days.price)";
      runThrough(cluster, upstreamText, "2024-01-02");
      RunId readerId =
          runThrough(cluster, header + "input \"up@1\" as up\noutput x = last(up.x)", "2024-01-02");
      cluster.runCli("calendar", "close", "XNYS", "2024-01-03T18:00Z").requireOutput();
      NodeContext context = cluster.getContext();
      var gate = new GateClient(context);
      WindowRange windows = gate.getRun(runThrough(cluster, upstreamText, "2024-01-03")).windows();
      RunSpec reader = gate.getRunSpec(readerId);
      var calendars = new CalendarClient(new CatalogClient(context));
      var segments = new FlowSegments(gate, new BlobClient(context), context.getTransport());

      assertThat(segments.getSegments(reader, compileUpstream(reader, _ -> List.of()), windows))
          .hasSize(1);
      List<SegmentRef> current =
          segments.getSegments(reader, compileUpstream(reader, calendars::readChanges), windows);

      assertThat(Times.toInstant(current.getFirst().statistics().maxEventTime()))
          .isEqualTo("2024-01-03T18:00:00Z");
    }
  }

  private static RunId runThrough(TestCluster cluster, String text, String date) {
    RunRequest request = RunRequest.builder(text).setTo(Instant.parse(date + "T23:00:00Z")).build();
    return RunId.parse(cluster.getClient().runFlow(request).runId());
  }

  private static Upstream compileUpstream(
      RunSpec reader, Function<ContentHash, List<CalendarChange>> changes) {
    return FlowCompiler.compile(
            FlowDefinition.decode(reader.flow().definition()), changes, TreeScorers.WITHOUT_STORE)
        .plan()
        .getInputs()
        .getFirst()
        .upstream();
  }
}
