package io.fenceline.gateway.runs;

import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.runs.RunLinks.UpstreamLink;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.RevertedGenerations;
import io.fenceline.protocol.gate.RunMode;

/**
 * Refuses a reader whose missing upstream windows the gate would reject for a revert. That spares a
 * run that must fail, and covers a preview, which has no commit. Thread-safe.
 */
record RevertChecker(CatalogClient catalog, FlowClient flows) {
  void checkUpstreams(BoundFlow reader, SealedInputs sealed, WindowRange windows) {
    for (UpstreamLink link : RunLinks.listUpstreams(reader.plan(), windows, RunMode.BATCH)) {
      reader.upstreams().stream()
          .filter(upstream -> upstream.plan().getFlowId().equals(link.flowId()))
          .forEach(upstream -> checkUpstream(link, upstream, sealed));
    }
  }

  private void checkUpstream(UpstreamLink link, BoundFlow upstream, SealedInputs sealed) {
    for (DatasetInfo source : upstream.sources()) {
      if (source.generation() < sealed.getDataset(source.name()).generation()) {
        catalog.call(new CatalogQuery.GetRevertedGenerations(0)).entries().stream()
            .filter(entry -> entry.datasetId().equals(source.datasetId()))
            .map(entry ->
                upstream.listStatedNames().contains(source.name()) ? entry.toStatedView() : entry)
            .forEach(entry -> checkWindows(link, upstream, entry));
      }
    }
  }

  private void checkWindows(
      UpstreamLink link, BoundFlow upstream, RevertedGenerations.Entry reverted) {
    WindowRange windows = link.windows();
    if (reverted.retainedFrontier() != DatasetInfo.NO_FRONTIER) {
      long lastRetained =
          upstream.plan().getSchedule().findLastSealedWindow(reverted.retainedFrontier());
      windows = windows.intersect(WindowRange.startingAt(lastRetained + 1));
    }
    if (!flows.getFlowState(link.flowId(), windows).gaps().isEmpty()) {
      throw reverted.createRefusal("windows of '%s'".formatted(link.reference()));
    }
  }
}
