package io.fenceline.gateway.datasets;

import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.UpstreamBinding.SourceDataset;
import io.fenceline.gateway.access.AuditLog;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Protects the live streams that read a dataset from its next generation and from its close. */
public final class LiveStreams {
  private static final int MAX_NAMED_COUNT = 20;

  private final GateClient gate;
  private final FlowClient flows;
  private final AuditLog audit;

  /** A running stream, and the generations of one dataset that it reads. */
  public record Reader(RunStatus stream, List<ContentHash> datasetIds) {}

  public LiveStreams(GateClient gate, FlowClient flows, AuditLog audit) {
    this.gate = gate;
    this.flows = flows;
    this.audit = audit;
  }

  /** Returns the streams that read {@code dataset}, and refuses any unless {@code stopsStreams}. */
  public List<Reader> checkReaders(String dataset, boolean stopsStreams) {
    return checkReaders("A new generation of", dataset, stopsStreams);
  }

  /** As {@link #checkReaders}, for a request that closes {@code dataset}. */
  List<Reader> checkClose(String dataset, boolean stopsStreams) {
    return checkReaders("Closing", dataset, stopsStreams);
  }

  private List<Reader> checkReaders(String change, String dataset, boolean stopsStreams) {
    List<Reader> readers = listReaders(dataset);
    if (!stopsStreams && !readers.isEmpty()) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "%s dataset '%s' would stop %d live streams: %s. Pass --stop-streams to stop them, and then start them again"
              .formatted(
                  change,
                  dataset,
                  readers.size(),
                  describeStreams(readers.stream().map(Reader::stream).toList())));
    }
    return readers;
  }

  /**
   * Stops and audits {@code readers}. One that a reader's supervisor has started since stops by
   * itself.
   */
  void stopStreams(Principal user, String dataset, List<Reader> readers) {
    for (Reader reader : readers) {
      RunId runId = reader.stream().runId();
      audit.recordChange(
          user,
          "stop",
          List.of(runId.text()),
          "--stop-streams of dataset " + dataset,
          () -> gate.stopStream(runId, user.name()),
          _ -> "");
    }
  }

  /**
   * Ends and audits the streams that a commit has stopped. Without this, each ends once its worker
   * finds the commit.
   *
   * @param earlierReaders the readers before the commit, which may have ended by now
   */
  public void finishStops(Principal user, String dataset, List<Reader> earlierReaders) {
    var datasetIdsByRun = new LinkedHashMap<RunId, List<ContentHash>>();
    Stream.concat(earlierReaders.stream(), listReaders(dataset).stream())
        .forEach(reader -> datasetIdsByRun.put(reader.stream().runId(), reader.datasetIds()));
    datasetIdsByRun.forEach((runId, datasetIds) ->
        audit.recordChange(
            user,
            "stop",
            List.of(runId.text()),
            "--stop-streams of dataset " + dataset,
            () -> flows.applyStreamStop(runId, datasetIds).map(RunStatus::stoppedBy),
            stoppedBy -> stoppedBy.equals(Optional.of(user.name())) ? "" : null));
  }

  private List<Reader> listReaders(String dataset) {
    return gate.listRunningRuns(null).stream()
        .filter(run -> run.mode() == RunMode.LIVE)
        .map(run ->
            new Reader(
                run,
                FlowDefinition.decode(gate.getRunSpec(run.runId()).flow().definition())
                    .listSourceDatasets()
                    .stream()
                    .filter(source -> source.name().equals(dataset))
                    .map(SourceDataset::datasetId)
                    .toList()))
        .filter(reader -> !reader.datasetIds().isEmpty())
        .toList();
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
