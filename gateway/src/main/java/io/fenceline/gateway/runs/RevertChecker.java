package io.fenceline.gateway.runs;

import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.runs.RunLinks.UpstreamLink;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.protocol.gate.RunMode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Keeps a run from publishing upstream windows from what a revert has dropped. Thread-safe. */
record RevertChecker(CatalogClient catalog, FlowClient flows) {
  private static final int SNAPSHOT_PAGE_SIZE = 1_000;

  /** Considers the reverts up to the generations of {@code sealed}. */
  void checkUpstreams(BoundFlow reader, SealedInputs sealed, WindowRange windows) {
    for (UpstreamLink link : RunLinks.listUpstreams(reader.plan(), windows, RunMode.BATCH)) {
      reader.upstreams().stream()
          .filter(upstream -> upstream.plan().getFlowId().equals(link.flowId()))
          .forEach(upstream -> checkUpstream(link, upstream, sealed));
    }
  }

  private void checkUpstream(UpstreamLink link, BoundFlow upstream, SealedInputs sealed) {
    for (DatasetInfo source : upstream.sources()) {
      int generation = sealed.getDataset(source.name()).generation();
      List<WindowRange> gaps =
          generation > source.generation()
              ? flows.getFlowState(link.flowId(), link.windows()).gaps()
              : List.of();
      long frontier = gaps.isEmpty() ? Long.MAX_VALUE : findRetainedFrontier(source, generation);
      if (frontier == DatasetInfo.NO_FRONTIER) {
        throw createRefusal(link, source, "");
      }
      if (frontier < source.frontier()) {
        long firstReverted = upstream.plan().getSchedule().findLastSealedWindow(frontier) + 1;
        WindowRange reverted = link.windows().intersect(WindowRange.startingAt(firstReverted));
        if (!flows.getFlowState(link.flowId(), reverted).gaps().isEmpty()) {
          throw createRefusal(
              link,
              source,
              ", or end the run with --to, so that its last as-of time is at most "
                  + Times.format(frontier));
        }
      }
    }
  }

  /** Returns the time through which the reverts up to {@code maxGeneration} keep {@code source}. */
  private long findRetainedFrontier(DatasetInfo source, int maxGeneration) {
    List<DatasetInfo> reverts =
        catalog.call(new CatalogQuery.FindLastRevert(source.name(), maxGeneration));
    if (reverts.isEmpty() || reverts.getFirst().generation() <= source.generation()) {
      return Long.MAX_VALUE;
    }
    return findTarget(reverts.getFirst())
        .filter(target -> target.generation() >= source.generation())
        .map(target ->
            Math.min(target.frontier(), findRetainedFrontier(source, target.generation())))
        .orElse(DatasetInfo.NO_FRONTIER);
  }

  /** The catalog does not store a revert's target, so this is the newest seal with its content. */
  private Optional<DatasetInfo> findTarget(DatasetInfo reverted) {
    return Stream.iterate(
            listSnapshots(Long.MAX_VALUE),
            page -> !page.isEmpty(),
            page -> listSnapshots(page.getLast().sealTime()))
        .flatMap(List::stream)
        .flatMap(snapshot -> snapshot.findDataset(reverted.name()).stream())
        .filter(sealed ->
            sealed.generation() < reverted.generation()
                && sealed.chainHead().equals(reverted.chainHead())
                && sealed.frontier() <= reverted.frontier())
        .findFirst();
  }

  private List<Snapshot> listSnapshots(long beforeTime) {
    return catalog.call(new CatalogQuery.ListSnapshots(SNAPSHOT_PAGE_SIZE, beforeTime, 0));
  }

  private static FencelineException createRefusal(
      UpstreamLink link, DatasetInfo source, String alternative) {
    return new FencelineException(
        ErrorCode.BEYOND_FRONTIER,
        "The run would publish windows of '%s' from a state of dataset '%s' that a revert has undone. Run the upstream flows again and read their new versions%s"
            .formatted(link.reference(), source.name(), alternative));
  }
}
