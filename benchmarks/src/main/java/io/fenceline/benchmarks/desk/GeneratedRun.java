package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.data.Market;
import io.fenceline.client.flows.FlowFiles;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** One submission of a batch class. {@code grid} is empty unless it is a sweep. */
record GeneratedRun(
    LoadClass loadClass,
    FlowFiles flow,
    Map<String, Double> params,
    Map<String, List<Double>> grid,
    int firstSession,
    int sessionCount) {

  int getLastSession() {
    return firstSession + sessionCount - 1;
  }

  RunRequest createRequest(ContentHash snapshotId) {
    RunRequest.Builder builder =
        RunRequest.builder(flow)
            .setSnapshotId(snapshotId)
            .setFrom(getClose(firstSession - 1))
            .setTo(getClose(getLastSession()));
    params.forEach(builder::setParam);
    return builder.build();
  }

  /** Applies {@code editor} to the flow's text and to each included file. */
  GeneratedRun editFlow(UnaryOperator<String> editor) {
    var includes = new TreeMap<>(flow.includes());
    includes.replaceAll((_, text) -> editor.apply(text));
    var edited = new FlowFiles(editor.apply(flow.text()), null, includes);
    return new GeneratedRun(loadClass, edited, params, grid, firstSession, sessionCount);
  }

  GeneratedRun withRange(int first, int count) {
    return new GeneratedRun(loadClass, flow, params, grid, first, count);
  }

  static Instant getClose(int session) {
    return Times.toInstant(Market.CALENDAR.closes()[session]);
  }
}
