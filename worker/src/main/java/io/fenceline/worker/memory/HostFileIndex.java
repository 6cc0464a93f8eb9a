package io.fenceline.worker.memory;

import java.io.IOException;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One worker's view of the files of a {@link HostCache}, from which it evicts. The directory is the
 * only shared state, so no worker waits for another. Not thread-safe.
 */
final class HostFileIndex {
  /** Linux allows a process 65,530 mappings by default. */
  private static final int MAX_FILE_COUNT = 20_000;

  /** An eviction examines every file, so it frees this fraction of the limit at once. */
  private static final int EVICTION_DIVISOR = 16;

  private static final int PAGE_BYTE_COUNT = 4096;

  private record Candidate(String name, double score) {}

  private final Map<String, Long> byteCountsByName = new HashMap<>();
  private long byteCount;

  long getByteCount() {
    return byteCount;
  }

  boolean containsFile(String name) {
    return byteCountsByName.containsKey(name);
  }

  /** Lists the directory, and deletes the markers and partial files that dead workers have left. */
  void readDirectory(HostDirectory directory, long nowMillis) throws IOException {
    Set<String> names = new HashSet<>();
    for (String name : directory.listNames()) {
      BasicFileAttributes attributes = containsFile(name) ? null : directory.findAttributes(name);
      if (attributes == null) {
        names.add(name);
      } else if (!HostDirectory.isMarker(name) && !name.startsWith(HostFile.PARTIAL_PREFIX)) {
        names.add(name);
        byteCountsByName.put(
            name, Math.ceilDiv(attributes.size(), PAGE_BYTE_COUNT) * PAGE_BYTE_COUNT);
      } else if (nowMillis - attributes.lastAccessTime().toMillis()
          > HostDirectory.MARKER_TIMEOUT.toMillis()) {
        directory.deleteFile(name);
      }
    }
    byteCountsByName.keySet().retainAll(names);
    byteCount = byteCountsByName.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * If the files exceed {@code maxByteCount}, deletes those with the greatest idle time for their
   * weight. It spares the files that a worker has leased.
   */
  void evictFiles(HostDirectory directory, long maxByteCount, long nowMillis) {
    if (fitsLimits(maxByteCount, MAX_FILE_COUNT)) {
      return;
    }
    List<Candidate> candidates = new ArrayList<>();
    for (String name : byteCountsByName.keySet()) {
      BasicFileAttributes attributes = directory.findAttributes(name);
      long idleMillis =
          attributes == null ? Long.MAX_VALUE : nowMillis - attributes.lastAccessTime().toMillis();
      double weight = attributes == null ? 0 : HostFile.readWeight(attributes);
      // A longer lease dates from before a step of the clock.
      if (idleMillis >= 0 || idleMillis < -2 * HostFile.LEASE_MILLIS) {
        candidates.add(new Candidate(name, (Math.abs(idleMillis) + 1.0) / weight));
      }
    }
    candidates.sort(Comparator.comparingDouble(Candidate::score).reversed());
    for (Candidate candidate : candidates) {
      if (fitsLimits(
          maxByteCount - maxByteCount / EVICTION_DIVISOR,
          MAX_FILE_COUNT - MAX_FILE_COUNT / EVICTION_DIVISOR)) {
        return;
      }
      directory.deleteFile(candidate.name);
      byteCount -= byteCountsByName.getOrDefault(candidate.name, 0L);
      byteCountsByName.remove(candidate.name);
    }
  }

  private boolean fitsLimits(long maxByteCount, int maxFileCount) {
    return byteCount <= maxByteCount && byteCountsByName.size() <= maxFileCount;
  }
}
