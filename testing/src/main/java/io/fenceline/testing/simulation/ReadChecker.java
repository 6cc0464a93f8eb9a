package io.fenceline.testing.simulation;

import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.GateQuery.ListPublications;
import io.fenceline.protocol.gate.Provenance;
import io.fenceline.protocol.gate.Publication;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.function.Consumer;

/** Checks what clients read against what was acknowledged, and against each other. */
final class ReadChecker {
  private final SimulatedCluster cluster;
  private final Map<FlowWindow, Long> values = new LinkedHashMap<>();
  private final Map<FlowWindow, Provenance> provenances = new HashMap<>();

  ReadChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Lists publications, and checks that they include every window committed before the call. */
  void listPublications(
      SimulatedProcess client,
      GroupId groupId,
      ContentHash flowId,
      WindowRange windows,
      Consumer<List<Publication>> onReply) {
    NavigableSet<Long> missingWindows = cluster.logChecker.copyCommittedWindows(flowId, windows);
    cluster.network.callGroup(
        client,
        new ListPublications(groupId, flowId, windows, GateQuery.MAX_PAGE_SIZE),
        publications -> {
          observePublications(flowId, publications);
          publications.forEach(publication ->
              missingWindows
                  .subSet(publication.windows().start(), publication.windows().end())
                  .clear());
          cluster.violations.check(
              missingWindows.isEmpty(),
              Invariant.ACKNOWLEDGED_RESULT_STAYS_VISIBLE,
              "A read lacks windows %s",
              missingWindows);
          onReply.accept(publications);
        });
  }

  void observePublications(ContentHash flowId, List<Publication> publications) {
    for (Publication publication : publications) {
      WindowRange windows = publication.windows();
      boolean isCommitted =
          cluster.logChecker.wasCommitted(publication.blob())
              && cluster.logChecker.copyCommittedWindows(flowId, windows).size()
                  == windows.getWindowCount();
      cluster.violations.check(
          isCommitted, Invariant.STAGED_OUTPUT_IS_INVISIBLE, "No commit published %s", publication);
      Provenance provenance = publication.provenance();
      for (long index = windows.start(); provenance != null && index < windows.end(); index++) {
        checkFirstVersion(provenances, new FlowWindow(flowId, index), provenance);
      }
      // A roll-up can have retired the blob while the reply was in flight.
      cluster
          .stores
          .findContent(publication.blob())
          .ifPresent(blob -> observeValues(flowId, windows, WindowValues.decode(List.of(blob))));
    }
  }

  void observeValues(ContentHash flowId, WindowRange windows, WindowValues observed) {
    for (long index = windows.start(); index < windows.end(); index++) {
      checkFirstVersion(values, new FlowWindow(flowId, index), observed.getValue(index));
    }
  }

  /** Compares every value that was read with the value over the final recording. */
  void checkValues(List<SegmentRef> recording) {
    values.forEach((window, value) -> {
      long expected =
          WindowValues.compute(new WindowRange(window.index(), window.index() + 1), recording)
              .getValue(window.index());
      cluster.violations.check(
          value == expected,
          Invariant.RESULT_IS_POINT_IN_TIME,
          "%s has value %d, expected %d",
          window,
          value,
          expected);
    });
  }

  private <V> void checkFirstVersion(Map<FlowWindow, V> versions, FlowWindow window, V version) {
    V first = versions.computeIfAbsent(window, _ -> version);
    cluster.violations.check(
        first.equals(version),
        Invariant.SINGLE_PUBLISHED_VERSION,
        "%s changed from %s to %s",
        window,
        first,
        version);
  }

  private record FlowWindow(ContentHash flowId, long index) {}
}
