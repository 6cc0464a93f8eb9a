package io.fenceline.gateway.results;

import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.runs.WindowResolver;
import io.fenceline.protocol.gate.GateQuery.RunningRun;
import io.fenceline.protocol.gate.RunStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The published windows of a flow version, or of an alias's versions, at one request's start. */
final class PublishedRanges {
  private static final WindowRange EMPTY = new WindowRange(0, 0);

  /** The {@code windows} of {@code run} that are not published. */
  record UnfinishedRun(RunStatus run, WindowRange windows) {}

  private final GateClient gate;
  private final FlowClient flows;
  private final List<ResultSource> versions;

  /** In order, with a gap between each two. */
  private final List<WindowRange> ranges = new ArrayList<>();

  PublishedRanges(GateClient gate, FlowClient flows, List<ResultSource> versions) {
    this.gate = gate;
    this.flows = flows;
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
   * Returns the span of all published windows in (from, to]. A table shows a gap as windows without
   * rows, so one is refused if it lies within the explicit bounds and the owner's runs. Any user's
   * run can add a gap outside those, so such a gap is only passed to {@code noteConsumer}, as is an
   * unfinished run.
   */
  WindowRange selectRange(
      @Nullable Instant from, @Nullable Instant to, Consumer<String> noteConsumer) {
    ResultSource source = versions.getFirst();
    WindowRange selected = WindowResolver.selectWindows(source.schedule(), from, to);
    List<WindowRange> gaps = listGaps(selected);
    if (!gaps.isEmpty()) {
      requireNoGap(
          from != null && to != null
              ? selected
              : findRequiredRange(selected, from != null, to != null));
      noteConsumer.accept(
          "The results have %d gap(s) of unpublished windows. The first has the windows that end from %s to %s"
              .formatted(
                  gaps.size(),
                  source.getWindowEnd(gaps.getFirst().start()),
                  source.getWindowEnd(gaps.getFirst().end() - 1)));
    } else {
      findUnfinishedRun(selected)
          .ifPresent(unfinished ->
              noteConsumer.accept(
                  "The results are incomplete: run %s has not published the windows that end from %s to %s"
                      .formatted(
                          unfinished.run().runId(),
                          source.getWindowEnd(unfinished.windows().start()),
                          source.getWindowEnd(unfinished.windows().end() - 1))));
    }
    return ranges.stream().reduce(WindowRange::span).map(selected::intersect).orElse(EMPTY);
  }

  /** Returns the span from the first published window in {@code selected} to the last. */
  WindowRange findSpan(WindowRange selected) {
    return listRanges(selected).stream().reduce(WindowRange::span).orElse(EMPTY);
  }

  /** Lists the published parts of {@code selected} in order. */
  List<WindowRange> listRanges(WindowRange selected) {
    return ranges.stream().map(selected::intersect).filter(range -> !range.isEmpty()).toList();
  }

  /** Returns a bounded run of the owner that has unpublished windows in {@code selected}. */
  Optional<UnfinishedRun> findUnfinishedRun(WindowRange selected) {
    for (ResultSource version : versions) {
      // The scope of an alias's last version can be cut to its published windows.
      WindowRange scope =
          version.equals(versions.getLast())
              ? WindowRange.startingAt(version.scope().start())
              : version.scope();
      WindowRange windows = selected.intersect(scope);
      if (findFirstMissing(windows).isEmpty()) {
        continue;
      }
      for (RunStatus run : listRecentRuns(version)) {
        WindowRange missing = findFirstMissing(windows.intersect(run.windows()));
        if (run.windows().end() != WindowRange.UNBOUNDED_END && !missing.isEmpty()) {
          return Optional.of(new UnfinishedRun(run, missing));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Lists the owner's running runs and, unless the version is a stream, the first and the newest
   * run. A list of all would read the owner's whole history for each download.
   */
  private List<RunStatus> listRecentRuns(ResultSource version) {
    var runs = new ArrayList<RunStatus>();
    flows.getFlowState(version.getFlowId(), EMPTY).runs().stream()
        .map(RunningRun::status)
        .filter(version::isOwnRun)
        .forEach(runs::add);
    if (version.run().windows().end() != WindowRange.UNBOUNDED_END) {
      streamOwnRuns(version).findFirst().ifPresent(runs::add);
      runs.add(version.run());
    }
    return runs;
  }

  private WindowRange findFirstMissing(WindowRange windows) {
    WindowRange missing = windows;
    for (WindowRange range : ranges) {
      missing = missing.subtract(range).stream().findFirst().orElse(EMPTY);
    }
    return missing;
  }

  /** Returns the start of the first published range that one of the owner's runs reaches. */
  long findOwnStart() {
    long ownStart =
        versions.stream()
            .flatMap(this::streamOwnWindows)
            .mapToLong(WindowRange::start)
            .reduce(versions.getFirst().run().windows().start(), Math::min);
    return ranges.stream()
        .filter(range -> range.end() >= ownStart)
        .mapToLong(WindowRange::start)
        .findFirst()
        .orElse(WindowRange.UNBOUNDED_END);
  }

  /** Returns the span of the owner's runs in {@code selected}, and of its explicit bounds. */
  private WindowRange findRequiredRange(WindowRange selected, boolean hasStart, boolean hasEnd) {
    return Stream.concat(
            versions.stream().flatMap(this::streamOwnWindows).map(selected::intersect),
            Stream.of(
                hasStart ? new WindowRange(selected.start(), selected.start() + 1) : EMPTY,
                hasEnd ? new WindowRange(selected.end() - 1, selected.end()) : EMPTY))
        .filter(range -> !range.isEmpty())
        .reduce(WindowRange::span)
        .orElse(EMPTY);
  }

  private void requireNoGap(WindowRange windows) {
    List<WindowRange> gaps = listGaps(windows);
    if (!gaps.isEmpty()) {
      WindowRange gap = gaps.getFirst();
      throw ResultSource.findVersion(versions, gap.start())
          .createGapError(gap.start(), gap.end() - 1);
    }
  }

  private Stream<RunStatus> streamOwnRuns(ResultSource version) {
    return gate.streamFlowRuns(version.run().owner(), version.getFlowId())
        .filter(version::isOwnRun);
  }

  /** Streams the windows of the runs that the version's owner submitted under its name. */
  private Stream<WindowRange> streamOwnWindows(ResultSource version) {
    return streamOwnRuns(version)
        .map(run ->
            run.windows().end() == WindowRange.UNBOUNDED_END
                ? new WindowRange(run.windows().start(), run.cursor())
                : run.windows())
        .map(version.scope()::intersect);
  }

  private List<WindowRange> listGaps(WindowRange windows) {
    return IntStream.range(1, ranges.size())
        .mapToObj(index ->
            new WindowRange(
                /* start= */ ranges.get(index - 1).end(), /* end= */ ranges.get(index).start()))
        .filter(gap -> !gap.intersect(windows).isEmpty())
        .toList();
  }

  private void appendRange(long start, long end) {
    if (start < end) {
      boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().end() == start;
      ranges.add(new WindowRange(isAdjacent ? ranges.removeLast().start() : start, end));
    }
  }
}
