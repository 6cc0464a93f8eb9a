package io.fenceline.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures how the processors of this process's affinity mask spend their time. Thread-safe. */
public final class CpuMeter {
  private static final String AFFINITY_PREFIX = "Cpus_allowed_list:";

  // The columns of a processor's line in /proc/stat, after its name.
  private static final int IDLE_INDEX = 4;
  private static final int IO_WAIT_INDEX = 5;
  private static final int STEAL_INDEX = 8;

  /**
   * Fractions of all those processors' time.
   *
   * @param stolenFraction the time for which a hypervisor ran something else
   */
  public record Usage(double idleFraction, double stolenFraction) {}

  private record Ticks(long idleCount, long stolenCount, long totalCount) {}

  private final Path statFile;
  private final BitSet processors;
  private @Nullable Ticks lastTicks;

  /** It measures nothing if a cgroup's quota limits the host to fewer than its processors. */
  public CpuMeter(int hostCoreCount) {
    this(Path.of("/proc"), hostCoreCount);
  }

  CpuMeter(Path procDirectory, int hostCoreCount) {
    statFile = procDirectory.resolve("stat");
    BitSet allowed = readAffinity(procDirectory.resolve("self/status"));
    processors = allowed.cardinality() > hostCoreCount ? new BitSet() : allowed;
    lastTicks = readTicks();
  }

  /** Returns the indexes of the processors that it measures, if any. */
  public BitSet getProcessors() {
    return (BitSet) processors.clone();
  }

  /** Returns the usage since the last call that returned one. Empty on systems other than Linux. */
  public synchronized Optional<Usage> measureUsage() {
    Ticks start = lastTicks;
    Ticks end = readTicks();
    if (start == null || end == null || end.totalCount <= start.totalCount) {
      return Optional.empty();
    }
    lastTicks = end;
    double totalCount = (double) (end.totalCount - start.totalCount);
    return Optional.of(
        new Usage(
            (end.idleCount - start.idleCount) / totalCount,
            (end.stolenCount - start.stolenCount) / totalCount));
  }

  private @Nullable Ticks readTicks() {
    if (processors.isEmpty()) {
      return null;
    }
    List<String[]> rows;
    try (Stream<String> lines = Files.lines(statFile)) {
      rows =
          lines
              .skip(1)
              .takeWhile(line -> line.startsWith("cpu"))
              .map(line -> line.split(" "))
              .filter(fields -> processors.get(Integer.parseInt(fields[0].substring(3))))
              .toList();
    } catch (IOException _) {
      return null;
    }
    long[] sums = new long[STEAL_INDEX + 1];
    for (String[] fields : rows) {
      for (int index = 1; index < Math.min(sums.length, fields.length); index++) {
        sums[index] += Long.parseLong(fields[index]);
      }
    }
    return new Ticks(
        sums[IDLE_INDEX] + sums[IO_WAIT_INDEX], sums[STEAL_INDEX], LongStream.of(sums).sum());
  }

  /** Parses a list such as {@code 0-3,8}. */
  private static BitSet readAffinity(Path statusFile) {
    var allowed = new BitSet();
    try (Stream<String> lines = Files.lines(statusFile)) {
      lines
          .filter(line -> line.startsWith(AFFINITY_PREFIX))
          .flatMap(line -> Stream.of(line.substring(AFFINITY_PREFIX.length()).strip().split(",")))
          .map(range -> range.split("-"))
          .forEach(bounds ->
              allowed.set(
                  Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1));
    } catch (IOException _) {
      allowed.clear();
    }
    return allowed;
  }
}
