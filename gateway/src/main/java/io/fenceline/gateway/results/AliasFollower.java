package io.fenceline.gateway.results;

import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.Futures;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.flows.FlowAliases;
import io.fenceline.protocol.gate.GateQuery.FlowState;
import io.fenceline.protocol.gate.Publication;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/** Finds the next windows of an alias for one subscriber, across its moves. Not thread-safe. */
final class AliasFollower {
  private final FlowClient flows;
  private final LongFunction<List<ResultSource>> versionReader;
  private final long firstWindow;
  private List<ResultSource> versions;

  /** Contiguous publications of the version that the alias names for them. */
  record Page(ResultSource version, List<Publication> publications) {}

  /**
   * Reads no version that ends before {@code firstWindow}.
   *
   * @param versionReader returns the alias's current versions from a window on, in order of scope
   */
  AliasFollower(
      FlowClient flows, LongFunction<List<ResultSource>> versionReader, long firstWindow) {
    this.flows = flows;
    this.versionReader = versionReader;
    this.firstWindow = firstWindow;
    versions = versionReader.apply(firstWindow);
  }

  /** Returns the versions without the windows that a default move can still give to another. */
  List<ResultSource> readPublishedVersions() {
    while (true) {
      List<ResultSource> polledVersions = versions;
      ResultSource last = versions.getLast();
      long publishedEnd = FlowAliases.findPublishedEnd(flows, last.getFlowId());
      versions = versionReader.apply(firstWindow);
      if (versions.equals(polledVersions)) {
        var published = new ArrayList<>(versions);
        published.set(published.size() - 1, last.withScopeEnd(publishedEnd));
        return published;
      }
    }
  }

  /**
   * Waits up to {@code wait} for the start of {@code windows}, and fails if it is a lasting gap.
   */
  Page readPage(WindowRange windows, Duration wait) {
    ResultSource version = ResultSource.findVersion(versions, windows.start());
    List<Publication> publications =
        Futures.await(
            flows.readFlow(
                version.getFlowId(),
                windows.intersect(version.scope()),
                wait,
                /* includesEvicted= */ true));
    // Read after the windows, so that none is sent that an earlier move has taken from its version.
    List<ResultSource> polledVersions = versions;
    versions = versionReader.apply(windows.start());
    if (!versions.equals(polledVersions)) {
      return readPage(windows, Duration.ZERO);
    }
    if (publications.isEmpty()) {
      checkNoGap(version, windows.start());
    }
    return new Page(version, publications);
  }

  private void checkNoGap(ResultSource version, long window) {
    FlowState state = flows.getFlowState(version.getFlowId(), WindowRange.startingAt(window));
    long end = state.gaps().getFirst().end();
    if (state.isStalled(window)
        && (end < WindowRange.UNBOUNDED_END || hasPublishedVersionAfter(window))) {
      throw version.createGapError(window, Math.min(end, version.scope().end()) - 1);
    }
  }

  private boolean hasPublishedVersionAfter(long window) {
    return versions.stream()
        .filter(version -> version.scope().start() > window)
        .anyMatch(version ->
            FlowAliases.findPublishedEnd(flows, version.getFlowId()) > version.scope().start());
  }
}
