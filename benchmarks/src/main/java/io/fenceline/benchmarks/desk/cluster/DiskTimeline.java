package io.fenceline.benchmarks.desk.cluster;

import static java.util.stream.Collectors.joining;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.cluster.ClusterStatus;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Urgency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** What this host's disks did during a trial, and at which urgencies the stores wrote. */
public final class DiskTimeline {
  private static final int INTERVAL_SECONDS = 2;
  private static final int SAMPLES_PER_INTERVAL = 20;
  private static final String HEADER =
      "Disk, a second: start, MB written (by the stores: live/short/long/background), MB read, MB discarded, writes, flushes, busy %, ms a write (mean/worst 0.1 s), ms a flush (mean/worst 0.1 s)";

  /** The sums of fields in /proc/diskstats. */
  private record DiskCounters(List<String[]> disks) {
    static final int READ_SECTORS = 5;
    static final int WRITES = 7;
    static final int WRITTEN_SECTORS = 9;
    static final int WRITE_MILLIS = 10;
    static final int BUSY_MILLIS = 12;
    static final int DISCARDED_SECTORS = 16;
    static final int FLUSHES = 18;
    static final int FLUSH_MILLIS = 19;

    double getIncrease(DiskCounters start, int field) {
      return HostCounters.sumField(disks.stream(), field)
          - HostCounters.sumField(start.disks.stream(), field);
    }

    double getMean(DiskCounters start, int millisField, int countField) {
      return getIncrease(start, millisField) / Math.max(1, getIncrease(start, countField));
    }
  }

  private final FencelineClient client;
  private final Map<String, Long> lastByteCounts = new HashMap<>();

  private DiskTimeline(FencelineClient client) {
    this.client = client;
  }

  /** Blocks until the end of the measurement, and returns one line for each interval. */
  public static List<String> observeTrial(
      FencelineClient client, TrialClock clock, int durationSeconds) {
    var timeline = new DiskTimeline(client);
    List<String> lines = new ArrayList<>(List.of(HEADER));
    clock.waitUntil(0);
    timeline.formatStoreWrites();
    var last = new DiskCounters(HostCounters.readDiskFields());
    for (int second = 0; second < durationSeconds; second += INTERVAL_SECONDS) {
      List<DiskCounters> samples = new ArrayList<>(List.of(last));
      for (int index = 1; index <= SAMPLES_PER_INTERVAL; index++) {
        clock.waitUntil(second + (double) index * INTERVAL_SECONDS / SAMPLES_PER_INTERVAL);
        last = new DiskCounters(HostCounters.readDiskFields());
        samples.add(last);
      }
      lines.add(formatInterval(second, samples, timeline.formatStoreWrites()));
    }
    return lines;
  }

  private static String formatInterval(int second, List<DiskCounters> samples, String storeWrites) {
    DiskCounters start = samples.getFirst();
    DiskCounters end = samples.getLast();
    double megabytesPerSector = HostCounters.SECTOR_BYTE_COUNT / 1e6;
    return "Disk %d %.0f (%s) %.0f %.0f %.0f %.0f %.0f%% %s %s"
        .formatted(
            second,
            end.getIncrease(start, DiskCounters.WRITTEN_SECTORS)
                * megabytesPerSector
                / INTERVAL_SECONDS,
            storeWrites,
            end.getIncrease(start, DiskCounters.READ_SECTORS)
                * megabytesPerSector
                / INTERVAL_SECONDS,
            end.getIncrease(start, DiskCounters.DISCARDED_SECTORS)
                * megabytesPerSector
                / INTERVAL_SECONDS,
            end.getIncrease(start, DiskCounters.WRITES) / INTERVAL_SECONDS,
            end.getIncrease(start, DiskCounters.FLUSHES) / INTERVAL_SECONDS,
            end.getIncrease(start, DiskCounters.BUSY_MILLIS) / 10 / INTERVAL_SECONDS,
            formatLatency(samples, DiskCounters.WRITE_MILLIS, DiskCounters.WRITES),
            formatLatency(samples, DiskCounters.FLUSH_MILLIS, DiskCounters.FLUSHES));
  }

  private static String formatLatency(List<DiskCounters> samples, int millisField, int countField) {
    double worstMillis = 0;
    for (int index = 1; index < samples.size(); index++) {
      worstMillis =
          Math.max(
              worstMillis,
              samples.get(index).getMean(samples.get(index - 1), millisField, countField));
    }
    return "%.1f/%.0f"
        .formatted(
            samples.getLast().getMean(samples.getFirst(), millisField, countField), worstMillis);
  }

  /** Describes the increases since the last call. Heartbeats delay them by up to a second. */
  private String formatStoreWrites() {
    try {
      List<ClusterStatus.Node> nodes = client.getClusterStatus().nodes();
      return Stream.of(Urgency.values())
          .map(urgency -> urgency.name().toLowerCase(Locale.ROOT) + "_written_bytes_total")
          .map(metric -> nodes.stream().mapToLong(node -> takeIncrease(node, metric)).sum())
          .map(byteCount -> "%.0f".formatted(byteCount / 1e6 / INTERVAL_SECONDS))
          .collect(joining("/"));
    } catch (FencelineException _) {
      return "unknown";
    }
  }

  /** A restarted store counts from zero. */
  private long takeIncrease(ClusterStatus.Node node, String metric) {
    Long byteCount = node.metrics().get(metric);
    if (byteCount == null) {
      return 0;
    }
    Long lastByteCount = lastByteCounts.put(node.id() + " " + metric, byteCount);
    return lastByteCount == null || lastByteCount > byteCount
        ? byteCount
        : byteCount - lastByteCount;
  }
}
