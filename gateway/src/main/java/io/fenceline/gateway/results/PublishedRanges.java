package io.fenceline.gateway.results;

import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.runs.Previews;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.gateway.runs.WindowResolver;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The published windows of a flow version, or of an alias's versions, at one request's start. */
final class PublishedRanges {
  private static final WindowRange EMPTY = new WindowRange(0, 0);

  private final GateClient gate;
  private final List<ResultSource> versions;

  /** In order, with a gap between each two. */
  private final List<WindowRange> ranges = new ArrayList<>();

  PublishedRanges(GateClient gate, FlowClient flows, List<ResultSource> versions) {
    this.gate = gate;
    this.versions = versions;
    for (ResultSource version : versions) {
      long start = version.scope().start();
      for (WindowRange gap : flows.getFlowState(version.getFlowId(), version.scope()).gaps()) {
        appendRange(start, gap.start());
        start = gap.end();
      }
      appendRange(start, version.scope().end());
    }
  }

  /**
   * Returns the range to download, and refuses a gap in it, which a table would show as windows
   * without rows. An omitted start extends across a gap only to reach the versions' own runs.
   */
  WindowRange selectRange(@Nullable Instant from, @Nullable Instant to) {
    WindowRange selected = WindowResolver.selectWindows(versions.getFirst().schedule(), from, to);
    if (from == null && findGap(selected).isPresent()) {
      selected = trimStart(selected);
    }
    WindowRange gap = findGap(selected).orElse(null);
    if (gap != null) {
      throw ResultSource.findVersion(versions, gap.start())
          .createGapError(gap.start(), gap.end() - 1);
    }
    return ranges.stream().reduce(WindowRange::span).map(selected::intersect).orElse(EMPTY);
  }

  /** Drops the ranges before the first one that has an own run, if any has. */
  private WindowRange trimStart(WindowRange requested) {
    List<WindowRange> ownWindows = versions.stream().flatMap(this::streamOwnWindows).toList();
    List<WindowRange> selected =
        ranges.stream().filter(range -> range.start() < requested.end()).toList();
    WindowRange first =
        selected.stream()
            .filter(range -> ownWindows.stream().anyMatch(own -> !own.intersect(range).isEmpty()))
            .findFirst()
            .orElse(selected.getFirst());
    return new WindowRange(first.start(), requested.end());
  }

  /** Streams the windows of the runs that the version's owner submitted under its name. */
  private Stream<WindowRange> streamOwnWindows(ResultSource version) {
    String flowName = RunMetadata.decode(version.run().metadata()).flowName();
    return gate.streamFlowRuns(version.run().owner(), version.getFlowId())
        .filter(run ->
            Previews.findPreviewWindows(run) == null
                && RunMetadata.decode(run.metadata()).isSubmittedAs(flowName))
        .map(run ->
            run.windows().end() == WindowRange.UNBOUNDED_END
                ? new WindowRange(run.windows().start(), run.cursor())
                : run.windows())
        .map(version.scope()::intersect);
  }

  private Optional<WindowRange> findGap(WindowRange windows) {
    return IntStream.range(1, ranges.size())
        .mapToObj(index -> new WindowRange(ranges.get(index - 1).end(), ranges.get(index).start()))
        .filter(gap -> !gap.intersect(windows).isEmpty())
        .findFirst();
  }

  private void appendRange(long start, long end) {
    if (start < end) {
      boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().end() == start;
      ranges.add(new WindowRange(isAdjacent ? ranges.removeLast().start() : start, end));
    }
  }
}
