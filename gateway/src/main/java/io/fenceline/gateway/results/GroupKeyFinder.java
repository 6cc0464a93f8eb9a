package io.fenceline.gateway.results;

import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.state.Checkpoint;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.Upstream;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.http.RequestMemory;
import io.fenceline.protocol.gate.StoredCheckpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the keys that the statement {@code key} merged into one row, by evaluating its window
 * again. Not thread-safe.
 */
final class GroupKeyFinder {
  /** A row of an input flow is held by a builder, its batch and its segment. */
  private static final int ROW_BYTE_COUNT = 128;

  private static final int CELL_BYTE_COUNT = 24;

  private final ClusterClients cluster;
  private final WindowReader reader;
  private final RequestMemory memory;
  private final Plan plan;
  private long upstreamByteCount;

  GroupKeyFinder(ClusterClients cluster, WindowReader reader, RequestMemory memory, Plan plan) {
    this.cluster = cluster;
    this.reader = reader;
    this.memory = memory;
    this.plan = plan;
  }

  /** Fails with {@code LIMIT_EXCEEDED} if the evaluation is too large for a gateway. */
  List<String> findKeys(long window, String group) throws IOException {
    var cursor = new StateCursor();
    long firstWindow = window;
    if (plan.hasStates()) {
      loadNearestCheckpoint(cursor, window);
      firstWindow = cursor.getCheckpoint(plan).window() + 1;
    }
    var hindsight = new HindsightEvaluator(cluster, plan);
    for (Input input : plan.getInputs()) {
      if (input.upstream() != null) {
        addUpstreamRows(hindsight, input, input.upstream(), firstWindow, window);
      }
    }
    try (Evaluator evaluator = hindsight.createEvaluator(firstWindow, window, cursor)) {
      for (long earlier = firstWindow; earlier < window; earlier++) {
        var _ = evaluator.evaluateWindow(earlier);
      }
      return evaluator.listGroupKeys(window, group);
    }
  }

  private void loadNearestCheckpoint(StateCursor cursor, long window) {
    for (StoredCheckpoint stored :
        new FlowClient(cluster.node()).listCheckpoints(plan.getFlowId()).reversed()) {
      if (stored.window() < window) {
        try {
          cursor.moveTo(Checkpoint.decode(cluster.blobs().read(stored.blob())));
          return;
        } catch (FencelineException e) {
          if (!e.getErrorCode().isMissingBlob()) {
            throw e;
          }
        }
      }
    }
  }

  private void addUpstreamRows(
      HindsightEvaluator hindsight, Input input, Upstream upstream, long firstWindow, long window)
      throws IOException {
    long start =
        Math.max(
            upstream.findFirstReadWindow(plan, input, firstWindow),
            upstream
                    .getSchedule()
                    .findWindowAtOrBefore(plan.getEarliestEventTime(input, firstWindow))
                + 1);
    long end = upstream.findLastReadWindow(plan.getSchedule(), window) + 1;
    List<RecordBatchBuilder> builders = new ArrayList<>();
    reader.readWindows(
        upstream.getFlowId(),
        reader.streamPublications(
            upstream.getFlowId(), new WindowRange(start, Math.max(start, end))),
        RowSelection.ALL_ROWS,
        (blob, index) -> {
          WindowResult rows = blob.readWindow(index);
          upstreamByteCount +=
              (1L + rows.getRowCount())
                  * (ROW_BYTE_COUNT + CELL_BYTE_COUNT * (long) rows.columns().length);
          HindsightEvaluator.checkLimit(
              "bytes of memory", upstreamByteCount, HindsightEvaluator.MAX_MEMORY_BYTES);
          memory.reserveAtLeast(upstreamByteCount);
          if (builders.isEmpty()) {
            builders.add(Upstream.createBuilder(rows.columnNames()));
          }
          Upstream.addRecords(builders.getFirst(), rows);
        });
    hindsight.setSegments(
        input, builders.stream().map(builder -> SegmentWriter.write(builder.build())).toList());
  }
}
