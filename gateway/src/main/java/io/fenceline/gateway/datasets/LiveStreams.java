package io.fenceline.gateway.datasets;

import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.gateway.access.AuditLog;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Protects the live streams that read a dataset from the start of its next generation. */
public final class LiveStreams {
  private static final int MAX_NAMED_COUNT = 20;

  private final GateClient gate;
  private final AuditLog audit;

  public LiveStreams(GateClient gate, AuditLog audit) {
    this.gate = gate;
    this.audit = audit;
  }

  /** Stops the streams that read {@code dataset} if {@code stopsStreams}, or else refuses. */
  public void releaseDataset(Principal user, String dataset, boolean stopsStreams) {
    List<RunStatus> streams =
        gate.listRunningRuns(null).stream()
            .filter(run -> run.mode() == RunMode.LIVE)
            .filter(run -> listInputNames(gate.getRunSpec(run.runId())).contains(dataset))
            .toList();
    if (!stopsStreams && !streams.isEmpty()) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "A new generation of dataset '%s' would stop %d live streams: %s. Pass --stop-streams to stop them, and then start them again"
              .formatted(dataset, streams.size(), describeStreams(streams)));
    }
    for (RunStatus stream : streams) {
      audit.recordChange(
          user,
          "stop",
          List.of(stream.runId().text()),
          "--stop-streams of dataset " + dataset,
          () -> gate.stopStream(stream.runId(), user.name()),
          _ -> "");
    }
  }

  /** Returns the datasets and models that a run reads, also through other flows. */
  public static Set<String> listInputNames(RunSpec spec) {
    return FlowDefinition.decode(spec.flow().definition()).listSourceNames();
  }

  private static String describeStreams(List<RunStatus> streams) {
    return streams.stream()
        .limit(MAX_NAMED_COUNT)
        .map(run ->
            "%s (%s:%s)"
                .formatted(run.runId(), run.owner(), RunMetadata.decode(run.metadata()).flowName()))
        .collect(Collectors.joining(", ", "", streams.size() > MAX_NAMED_COUNT ? ", ..." : ""));
  }
}
