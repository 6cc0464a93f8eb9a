package io.fenceline.gateway.results;

import io.fenceline.client.results.DriftReport;
import io.fenceline.client.results.ResultApi;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.CapacityLimit;
import io.fenceline.protocol.gate.Publication;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Compares a sample of published windows with hindsight. It runs on the gateway, which holds no
 * lease on a flow, so a hindsight value cannot be published. Thread-safe.
 */
final class DriftMeter {
  private static final long MAX_SECOND_COUNT = 240;

  private final ClusterClients cluster;
  private final WindowReader reader;
  private final CapacityLimit driftLimit = new CapacityLimit("drift reports", 2);

  /** The windows to compare, and the publications that hold them. */
  private record Sample(SortedSet<Long> windows, List<Publication> publications) {}

  DriftMeter(ClusterClients cluster, WindowReader reader) {
    this.cluster = cluster;
    this.reader = reader;
  }

  DriftReport measureDrift(ResultSource source, ResultApi.DriftRequest request) throws IOException {
    int limit = Arguments.resolveLimit(request.limit());
    Supplier<Stream<Publication>> publications =
        () -> reader.streamPublications(source, request.from(), request.to());
    long windowCount =
        publications.get().mapToLong(publication -> publication.windows().getWindowCount()).sum();
    Sample sample =
        sampleWindows(
            publications.get().iterator(), windowCount, (int) Math.min(limit, windowCount));
    var accumulator = new DriftAccumulator(source.columns());
    if (windowCount > 0) {
      compareWindows(source, sample, accumulator);
    }
    return new DriftReport(windowCount, sample.windows().size(), accumulator.listColumnDrifts());
  }

  private void compareWindows(ResultSource source, Sample sample, DriftAccumulator accumulator)
      throws IOException {
    driftLimit.acquireCapacity(1);
    try {
      long startNanos = System.nanoTime();
      var hindsight =
          new HindsightEvaluator(
              cluster,
              cluster.gate().getRunSpec(source.run().runId()),
              sample.windows().getFirst());
      reader.readWindows(
          source.getFlowId(),
          sample.publications().stream(),
          RowSelection.ALL_ROWS,
          (blob, window) -> {
            if (sample.windows().contains(window)) {
              HindsightEvaluator.checkLimit(
                  "seconds", (System.nanoTime() - startNanos) / Times.SECOND, MAX_SECOND_COUNT);
              accumulator.addWindow(blob.readWindow(window), hindsight.evaluateWindow(window));
            }
          });
    } catch (FencelineException e) {
      throw e.getErrorCode().isMissingBlob()
          ? new FencelineException(
              ErrorCode.UNAVAILABLE, "Compaction replaced an input during the comparison", e)
          : e;
    } finally {
      driftLimit.releaseCapacity(1);
    }
  }

  /**
   * Returns the last window of each of {@code sampleCount} equal parts of the published windows.
   */
  private static Sample sampleWindows(
      Iterator<Publication> publications, long windowCount, int sampleCount) {
    var sampledWindows = new TreeSet<Long>();
    var sampledPublications = new LinkedHashSet<Publication>();
    for (long skippedCount = 0; sampledWindows.size() < sampleCount; ) {
      Publication publication = publications.next();
      WindowRange windows = publication.windows();
      while (sampledWindows.size() < sampleCount) {
        long position = (sampledWindows.size() + 1) * windowCount / sampleCount - 1;
        long window = windows.start() + position - skippedCount;
        if (!windows.contains(window)) {
          break;
        }
        sampledWindows.add(window);
        sampledPublications.add(publication);
      }
      skippedCount += windows.getWindowCount();
    }
    return new Sample(sampledWindows, List.copyOf(sampledPublications));
  }
}
