package io.fenceline.gateway.runs;

import io.fenceline.client.flows.FlowApi;
import io.fenceline.client.runs.RunApi;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ContentHash;
import io.fenceline.gateway.flows.FlowReference;
import io.fenceline.gateway.flows.FlowRegistry;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunPages;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Finds runs by their metadata, by reading the gate's listing from the newest run on. */
final class RunSearch {
  private static final int MAX_TAG_COUNT = 16;
  private static final Pattern TAG = Pattern.compile("[\\p{L}\\p{N}_.:=/+-]{1,64}");

  private final GateClient gate;
  private final FlowRegistry flowRegistry;

  RunSearch(GateClient gate, FlowRegistry flowRegistry) {
    this.gate = gate;
    this.flowRegistry = flowRegistry;
  }

  static void checkTags(List<String> tags) {
    Arguments.checkRange("The number of tags", tags.size(), 0, MAX_TAG_COUNT);
    for (String tag : tags) {
      Arguments.checkArgument(
          TAG.matcher(tag).matches(),
          "Tag '%s' must have 1 to 64 letters, digits or characters of _.:=/+-".formatted(tag));
    }
  }

  /** {@code user} owns a flow version that neither it nor the request gives an owner. */
  List<RunStatus> listRuns(RunApi.ListRunsRequest request, String user) {
    checkTags(request.tag());
    RunState state = request.state() == null ? null : RunState.valueOf(request.state().name());
    int limit = Arguments.resolveLimit(request.limit());
    long afterTime = Arguments.toNanos(request.after(), Long.MIN_VALUE);
    long beforeTime = Arguments.toNanos(request.before(), Long.MAX_VALUE);
    String flow = request.flow();
    boolean isFiltered = flow != null || request.sweepId() != null || !request.tag().isEmpty();
    Predicate<RunStatus> filter = isFiltered ? createFilter(request, user) : _ -> true;
    int pageSize = isFiltered ? GateQuery.MAX_PAGE_SIZE : limit;
    List<RunStatus> matches = new ArrayList<>();
    while (true) {
      List<RunStatus> page = gate.listRuns(request.owner(), state, beforeTime, pageSize);
      page.stream()
          .filter(run -> run.submitTime() > afterTime)
          .filter(filter)
          .forEach(matches::add);
      if (matches.size() >= limit
          || page.size() < pageSize
          || page.getLast().submitTime() <= afterTime) {
        return RunPages.selectNewest(matches, limit);
      }
      beforeTime = page.getLast().submitTime();
    }
  }

  private Predicate<RunStatus> createFilter(RunApi.ListRunsRequest request, String user) {
    String flow = request.flow();
    FlowReference reference =
        flow == null || !flow.contains("@")
            ? null
            : FlowReference.parseOrRefuse(flow, Objects.requireNonNullElse(request.owner(), user));
    ContentHash flowId = reference == null ? null : flowRegistry.getVersion(reference).flowId();
    String name = reference == null ? flow : reference.flow().name();
    return run -> {
      if (reference != null
          && !(Objects.equals(run.flowId(), flowId)
              && run.owner().equals(reference.flow().owner()))) {
        return false;
      }
      RunMetadata metadata = RunMetadata.decode(run.metadata());
      return (name == null || metadata.flowName().equals(name))
          && (request.sweepId() == null || Objects.equals(request.sweepId(), metadata.sweepId()))
          && metadata.listTags().containsAll(request.tag());
    };
  }

  RunApi.RunVersion findVersion(RunId runId) {
    RunStatus run = gate.getRun(runId);
    var flow = new FlowApi.NamedFlow(run.owner(), RunMetadata.decode(run.metadata()).flowName());
    return new RunApi.RunVersion(flowRegistry.findVersionNumber(flow, run.flowId()).orElse(null));
  }
}
