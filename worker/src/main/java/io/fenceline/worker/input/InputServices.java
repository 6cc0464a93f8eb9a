package io.fenceline.worker.input;

import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.block.SegmentSource;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Upstream;
import io.fenceline.protocol.gate.RunSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A worker's access to datasets, which all its tasks share. */
public record InputServices(
    CatalogClient catalog,
    BlobClient blobs,
    ManifestCache manifests,
    SegmentCache segments,
    FlowSegments flowSegments) {

  /**
   * Returns all that datasets had by {@code asOfTime}, and the windows of upstream flows that
   * {@code runWindows} read. The gate holds a run until those are published.
   */
  public SegmentSource getSegments(RunSpec run, Plan plan, WindowRange runWindows, long asOfTime) {
    Map<String, List<SegmentRef>> windows = new HashMap<>();
    for (Input input : plan.getInputs()) {
      Upstream upstream = input.upstream();
      if (upstream != null) {
        long start = upstream.findFirstReadWindow(plan, input, runWindows.start());
        long end = upstream.findLastReadWindow(plan.getSchedule(), runWindows.end() - 1) + 1;
        windows.put(
            input.name(),
            flowSegments.getSegments(run, upstream, new WindowRange(start, Math.max(start, end))));
      }
    }
    SegmentSource datasets = manifests.getSource(asOfTime);
    return (input, afterTime, throughTime) ->
        (input.upstream() == null ? datasets : SegmentSource.of(windows))
            .listSegments(input, afterTime, throughTime);
  }
}
