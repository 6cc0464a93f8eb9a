package io.fenceline.benchmarks.desk.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A Linux host's counters of CPU time, disks and links.
 *
 * @param cpuTicks the fields of /proc/stat from user to steal
 */
record HostCounters(
    long[] cpuTicks, long writtenByteCount, long diskBusyMillis, long sentByteCount) {
  static final int SECTOR_BYTE_COUNT = 512;

  static HostCounters readCounters() {
    List<String[]> disks = readDiskFields();
    String[] cpu = readFields("/proc/stat").findFirst().orElseThrow();
    return new HostCounters(
        Stream.of(cpu).skip(1).limit(8).mapToLong(Long::parseLong).toArray(),
        SECTOR_BYTE_COUNT * sumField(disks.stream(), 9),
        sumField(disks.stream(), 12),
        sumField(readFields("/proc/net/dev").skip(2), 9));
  }

  /** Returns the rows of /proc/diskstats for whole devices. */
  static List<String[]> readDiskFields() {
    Predicate<String> isDisk = name -> Files.exists(Path.of("/sys/block", name, "device"));
    return readFields("/proc/diskstats").filter(fields -> isDisk.test(fields[2])).toList();
  }

  /** Describes what the host did in the {@code seconds} since {@code start}. */
  String formatIncrease(HostCounters start, double seconds) {
    long[] ticks =
        IntStream.range(0, cpuTicks.length)
            .mapToLong(index -> cpuTicks[index] - start.cpuTicks[index])
            .toArray();
    double percentPerTick = 100.0 / LongStream.of(ticks).sum();
    return "user %.0f%%, kernel %.0f%%, iowait %.0f%%, idle %.0f%%, steal %.1f%%; disk busy %.0f%%, %.0f MB/s; sent %.0f MB/s"
        .formatted(
            (ticks[0] + ticks[1]) * percentPerTick,
            (ticks[2] + ticks[5] + ticks[6]) * percentPerTick,
            ticks[4] * percentPerTick,
            ticks[3] * percentPerTick,
            ticks[7] * percentPerTick,
            (diskBusyMillis - start.diskBusyMillis) / 10.0 / seconds,
            (writtenByteCount - start.writtenByteCount) / 1e6 / seconds,
            (sentByteCount - start.sentByteCount) / 1e6 / seconds);
  }

  static long sumField(Stream<String[]> rows, int index) {
    return rows.mapToLong(fields -> Long.parseLong(fields[index])).sum();
  }

  private static Stream<String[]> readFields(String file) {
    try {
      return Files.readAllLines(Path.of(file)).stream().map(line -> line.strip().split("[ :]+"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
